#include "meta/membership/lease_tracker.h"

#include "protocol/guarantee_messages.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kMaxUpdateGap = 3 * LeaseTracker::kPollInterval;

}  // namespace

void LeaseTracker::Update(const std::vector<KeyValue>& leases) {
  const TimePoint now = clock_.Now();
  const bool has_gap = now - update_time_ > kMaxUpdateGap;
  // A store that answers every poll slowly is available, so its leases must still expire.
  const Duration gap_time = had_gap_ ? kPollInterval : Duration::zero();
  const Duration elapsed_time = has_gap ? gap_time : now - update_time_;
  had_gap_ = has_gap;
  update_time_ = now;
  std::map<std::string, Observation> current;
  for (const KeyValue& lease : leases) {
    const auto earlier = observations_.find(lease.key);
    Observation observation{lease.revision, Duration::zero(), earlier != observations_.end()};
    if (observation.is_renewal && earlier->second.revision == lease.revision) {
      observation = earlier->second;
      observation.idle_time += elapsed_time;
    }
    if (has_gap) observation.is_renewal = false;
    current.emplace_hint(current.end(), lease.key, observation);
  }
  observations_ = std::move(current);
}

Duration LeaseTracker::GetIdleTime(const std::string& key) const {
  return observations_.at(key).idle_time;
}

bool LeaseTracker::IsExpired(const std::string& key) const {
  return GetIdleTime(key) > AddClockMargin(lease_duration_);
}

bool LeaseTracker::IsBeingRenewed(const std::string& key) const {
  const auto found = observations_.find(key);
  return found != observations_.end() && found->second.is_renewal &&
         clock_.Now() - update_time_ + found->second.idle_time < lease_duration_ / 2;
}

}  // namespace stripeflow::meta
