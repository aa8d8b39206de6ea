#include "fuse/quota_operations.h"

#include "fuse/mount.h"
#include "meta_client/quota_query.h"

namespace stripeflow::mount {
namespace {

// After a failure the previous limits stay in force.
constexpr Duration kRefreshTimeout = 5s;

Task<Status> RefreshQuota(Shard& shard, std::uint32_t uid) {
  QuotaTable& quotas = shard.mount().quotas();
  const TimePoint start_time = shard.loop().Now();
  const GetQuotaRequest request = quotas.BeginRefresh(uid);
  SF_CO_ASSIGN_OR_RETURN(const QuotaReply reply,
                         co_await shard.link().meta().Call(request, start_time + kRefreshTimeout));
  quotas.EndRefresh(reply, start_time, /*is_exact=*/false);
  co_return Status();
}

// With `is_append`, `end_offset` counts from the end of the file.
Task<Status> ChargeGrowth(Shard& shard, FileNode& node, std::uint64_t end_offset, bool is_append) {
  QuotaTable& quotas = shard.mount().quotas();
  const std::uint32_t uid = node.permissions().uid;
  const auto try_charge = [&] {
    const std::uint64_t size = node.last_known_size;
    return quotas.TryCharge({uid, node.id, size, end_offset + (is_append ? size : 0)},
                            shard.loop().Now());
  };
  if (quotas.TakeRefresh(uid, shard.loop().Now())) shard.RunDetached(RefreshQuota(shard, uid));
  if (try_charge().ok()) co_return Status();
  co_await node.write_behind.Drain();
  SF_CO_RETURN_IF_ERROR(co_await FetchUserQuota(shard, uid));
  // Other mounts may have raised the size already.
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
  co_return try_charge();
}

}  // namespace

Task<Status> ChargeNewFile(Shard& shard, std::uint32_t uid) {
  QuotaTable& quotas = shard.mount().quotas();
  if (quotas.TakeRefresh(uid, shard.loop().Now())) std::ignore = co_await RefreshQuota(shard, uid);
  if (quotas.TryCharge({uid}, shard.loop().Now()).ok()) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await FetchUserQuota(shard, uid));
  co_return quotas.TryCharge({uid}, shard.loop().Now());
}

Task<Status> ChargeSize(Shard& shard, FileNode& node, std::uint64_t end_offset) {
  if (end_offset <= node.last_known_size) co_return Status();
  co_return co_await ChargeGrowth(shard, node, end_offset, /*is_append=*/false);
}

Task<Status> ChargeAppend(Shard& shard, FileNode& node, std::uint64_t size) {
  return ChargeGrowth(shard, node, size, /*is_append=*/true);
}

Task<Result<UserQuota>> FetchUserQuota(Shard& shard, std::uint32_t uid) {
  QuotaTable& quotas = shard.mount().quotas();
  const TimePoint start_time = shard.loop().Now();
  Task<Result<QuotaReply>> fetch =
      FetchCurrentQuota(shard.link().meta(), quotas.BeginRefresh(uid), shard.link().GetDeadline());
  SF_CO_ASSIGN_OR_RETURN(const QuotaReply reply, co_await fetch);
  if (reply.users.size() != 1) {
    co_return MakeError(EPROTO, "the quota of uid={} has user_count={}", uid, reply.users.size());
  }
  quotas.EndRefresh(reply, start_time, /*is_exact=*/true);
  co_return reply.users[0];
}

}  // namespace stripeflow::mount
