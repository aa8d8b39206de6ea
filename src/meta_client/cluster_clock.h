#pragma once

#include <algorithm>
#include <atomic>

#include "base/event_loop.h"

namespace stripeflow {

// The time for file attributes: the local clock, or that of a metadata service if it is known to be
// later. A write with an earlier time than its file would leave that time unchanged.
class ClusterClock {
 public:
  explicit ClusterClock(const Clock& clock) : clock_(clock) {}

  // `service_time_ns` is from a reply that has just arrived.
  void AddSample(std::int64_t service_time_ns, TimePoint request_time) {
    const TimePoint now = clock_.Now();
    sample_expiry_ = now + kSampleLifetime;
    std::int64_t offset_ns = shared_offset_ns_;
    if (offset_ns == 0 && clock_.GetUnixTimeNs() >= service_time_ns) return;
    const std::int64_t min_ns = service_time_ns - now.time_since_epoch().count();
    const std::int64_t max_ns = service_time_ns - request_time.time_since_epoch().count();
    while (!shared_offset_ns_.compare_exchange_weak(offset_ns,
                                                    std::clamp(offset_ns, min_ns, max_ns))) {
    }
  }
  bool NeedsSample() const { return clock_.Now() > sample_expiry_; }

  std::int64_t GetUnixTimeNs() const {
    return std::max(clock_.GetUnixTimeNs(),
                    clock_.Now().time_since_epoch().count() + shared_offset_ns_);
  }

 private:
  static constexpr Duration kSampleLifetime = 10min;

  // The service's time minus the monotonic clock, or 0 until the local clock has been behind. All
  // event loops share it, since their times order the writes and utimensat calls of one program.
  static inline std::atomic<std::int64_t> shared_offset_ns_ = 0;

  const Clock& clock_;
  TimePoint sample_expiry_ = TimePoint::max();
};

}  // namespace stripeflow
