#pragma once

#include <algorithm>

#include "base/event_loop.h"
#include "mount_protocol/system_call.h"

namespace stripeflow::mount {

// When to call Request::ShouldInterrupt next for a request that has waited since `start_time`. All
// requests poll at the same times, so that they wake their thread only once. A poll can start a
// thread, so a request that ends within one interval has none.
inline TimePoint GetNextPollTime(TimePoint start_time, TimePoint now) {
  const TimePoint time = std::max(now, start_time + kInterruptPollInterval);
  return time + kInterruptPollInterval - time.time_since_epoch() % kInterruptPollInterval;
}

}  // namespace stripeflow::mount
