#include "fuse/privilege_bits.h"

#include <linux/capability.h>

#include "client/mode_change.h"
#include "fuse/permissions.h"

namespace stripeflow::mount {

bool LacksFsetidCapability(const Request& request) {
  const Caller caller = DescribeCaller(request.caller());
  // The kernel ignores the capability in a user namespace, which maps only some ids.
  return (caller.capabilities >> CAP_FSETID & 1) == 0 || caller.mapped_uids.empty() ||
         caller.mapped_uids[0].count != UINT32_MAX;
}

Task<Status> ClearPrivilegeBits(Shard& shard, const Request& request, FileNode& node) {
  const TimePoint start_time = shard.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(node.id));
  if (node.UpdatePermissions(info)) node.kernel_size.RequestRefresh();
  node.RecordModeQuery(start_time);
  const std::uint32_t bits = client::GetPrivilegeBits(info.mode);
  if (bits == 0) co_return Status();
  const SetAttributesRequest update{.file = node.id, .mode = info.mode & ~bits};
  const Result<FileInfo> updated = co_await node.SetAttributes(request.caller(), update);
  co_return updated.status();
}

bool MayHavePrivilegeBits(const FileNode& node) {
  return client::GetPrivilegeBits(node.permissions().mode) != 0 || node.MayModeBeOutdated();
}

}  // namespace stripeflow::mount
