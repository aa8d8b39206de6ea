#include "fuse/access/quota_table.h"

namespace stripeflow::mount {
namespace {

// A call that has failed may take effect later, and the start of a count is known only roughly.
constexpr Duration kEffectDelay = 10s;
// Bounds the memory while the metadata service is unreachable.
constexpr std::size_t kMaxPeriodCount = 256;

bool Exceeds(QuotaAmount total, const QuotaAmount& increase, const QuotaAmount& limits) {
  total += increase;
  const auto exceeds = [&](std::uint64_t QuotaAmount::*count) {
    return increase.*count != 0 && limits.*count != 0 && total.*count > limits.*count;
  };
  return exceeds(&QuotaAmount::byte_count) || exceeds(&QuotaAmount::file_count);
}

}  // namespace

void QuotaReservation::Merge(QuotaReservation other) {
  if (!other.table_) return;
  if (table_ && table_.get_deleter().uid == other.table_.get_deleter().uid) {
    table_.get_deleter().amount += std::exchange(other.table_.get_deleter().amount, {});
  } else {
    *this = std::move(other);
  }
}

void QuotaReservation::Releaser::operator()(QuotaTable* table) const {
  if (amount != QuotaAmount()) table->Release(uid, amount);
}

Result<QuotaReservation> QuotaTable::TryCharge(const QuotaCharge& charge) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[charge.uid];
  const auto charged = user.charged_ends.find(charge.file);
  const std::uint64_t size =
      std::max(charge.known_size, charged == user.charged_ends.end() ? 0 : charged->second);
  const QuotaAmount increase{
      charge.is_append ? charge.end_offset : std::max(charge.end_offset, size) - size,
      charge.file == 0 ? 1U : 0U};
  QuotaAmount estimate = user.usage;
  estimate += user.reserved;
  for (const Period& period : user.periods) estimate += period.amount;
  if (Exceeds(estimate, increase, user.limits)) {
    return MakeError(Exceeds(user.usage, increase, user.limits) ? EDQUOT : EAGAIN,
                     "uid={} has {} bytes and {} files, and its quota is {} bytes and {} files",
                     charge.uid, estimate.byte_count, estimate.file_count, user.limits.byte_count,
                     user.limits.file_count);
  }
  user.reserved += increase;
  if (charge.file != 0) user.charged_ends[charge.file] = size + increase.byte_count;
  return QuotaReservation(*this, charge.uid, increase);
}

void QuotaTable::Release(std::uint32_t uid, const QuotaAmount& amount) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[uid];
  user.reserved.byte_count -= std::min(user.reserved.byte_count, amount.byte_count);
  user.reserved.file_count -= amount.file_count;
  if (user.periods.empty() ||
      (user.periods.back().end_time != TimePoint::max() && user.periods.size() < kMaxPeriodCount)) {
    user.periods.emplace_back();
  }
  user.periods.back().end_time = TimePoint::max();
  user.periods.back().amount += amount;
}

std::optional<TimePoint> QuotaTable::FindRefreshTime(std::uint32_t uid) {
  const std::scoped_lock lock(mutex_);
  return users_[uid].refresh_time;
}

bool QuotaTable::IsUnlimited(std::uint32_t uid) {
  const std::scoped_lock lock(mutex_);
  const User& user = users_[uid];
  return user.refresh_time && user.limits == QuotaAmount();
}

void QuotaTable::NoteRefreshEnd(std::uint32_t uid, TimePoint now, bool has_succeeded) {
  const std::scoped_lock lock(mutex_);
  std::optional<TimePoint>& refresh_time = users_[uid].refresh_time;
  if (has_succeeded || refresh_time) refresh_time = now;
}

bool QuotaTable::TakeRefresh(std::uint32_t uid, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[uid];
  if (now < user.next_refresh_time) return false;
  user.next_refresh_time = now + kQuotaRefreshInterval;
  return true;
}

GetQuotaRequest QuotaTable::BeginRefresh(std::uint32_t uid, TimePoint start_time) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[uid];
  if (!user.periods.empty() && user.periods.back().end_time == TimePoint::max()) {
    user.periods.back().end_time = start_time;
  }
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
                [&](const Period& period) { return period.end_time <= counted_time; });
}

}  // namespace stripeflow::mount
