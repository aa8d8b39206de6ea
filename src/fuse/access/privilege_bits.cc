#include "fuse/access/privilege_bits.h"

#include <linux/capability.h>

#include "client/write/mode_change.h"
#include "fuse/access/permissions.h"

namespace stripeflow::mount {
namespace {

bool IsUnprivileged(const Caller& caller) {
  // The kernel ignores the capability in a user namespace, which maps only some ids.
  return (caller.capabilities >> CAP_FSETID & 1) == 0 || caller.mapped_uids.empty() ||
         caller.mapped_uids[0].count != UINT32_MAX;
}

}  // namespace

bool LacksFsetidCapability(const Request& request) {
  return IsUnprivileged(DescribeCaller(request.caller()));
}

std::shared_ptr<const void> RegisterWriter(const Request& request, const FileNode& node,
                                           std::optional<bool> lacks_capability) {
  if (!lacks_capability.value_or(true)) return nullptr;
  const auto query = [context = request.caller(), is_known = lacks_capability.has_value()] {
    const Caller caller = DescribeCaller(context);
    return is_known || IsUnprivileged(caller) ? std::optional(caller) : std::nullopt;
  };
  return node.file->mode_tracker->AddWriter(query);
}

Task<Status> ClearPrivilegeBits(Shard& shard, const Request& request, FileNode& node) {
  const TimePoint start_time = shard.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(node.id));
  if (node.UpdatePermissions(info)) node.kernel_size.RequestRefresh();
  node.RecordModeQuery(start_time);
  if (client::GetPrivilegeBits(info.mode) == 0 ||
      client::GetBitsClearedByWriter(info, DescribeCaller(request.caller())) == 0) {
    co_return Status();
  }
  const Result<FileInfo> updated =
      co_await ChangeOwner(shard, request, info, std::nullopt, std::nullopt);
  SF_CO_RETURN_IF_ERROR(updated);
  node.UpdatePermissions(*updated);
  node.RecordModeQuery(start_time);
  co_return Status();
}

Task<Result<FileInfo>> ChangeOwner(Shard& shard, const Request& request, FileInfo info,
                                   std::optional<std::uint32_t> uid,
                                   std::optional<std::uint32_t> gid) {
  SetAttributesRequest update{
      .file = info.id, .uid = uid, .gid = gid, .caller = DescribeCaller(request.caller())};
  while (true) {
    const std::uint32_t bits =
        info.type == FileType::kRegular ? client::GetBitsClearedByWriter(info, *update.caller) : 0;
    update.mode = bits != 0 ? std::optional(info.mode & ~bits) : std::nullopt;
    update.expected_permission_version = info.permission_version;
    Result<FileInfo> updated = co_await shard.link().CallMeta(update);
    if (updated.ok() && updated->uid != info.uid)
      co_await shard.link().engine().AnnounceOwner(*updated);
    // A set-group-ID bit that remains now concerns other writers.
    if (updated.ok() && gid) {
      SF_CO_RETURN_IF_ERROR(
          co_await shard.link().engine().AnnounceMode(*updated, shard.link().GetDeadline()));
    }
    if (updated.status().code() != kPreconditionError) co_return updated;
    SF_CO_ASSIGN_OR_RETURN(info, co_await shard.link().LookUpFile(update.file));
  }
}

bool MayHavePrivilegeBits(const FileNode& node) {
  return client::GetBitsClearedByMember(node.permissions().mode) != 0 ||
         node.file->mode_tracker->MayHaveNewBits() ||
         node.file->mode_tracker->FindClearingWriter().has_value();
}

}  // namespace stripeflow::mount
