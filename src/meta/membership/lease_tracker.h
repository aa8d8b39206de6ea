#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Measures, on the local clock, how long each lease key has gone without a renewal.
//
// A renewal rewrites the key, and its holder counts the lease from before it sent the request. So
// once this tracker has seen one revision for longer than the lease duration, a transaction that is
// conditional on that revision can end the lease safely.
class LeaseTracker {
 public:
  // Update should be called at about this interval.
  static constexpr Duration kPollInterval = 500ms;

  LeaseTracker(const Clock& clock, Duration lease_duration)
      : clock_(clock), lease_duration_(lease_duration) {}

  // `leases` are all lease keys, just read. A gap between two calls, in which the store may
  // have been unavailable to the holders too, does not count as idle time.
  void Update(const std::vector<KeyValue>& leases);
  // `key` must be from the last Update.
  Duration GetIdleTime(const std::string& key) const;
  bool IsExpired(const std::string& key) const;
  // Whether a renewal of `key` was observed within half the lease duration. Any key is allowed.
  bool IsBeingRenewed(const std::string& key) const;

 private:
  struct Observation {
    Revision revision = 0;
    Duration idle_time{};     // At most the time since `revision` was first observed.
    bool is_renewal = false;  // An earlier revision was observed before it.
  };

  const Clock& clock_;
  Duration lease_duration_;
  TimePoint update_time_;
  bool had_gap_ = false;  // Before the last Update.
  std::map<std::string, Observation> observations_;
};

}  // namespace stripeflow::meta
