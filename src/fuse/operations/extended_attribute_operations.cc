#include "fuse/operations/extended_attribute_operations.h"

#include <unistd.h>

#include "base/run_on_executor.h"
#include "fuse/callers/call_identity.h"
#include "fuse/connection/hidden_directory.h"
#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/path_operations.h"
#include "protocol/migration_messages.h"

namespace stripeflow::mount {
namespace {

void ReplyValue(Request& request, const std::string& value, std::size_t max_size) {
  if (max_size == 0) {
    request.Reply(fuse_reply_xattr, value.size());
  } else if (value.size() > max_size) {
    request.ReplyStatus(ERANGE);
  } else {
    request.ReplyBytes(AsBytes(value));
  }
}

void ReplyAttribute(Request& request, const ExtendedAttributes& attributes, std::string_view name,
                    std::size_t max_size) {
  const auto found = std::ranges::find(attributes, name, &ExtendedAttribute::name);
  if (found == attributes.end()) return request.ReplyStatus(ENODATA);
  ReplyValue(request, found->value, max_size);
}

Task<std::optional<FileInfo>> FindDeletedFile(Shard& shard, const Request& request, FileId id) {
  const std::optional<FileSnapshot> snapshot =
      shard.mount().retries().FindSnapshot(request.caller().pid, id, shard.loop().Now());
  const bool is_repetition = co_await IsSnapshotOfCall(shard, request, snapshot);
  co_return is_repetition ? snapshot->info : shard.mount().kernel_directories().FindRemoved(id);
}

ExtendedAttributesReply MakeReplyWithoutUserAttributes(const FileInfo& file) {
  return {file, ListAcls(Permissions::FromFile(file))};
}

// A repeated call whose file has been deleted again is answered as if it had preceded that.
Task<Result<ExtendedAttributesReply>> FetchAttributes(Shard& shard, const Request& request,
                                                      FileId id) {
  shard.mount().hints().aliases().RecordUse(id);
  Result<ExtendedAttributesReply> reply =
      co_await shard.link().CallMeta(GetExtendedAttributesRequest{id});
  if (reply.status().code() != ESTALE) co_return reply;
  const std::optional<FileInfo> deleted = co_await FindDeletedFile(shard, request, id);
  if (!deleted || deleted->user_attribute_version != 0) co_return reply;
  SF_CO_RETURN_IF_ERROR(co_await shard.link().CallMeta(CheckNotMigratedRequest{id}));
  co_return MakeReplyWithoutUserAttributes(*deleted);
}

// A call on a descriptor sends no lookup or getattr request first.
Task<Status> UpdateAclOfOpenFile(Shard& shard, const Request& request, FileNode& node) {
  const pid_t thread_id = request.caller().pid;
  if (IsMountThread(thread_id)) co_return Status();
  const auto check = [thread_id, name = node.name] { return IsQueryingName(thread_id, name); };
  const bool follows_lookup = co_await RunOnExecutor(shard.loop(), shard.executor(), check);
  if (follows_lookup) co_return Status();
  const Result<FileInfo> info = co_await shard.link().LookUpFile(node.id);
  if (info.ok() && node.UpdatePermissions(*info)) node.kernel_size.RequestRefresh();
  co_return info.status().code() == ESTALE ? Status() : info.status();
}

Task<Status> GetAcl(Shard& shard, Request& request, FileId id, std::string name,
                    std::size_t max_size) {
  ExtendedAttributes attributes;
  std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (!node) {
    SF_CO_ASSIGN_OR_RETURN(auto reply, co_await FetchAttributes(shard, request, id));
    attributes = std::move(reply.attributes);
    // Only a node records that the kernel has the ACL.
    if (reply.file.type == FileType::kRegular) {
      SF_CO_ASSIGN_OR_RETURN(node, shard.files().UpdateNode(reply.file));
    }
  } else if (node->open_count != 0) {
    SF_CO_RETURN_IF_ERROR(co_await UpdateAclOfOpenFile(shard, request, *node));
  }
  // The kernel would answer fgetxattr from this reply, unless an invalidation precedes it.
  if (node && node->open_count != 0) node->kernel_size.DiscardPendingReplies();
  ReplyAttribute(request, node ? node->PrepareAclReply() : attributes, name, max_size);
  co_return Status();
}

}  // namespace

bool TryGetExtendedAttribute(Mount& mount, fuse_req_t raw, FileId id, std::string_view name,
                             std::size_t max_size) {
  if (!IsSupportedAttributeName(name)) {
    // After ENODATA, ls would ask each file for its security label.
    Request(raw).ReplyStatus(EOPNOTSUPP);
    return true;
  }
  // No lookup precedes a call on the mount point, so an older ACL may be outdated.
  const TimePoint now = mount.GetNamespaceShard().loop().Now();
  const std::optional<Permissions> directory =
      IsAclName(name) ? mount.directories().Find(id, now - kRoundedDirectoryAttributeTimeout)
                      : std::nullopt;
  if (!directory) return false;
  Request request(raw);
  ReplyAttribute(request, ListAcls(*directory), name, max_size);
  return true;
}

Task<Status> GetExtendedAttribute(Shard& shard, Request& request, FileId id, std::string name,
                                  std::size_t max_size) {
  if (IsAclName(name)) co_return co_await GetAcl(shard, request, id, std::move(name), max_size);
  if (name == kUserAttributePrefix) co_return MakeError(EINVAL, "name={:?} is only a prefix", name);
  SF_CO_ASSIGN_OR_RETURN(const auto reply, co_await FetchAttributes(shard, request, id));
  SF_CO_RETURN_IF_ERROR(
      CheckAccess(DescribeCaller(request.caller()), Permissions::FromFile(reply.file), R_OK));
  ReplyAttribute(request, reply.attributes, name, max_size);
  co_return Status();
}

Task<Status> ListExtendedAttributes(Shard& shard, Request& request, FileId id,
                                    std::size_t max_size) {
  ExtendedAttributesReply reply;
  const std::shared_ptr<FileNode> node = shard.files().Find(id);
  std::optional<LookupResult> lookup;
  if (node && node->open_count == 0) lookup = co_await TakeLookupResult(shard, request, *node);
  if (lookup && lookup->info.user_attribute_version == 0) {
    reply = MakeReplyWithoutUserAttributes(lookup->info);
  } else {
    SF_CO_ASSIGN_OR_RETURN(reply, co_await FetchAttributes(shard, request, id));
  }
  std::string names;
  for (const ExtendedAttribute& attribute : reply.attributes) names += attribute.name + '\0';
  ReplyValue(request, names, max_size);
  co_return Status();
}

Task<Status> SetExtendedAttribute(Shard& shard, Request& request,
                                  SetExtendedAttributeRequest update) {
  Mount& mount = shard.mount();
  ClusterLink& link = shard.link();
  if (!IsSupportedAttributeName(update.name))
    co_return MakeError(EOPNOTSUPP, "name={:?} is neither user.* nor a POSIX ACL", update.name);
  mount.hints().aliases().RecordUse(update.file);
  // A program that repeats the call after EINTR could get EEXIST or ENODATA.
  request.SetInterruptPolicy(InterruptPolicy::kFatalSignal);
  update.caller = DescribeCaller(request.caller());
  if (const std::shared_ptr<FileNode> node = shard.files().Find(update.file))
    update.call_time_ns = link.engine().IssueFileTime(node->file);
  Result<FileInfo> info = co_await link.meta().SetExtendedAttribute(update, link.GetDeadline());
  mount.hints().ForgetDirectory(update.file);
  // ToErrno hides these, which have other causes in other calls.
  if (const int error = info.status().code(); error == ENODATA || error == E2BIG) {
    request.ReplyStatus(error);
    co_return Status();
  }
  SF_CO_RETURN_IF_ERROR(info);
  mount.directories().PrepareReply(*info, shard.loop().Now());
  if (const std::shared_ptr<FileNode> node = shard.files().Find(update.file)) {
    node->last_lookup.reset();
    const bool has_new_mode = node->permissions().mode != info->mode;
    node->UpdatePermissions(*info);
    // Unlike that to a chmod, this reply has no mode, and writes discard the later ones.
    if (has_new_mode && node->open_count != 0) co_await node->kernel_size.RefreshAttributes();
  }
  // The mask can make a set-group-ID file executable.
  if (update.name != kAccessAclName) co_return Status();
  co_return co_await link.engine().AnnounceMode(*info, link.GetDeadline());
}

}  // namespace stripeflow::mount
