#include "fuse/operations/user_operations.h"

#include "fuse/operations/quota_operations.h"

namespace stripeflow::mount {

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
  // The kernel passes every ioctl on.
  if (shard.options().is_read_only) co_return MakeError(EROFS, "the mount is read-only");
  const SetAttributesRequest update{.file = id,
                                    .striping = Striping{message.stripe_size, message.stripe_count},
                                    .caller = DescribeCaller(request.caller())};
  SF_CO_RETURN_IF_ERROR(co_await shard.link().CallMeta(update));
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

Task<Status> GetQuota(Shard& shard, Request& request, QuotaMessage message) {
  const uid_t caller_uid = request.caller().uid;
  if (caller_uid != 0 && caller_uid != message.uid) {
    co_return MakeError(EPERM, "uid={} cannot see the quota of uid={}", caller_uid, message.uid);
  }
  SF_CO_ASSIGN_OR_RETURN(const UserQuota quota, co_await FetchUserQuota(shard, message.uid));
  message.byte_count = quota.usage.byte_count;
  message.byte_limit = quota.limits.byte_count;
  message.file_count = quota.usage.file_count;
  message.file_limit = quota.limits.file_count;
  request.Reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return Status();
}

}  // namespace stripeflow::mount
