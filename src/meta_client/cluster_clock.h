#pragma once

#include <algorithm>

#include "base/event_loop.h"

namespace stripeflow {

// The time for file attributes: the local clock, advanced by as much as it is known to lag that of
// a metadata service. A write with an earlier time than its file would leave that time unchanged.
class ClusterClock {
 public:
  explicit ClusterClock(const Clock& clock) : clock_(clock) {}

  // `service_time_ns` is from a reply that has just arrived.
  void AddSample(std::int64_t service_time_ns) {
    sample_ns_ = service_time_ns;
    sample_time_ = clock_.Now();
    is_behind_ = clock_.GetUnixTimeNs() < service_time_ns;
  }
  bool NeedsSample() const {
    return sample_ns_ != 0 && clock_.Now() > sample_time_ + kSampleLifetime;
  }

  std::int64_t GetUnixTimeNs() const {
    // The monotonic clock measures the age, so that a step of the local clock has no effect.
    const std::int64_t age_ns = (clock_.Now() - sample_time_).count();
    const std::int64_t drift_ns = is_behind_ ? 0 : age_ns / kDriftDivisor;
    return std::max(clock_.GetUnixTimeNs(), sample_ns_ + age_ns - drift_ns);
  }

 private:
  static constexpr Duration kSampleLifetime = 10min;
  static constexpr std::int64_t kDriftDivisor = 1000;

  const Clock& clock_;
  std::int64_t sample_ns_ = 0;
  TimePoint sample_time_;
  bool is_behind_ = false;
};

}  // namespace stripeflow
