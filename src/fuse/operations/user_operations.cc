#include "fuse/operations/user_operations.h"

#include "fuse/operations/quota_operations.h"

namespace stripeflow::mount {
namespace {

Task<Status> ApplyUpdate(Shard& shard, Request& request, SetAttributesRequest update) {
  // The kernel passes every ioctl on.
  if (shard.options().is_read_only) co_return MakeError(EROFS, "the mount is read-only");
  update.caller = DescribeCaller(request.caller());
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().CallMeta(update));
  if (info.type == FileType::kRegular) SF_CO_RETURN_IF_ERROR(shard.files().Update(info));
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

}  // namespace

Task<Status> GetStriping(Shard& shard, Request& request, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(id));
  const StripingMessage message =
      info.type == FileType::kRegular
          ? StripingMessage{info.layout.stripe_size, info.layout.stripe_count}
          : StripingMessage{info.striping.stripe_size, info.striping.stripe_count};
  request.Reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return Status();
}

Task<Status> SetStriping(Shard& shard, Request& request, FileId id, StripingMessage message) {
  return ApplyUpdate(shard, request,
                     {.file = id, .striping = Striping{message.stripe_size, message.stripe_count}});
}

Task<Status> GetWriteBehind(Shard& shard, Request& request, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(id));
  const WriteBehindMessage message{.is_enabled = info.uses_write_behind ? 1U : 0U};
  request.Reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return Status();
}

Task<Status> SetWriteBehind(Shard& shard, Request& request, FileId id, WriteBehindMessage message) {
  return ApplyUpdate(shard, request, {.file = id, .uses_write_behind = message.is_enabled != 0});
}

Task<Status> GetQuota(Shard& shard, Request& request, OwnerKind kind, QuotaMessage message) {
  const Caller caller = DescribeCaller(request.caller());
  const QuotaOwner owner{kind, message.id};
  const bool is_own =
      kind == OwnerKind::kUser ? caller.uid == owner.id : IsMember(caller, owner.id);
  if (caller.uid != 0 && !is_own) {
    co_return MakeError(EPERM, "uid={} cannot see the quota of {}={}", caller.uid,
                        owner.GetIdName(), owner.id);
  }
  SF_CO_ASSIGN_OR_RETURN(const OwnerQuota quota,
                         co_await FetchQuota(shard, owner, message.skips_unlimited == 0));
  message.byte_count = quota.usage.byte_count;
  message.byte_limit = quota.limits.byte_count;
  message.file_count = quota.usage.file_count;
  message.file_limit = quota.limits.file_count;
  request.Reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return Status();
}

}  // namespace stripeflow::mount
