#include "fuse/operations/quota_operations.h"

#include "fuse/mount.h"
#include "meta_client/quota_query.h"

namespace stripeflow::mount {
namespace {

// Older limits are read again before a charge. If that fails, they stay in force.
constexpr Duration kLimitLifetime = 3s;
constexpr Duration kRefreshTimeout = 2s;
// How long a call waits for that if the user had no quota.
constexpr Duration kUnlimitedUserTimeout = 250ms;
// A count may include calls that the estimate has too. A call waits this long for them to finish.
constexpr Duration kRecountTimeout = 3s;
constexpr Duration kRecountDelay = 20ms;

Task<Status> ReadQuota(Shard& shard, std::uint32_t uid, TimePoint deadline) {
  QuotaTable& quotas = shard.mount().quotas();
  const TimePoint start_time = shard.loop().Now();
  const GetQuotaRequest request = quotas.BeginRefresh(uid, start_time);
  SF_CO_ASSIGN_OR_RETURN(const QuotaReply reply,
                         co_await shard.link().meta().Call(request, deadline));
  quotas.EndRefresh(reply, start_time, /*is_exact=*/false);
  co_return Status();
}

Task<Status> RefreshQuota(Shard& shard, std::uint32_t uid) {
  QuotaTable& quotas = shard.mount().quotas();
  const bool has_limits = quotas.FindRefreshTime(uid).has_value();
  const TimePoint deadline =
      has_limits ? shard.loop().Now() + kRefreshTimeout : shard.link().GetDeadline();
  const Status status = co_await ReadQuota(shard, uid, deadline);
  quotas.NoteRefreshEnd(uid, shard.loop().Now(), status.ok());
  co_return has_limits ? Status() : status;
}

// `node` is null for a new file.
Task<Result<QuotaReservation>> ChargeUser(Shard& shard, FileNode* node, QuotaCharge charge) {
  QuotaTable& quotas = shard.mount().quotas();
  const auto try_charge = [&] {
    if (node != nullptr) charge.known_size = node->last_known_size;
    return quotas.TryCharge(charge);
  };
  const TimePoint now = shard.loop().Now();
  const bool is_refresh_due = quotas.TakeRefresh(charge.uid, now);
  if (quotas.FindRefreshTime(charge.uid) < now - kLimitLifetime) {
    const TimePoint deadline =
        quotas.IsUnlimited(charge.uid) ? now + kUnlimitedUserTimeout : TimePoint::max();
    const Promise<Status> refresh = shard.RunDetached(RefreshQuota(shard, charge.uid));
    const std::optional<Status> status = co_await refresh.WaitUntil(deadline);
    if (status) SF_CO_RETURN_IF_ERROR(*status);
  } else if (is_refresh_due) {
    shard.RunDetached(RefreshQuota(shard, charge.uid));
  }
  Result<QuotaReservation> reservation = try_charge();
  if (reservation.ok()) co_return reservation;
  if (node != nullptr) {
    co_await node->write_behind.Drain();
    // Other mounts may have raised the size already.
    SF_CO_RETURN_IF_ERROR(co_await node->QuerySize(shard.link().GetDeadline()));
  }
  const TimePoint deadline = shard.loop().Now() + kRecountTimeout;
  while (true) {
    const bool is_last_count = shard.loop().Now() >= deadline;
    SF_CO_RETURN_IF_ERROR(co_await FetchUserQuota(shard, charge.uid));
    reservation = try_charge();
    if (reservation.status().code() != EAGAIN) co_return reservation;
    if (is_last_count) co_return Status(EDQUOT, reservation.status().message());
    co_await SleepFor(shard.loop(), kRecountDelay);
  }
}

}  // namespace

Task<Status> LoadQuota(Shard& shard, std::uint32_t uid) {
  if (shard.mount().quotas().FindRefreshTime(uid)) co_return Status();
  co_return co_await RefreshQuota(shard, uid);
}

Task<Result<QuotaReservation>> ChargeNewFile(Shard& shard, std::uint32_t uid) {
  return ChargeUser(shard, nullptr, {uid});
}

Task<Result<QuotaReservation>> ChargeSize(Shard& shard, FileNode& node, std::uint64_t end_offset) {
  if (end_offset <= node.last_known_size) co_return QuotaReservation();
  const QuotaCharge charge{
      .uid = node.permissions().uid, .file = node.id, .end_offset = end_offset};
  co_return co_await ChargeUser(shard, &node, charge);
}

Task<Result<QuotaReservation>> ChargeAppend(Shard& shard, FileNode& node, std::uint64_t size) {
  return ChargeUser(
      shard, &node,
      {.uid = node.permissions().uid, .file = node.id, .end_offset = size, .is_append = true});
}

Task<Result<UserQuota>> FetchUserQuota(Shard& shard, std::uint32_t uid) {
  // A file counts until its release.
  co_await shard.mount().GetNamespaceShard().releases().WaitForReleases(shard.loop());
  QuotaTable& quotas = shard.mount().quotas();
  const TimePoint start_time = shard.loop().Now();
  Task<Result<QuotaReply>> fetch = FetchCurrentQuota(
      shard.link().meta(), quotas.BeginRefresh(uid, start_time), shard.link().GetDeadline());
  SF_CO_ASSIGN_OR_RETURN(const QuotaReply reply, co_await fetch);
  if (reply.users.size() != 1) {
    co_return MakeError(EPROTO, "the quota of uid={} has user_count={}", uid, reply.users.size());
  }
  quotas.EndRefresh(reply, start_time, /*is_exact=*/true);
  co_return reply.users[0];
}

}  // namespace stripeflow::mount
