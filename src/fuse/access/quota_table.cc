#include "fuse/access/quota_table.h"

#include <set>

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
  if (!table_) {
    *this = std::move(other);
    return;
  }
  if (!other.table_) return;
  if (other.token_) token_ = std::move(other.token_);
  Amounts& amounts = table_.get_deleter().amounts;
  for (const auto& added : std::exchange(other.table_.get_deleter().amounts, {})) {
    const auto entry = std::ranges::find(amounts, added.first, &Amounts::value_type::first);
    if (entry == amounts.end()) {
      amounts.push_back(added);
    } else {
      entry->second += added.second;
    }
  }
}

void QuotaReservation::Releaser::operator()(QuotaTable* table) const {
  for (const auto& [owner, amount] : amounts) {
    if (amount != QuotaAmount()) table->Release(owner, amount);
  }
}

QuotaAmount QuotaTable::Account::GetEstimate() const {
  QuotaAmount estimate = usage;
  estimate += reserved;
  for (const Period& period : periods) estimate += period.amount;
  return estimate;
}

std::uint64_t QuotaTable::Account::GetChargedSize(const QuotaCharge& charge) const {
  const auto charged = charged_ends.find(charge.file);
  return std::max(charge.known_size, charged == charged_ends.end() ? 0 : charged->second.offset);
}

Result<QuotaReservation> QuotaTable::TryCharge(const QuotaCharge& charge) {
  QuotaReservation::Amounts increases;
  increases.reserve(charge.owners.size());
  Status refusal;
  const std::scoped_lock lock(mutex_);
  for (const QuotaOwner owner : charge.owners) {
    const Account& account = accounts_[owner];
    const std::uint64_t size = account.GetChargedSize(charge);
    const QuotaAmount increase{
        charge.is_append ? charge.end_offset : std::max(charge.end_offset, size) - size,
        charge.file == 0 ? 1U : 0U};
    increases.emplace_back(owner, increase);
    if (account.limits == QuotaAmount()) continue;
    const QuotaAmount estimate = account.GetEstimate();
    if (refusal.code() == EDQUOT || !Exceeds(estimate, increase, account.limits)) continue;
    refusal = MakeError(Exceeds(account.usage, increase, account.limits) ? EDQUOT : EAGAIN,
                        "{}={} has {} bytes and {} files, and its quota is {} bytes and {} files",
                        owner.GetIdName(), owner.id, estimate.byte_count, estimate.file_count,
                        account.limits.byte_count, account.limits.file_count);
  }
  SF_RETURN_IF_ERROR(refusal);
  std::shared_ptr<const void> token;
  for (const auto& [owner, increase] : increases) {
    Account& account = accounts_[owner];
    account.reserved += increase;
    const std::uint64_t end_offset = account.GetChargedSize(charge) + increase.byte_count;
    if (charge.file == 0 || increase.byte_count == 0) continue;
    if (!token) token = std::make_shared<char>();
    account.charged_ends[charge.file] = {end_offset, token};
  }
  return QuotaReservation(*this, std::move(increases), std::move(token));
}

void QuotaTable::Release(QuotaOwner owner, const QuotaAmount& amount) {
  const std::scoped_lock lock(mutex_);
  Account& account = accounts_[owner];
  account.reserved.byte_count -= std::min(account.reserved.byte_count, amount.byte_count);
  account.reserved.file_count -= amount.file_count;
  if (account.periods.empty() || (account.periods.back().end_time != TimePoint::max() &&
                                  account.periods.size() < kMaxPeriodCount)) {
    account.periods.emplace_back();
  }
  account.periods.back().end_time = TimePoint::max();
  account.periods.back().amount += amount;
}

std::optional<TimePoint> QuotaTable::FindRefreshTime(const QuotaOwners& owners) {
  const std::scoped_lock lock(mutex_);
  std::optional<TimePoint> time = TimePoint::max();
  for (const QuotaOwner owner : owners) time = std::min(time, accounts_[owner].refresh_time);
  return time;
}

QuotaOwners QuotaTable::SelectLimited(QuotaOwners owners) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(owners, [&](QuotaOwner owner) { return accounts_[owner].limits == QuotaAmount(); });
  return owners;
}

bool QuotaTable::IsCountPending(const QuotaOwners& owners) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(owners,
                             [&](QuotaOwner owner) { return accounts_[owner].is_count_pending; });
}

void QuotaTable::NoteRefreshEnd(const QuotaOwners& owners, TimePoint now, bool has_succeeded) {
  const std::scoped_lock lock(mutex_);
  for (const QuotaOwner owner : owners) {
    Account& account = accounts_[owner];
    if (!has_succeeded && !account.refresh_time) continue;
    account.refresh_time = now;
    if (!has_succeeded) account.is_count_pending = false;
  }
}

bool QuotaTable::TakeRefresh(const QuotaOwners& owners, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto is_due = [&](QuotaOwner owner) { return now >= accounts_[owner].next_refresh_time; };
  if (std::ranges::none_of(owners, is_due)) return false;
  for (const QuotaOwner owner : owners)
    accounts_[owner].next_refresh_time = now + kQuotaRefreshInterval;
  return true;
}

GetQuotaRequest QuotaTable::BeginRefresh(const QuotaOwners& owners, TimePoint start_time) {
  const std::scoped_lock lock(mutex_);
  std::set<FileId> grown_files;
  for (const QuotaOwner owner : owners) {
    Account& account = accounts_[owner];
    if (!account.periods.empty() && account.periods.back().end_time == TimePoint::max()) {
      account.periods.back().end_time = start_time;
    }
    for (const auto& entry : account.charged_ends) {
      if (grown_files.size() < kMaxGrownFileCount) grown_files.insert(entry.first);
    }
    std::erase_if(account.charged_ends,
                  [](const auto& entry) { return entry.second.token.expired(); });
  }
  return {.owners = owners, .grown_files = {grown_files.begin(), grown_files.end()}};
}

void QuotaTable::EndRefresh(const OwnerQuota& quota, TimePoint start_time, bool is_exact) {
  const std::scoped_lock lock(mutex_);
  Account& account = accounts_[quota.owner];
  account.limits = quota.limits;
  account.is_count_pending = account.limits != QuotaAmount() && !quota.usage_age_ms &&
                             account.count_time == TimePoint::min();
  // Without limits nothing is counted, and the first count under new limits has these charges.
  TimePoint counted_time =
      account.limits == QuotaAmount() ? start_time - kEffectDelay : TimePoint::min();
  if (quota.usage_age_ms) {
    const TimePoint count_time =
        is_exact ? start_time : start_time - std::chrono::milliseconds(*quota.usage_age_ms);
    if (count_time < account.count_time) return;
    account.count_time = count_time;
    account.usage = quota.usage;
    counted_time = is_exact ? count_time : count_time - kEffectDelay;
  }
  std::erase_if(account.periods,
                [&](const Period& period) { return period.end_time <= counted_time; });
}

}  // namespace stripeflow::mount
