#pragma once

#include <ctime>

#include "base/event_loop.h"

namespace stripeflow {

// Not for protocol logic, which takes its time from the EventLoop.
inline Duration ReadClock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace stripeflow
