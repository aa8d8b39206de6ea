#include "meta/lease_tracker.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kMaxUpdateGap = 3 * LeaseTracker::kPollInterval;

}  // namespace

void LeaseTracker::Update(const std::vector<KeyValue>& leases) {
  const TimePoint now = clock_.Now();
  if (now - update_time_ > kMaxUpdateGap) observations_.clear();
  update_time_ = now;
  std::map<std::string, Observation> current;
  for (const KeyValue& lease : leases) {
    const auto earlier = observations_.find(lease.key);
    Observation observation{lease.revision, now, earlier != observations_.end()};
    if (observation.is_renewal && earlier->second.revision == lease.revision) {
      observation = earlier->second;
    }
    current.emplace_hint(current.end(), lease.key, observation);
  }
  observations_ = std::move(current);
}

Duration LeaseTracker::GetIdleTime(const std::string& key) const {
  return update_time_ - observations_.at(key).first_time;
}

bool LeaseTracker::IsExpired(const std::string& key) const {
  // The margin allows for clocks that run at different rates.
  return GetIdleTime(key) > lease_duration_ + lease_duration_ / 10;
}

bool LeaseTracker::IsBeingRenewed(const std::string& key) const {
  const auto found = observations_.find(key);
  return found != observations_.end() && found->second.is_renewal &&
         clock_.Now() - found->second.first_time < lease_duration_ / 2;
}

}  // namespace stripeflow::meta
