#pragma once

#include <map>

#include "base/event_loop.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// Finds the servers that fail over again soon after each return, so that no single absence reaches
// the rebuild delay. It keeps nothing in etcd: a service that restarts only finds them later.
class CrashLoopTracker {
 public:
  CrashLoopTracker(const Clock& clock, Duration rebuild_delay)
      : clock_(clock), rebuild_delay_(rebuild_delay) {}

  // Call it periodically.
  void Update(const ClusterView& view);
  // Whether the server's consecutive absences add up to the rebuild delay.
  bool IsInCrashLoop(ServerId id) const;
  // Whether such a server must leave its shard to the acting owner for now. The delay is bounded,
  // and ends as soon as the disk is needed.
  bool DelaysReturn(const ClusterView& view, ServerId id) const;

 private:
  struct Absences {
    std::uint32_t count = 0;
    Duration total_duration{};
    bool is_absent = false;
    TimePoint start_time;  // Of the latest absence.
    TimePoint end_time;    // When it was last observed.
  };

  const Clock& clock_;
  const Duration rebuild_delay_;
  std::map<ServerId, Absences> absences_;
};

}  // namespace stripeflow::meta
