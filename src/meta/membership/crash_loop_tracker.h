#pragma once

#include <map>

#include "base/async.h"
#include "net/credentials.h"
#include "net/network.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// Finds the servers that fail over again soon after each return, so that no single absence reaches
// the rebuild delay. It keeps nothing in etcd: a service that restarts only finds them later.
class CrashLoopTracker {
 public:
  CrashLoopTracker(EventLoop& loop, Network& network, const Credentials& credentials,
                   Duration rebuild_delay)
      : loop_(loop), network_(network), credentials_(credentials), rebuild_delay_(rebuild_delay) {}

  // Call it periodically.
  void Update(const ClusterView& view);
  // Whether the server's consecutive absences add up to the rebuild delay.
  bool IsInCrashLoop(ServerId id) const;
  // Whether such a server must leave its shard to the acting owner for now. The delay is bounded,
  // and ends as soon as the disk is needed. It does not use `view` after its first suspension.
  Task<bool> CheckReturnIsDelayed(const ClusterView& view, ServerId id);

 private:
  struct Absences {
    std::uint32_t count = 0;
    Duration total_duration{};
    bool is_absent = false;
    TimePoint start_time;  // Of the latest absence.
    TimePoint end_time;    // When it was last observed.
    std::uint64_t rebuilt_bytes = 0;
    TimePoint progress_time;  // Of the rebuild's start, or the last change of `rebuilt_bytes`.
  };

  Task<bool> CheckRebuildAdvances(ServerId id, std::string address, Duration stall_timeout);

  EventLoop& loop_;
  Network& network_;
  const Credentials credentials_;
  const Duration rebuild_delay_;
  std::map<ServerId, Absences> absences_;
};

}  // namespace stripeflow::meta
