#pragma once

#include "client/call.h"

namespace stripeflow::client {

// Internal: the flow was abandoned because its home is slow.
inline constexpr int kBypassedError = ETIME;

// Counts the flows of one slice.
struct FlowCounts {
  // Whether only the last few are left.
  bool IsNearlyFinished() const {
    return finished_count > 0 && started_count - finished_count <= 1 + started_count / 8;
  }

  std::size_t started_count = 0;
  std::size_t finished_count = 0;
};

struct WatchedFlow {
  StragglerDetector& stragglers;  // For the flow's direction.
  ServerId home = 0;
  std::uint64_t size = 0;
  // Once data moves, the flow is abandoned only if it is overdue.
  const bool& has_progress;
  FlowCounts& slice_flows;
};

// Runs `task`, a flow to its home, and returns its outcome. If the home should be bypassed
// while the flow waits, it cancels the task and returns kBypassedError.
Task<Status> RunUnlessSlow(Call& call, WatchedFlow flow, Task<Status> task);

}  // namespace stripeflow::client
