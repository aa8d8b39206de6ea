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
    const bool is_unchanged =
        earlier != observations_.end() && earlier->second.revision == lease.revision;
    current.emplace_hint(current.end(), lease.key,
                         is_unchanged ? earlier->second : Observation{lease.revision, now});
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

}  // namespace stripeflow::meta
