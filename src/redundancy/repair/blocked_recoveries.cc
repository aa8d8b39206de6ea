#include "redundancy/repair/blocked_recoveries.h"

namespace stripeflow {
namespace {

// A recovery counts as blocked once it has failed for kMinBlockedTime, and until it has not been
// attempted for kBlockedExpiryTime.
constexpr Duration kMinBlockedTime = 3s;
constexpr Duration kBlockedExpiryTime = 30s;
constexpr std::size_t kMaxFragmentCount = 1024;

}  // namespace

Duration BlockedRecoveries::RecordFailure(const FileFragmentKey& fragment) {
  std::erase_if(failures_, [this](const auto& entry) { return IsExpired(entry.second); });
  if (failures_.size() >= kMaxFragmentCount && !failures_.contains(fragment)) return {};
  const TimePoint now = context_.loop.Now();
  const FailurePeriod first_failure{context_.peers.view().revision, now};
  FailurePeriod& period = failures_.try_emplace(fragment, first_failure).first->second;
  period.last_time = now;
  return now - period.first_time;
}

FileId BlockedRecoveries::GetBlockedFile() const {
  for (const auto& [fragment, period] : failures_) {
    if (!IsExpired(period) && period.last_time - period.first_time >= kMinBlockedTime)
      return fragment.file;
  }
  return 0;
}

bool BlockedRecoveries::IsExpired(const FailurePeriod& period) const {
  return period.view_revision != context_.peers.view().revision ||
         context_.loop.Now() >= period.last_time + kBlockedExpiryTime;
}

}  // namespace stripeflow
