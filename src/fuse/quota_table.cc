#include "fuse/quota_table.h"

namespace stripeflow::mount {
namespace {

// A charge precedes its effect, so a count that began less than this later may lack it.
constexpr Duration kEffectDelay = 10s;
constexpr Duration kIdleTime = 60min;
// Bounds the memory while the metadata service is unreachable.
constexpr std::size_t kMaxPeriodCount = 256;

bool Exceeds(std::uint64_t total, std::uint64_t increase, std::uint64_t limit) {
  return increase != 0 && limit != 0 && total > limit;
}

}  // namespace

Status QuotaTable::TryCharge(const QuotaCharge& charge, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[charge.uid];
  const auto charged = user.charged_ends.find(charge.file);
  const std::uint64_t size =
      std::max(charge.known_size, charged == user.charged_ends.end() ? 0 : charged->second);
  const QuotaAmount increase{std::max(charge.end_offset, size) - size, charge.file == 0 ? 1U : 0U};
  QuotaAmount total = user.usage;
  for (const Period& period : user.periods) total += period.amount;
  total += increase;
  if (Exceeds(total.byte_count, increase.byte_count, user.limits.byte_count)) {
    return MakeError(EDQUOT, "uid={} would have {} bytes, and its quota is {}", charge.uid,
                     total.byte_count, user.limits.byte_count);
  }
  if (Exceeds(total.file_count, increase.file_count, user.limits.file_count)) {
    return MakeError(EDQUOT, "uid={} would have {} files, and its quota is {}", charge.uid,
                     total.file_count, user.limits.file_count);
  }
  if (user.periods.empty() || (!user.is_period_open && user.periods.size() < kMaxPeriodCount)) {
    user.periods.emplace_back();
  }
  user.is_period_open = true;
  user.periods.back().last_charge_time = now;
  user.periods.back().amount += increase;
  if (charge.file != 0) user.charged_ends[charge.file] = size + increase.byte_count;
  return {};
}

bool QuotaTable::TakeRefresh(std::uint32_t uid, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[uid];
  if (now < user.next_refresh_time) return false;
  user.next_refresh_time = now + kQuotaRefreshInterval;
  return true;
}

GetQuotaRequest QuotaTable::BeginRefresh(std::uint32_t uid) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[uid];
  user.is_period_open = false;
  GetQuotaRequest request{.uid = uid};
  for (const auto& entry : std::exchange(user.charged_ends, {})) {
    if (request.grown_files.size() < kMaxGrownFileCount) request.grown_files.push_back(entry.first);
  }
  return request;
}

void QuotaTable::EndRefresh(const QuotaReply& reply, TimePoint start_time, bool is_exact) {
  if (reply.users.size() != 1) return;
  const std::scoped_lock lock(mutex_);
  User& user = users_[reply.users[0].uid];
  user.limits = reply.users[0].limits;
  // Without limits nothing is counted, and the first count under new limits has these charges.
  TimePoint counted_time =
      user.limits == QuotaAmount() ? start_time - kEffectDelay : TimePoint::min();
  if (reply.usage_age_ms) {
    const TimePoint count_time =
        is_exact ? start_time : start_time - std::chrono::milliseconds(*reply.usage_age_ms);
    if (count_time < user.count_time) return;
    user.count_time = count_time;
    user.usage = reply.users[0].usage;
    counted_time = is_exact ? count_time : count_time - kEffectDelay;
  }
  std::erase_if(user.periods,
                [&](const Period& period) { return period.last_charge_time <= counted_time; });
}

void QuotaTable::RemoveIdleUsers(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(
      users_, [&](const auto& entry) { return entry.second.next_refresh_time + kIdleTime < now; });
}

}  // namespace stripeflow::mount
