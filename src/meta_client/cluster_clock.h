#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "base/event_loop.h"

namespace stripeflow {

// The time for file attributes, which is that of the metadata service. The local wall clock counts
// only before the first sample, and while it agrees with the service's.
class ClusterClock {
 public:
  explicit ClusterClock(const Clock& clock) : clock_(clock) {}

  // For a simulated host, which must not share the correction of the real process.
  void UsePrivateOffset() { offset_ns_ = &private_offset_ns_; }

  // `service_time_ns` is from a reply that has just arrived.
  void AddSample(std::int64_t service_time_ns, TimePoint request_time) {
    sampled_local_offset_ = GetLocalOffset();
    const TimePoint now = clock_.Now();
    sample_expiry_ = now + kSampleLifetime;
    const std::int64_t min_ns = service_time_ns - now.time_since_epoch().count();
    const std::int64_t max_ns = service_time_ns - request_time.time_since_epoch().count();
    std::int64_t old_ns = *offset_ns_;
    while (!offset_ns_->compare_exchange_weak(
        old_ns, std::clamp(old_ns != 0 ? old_ns : sampled_local_offset_.count(), min_ns, max_ns))) {
    }
  }
  // After a step of the local clock, the service's has probably stepped too.
  bool NeedsSample() const {
    return sample_expiry_ && (clock_.Now() > *sample_expiry_ ||
                              std::chrono::abs(GetLocalOffset() - sampled_local_offset_) > 1s);
  }

  std::int64_t GetUnixTimeNs() const {
    const std::int64_t offset_ns = *offset_ns_;
    const std::int64_t service_ns = clock_.Now().time_since_epoch().count() + offset_ns;
    const std::int64_t local_ns = clock_.GetUnixTimeNs();
    const bool agrees = local_ns >= service_ns && Duration(local_ns - service_ns) <= kMaxLocalLead;
    return offset_ns == 0 || agrees ? local_ns : service_ns;
  }

 private:
  static constexpr Duration kSampleLifetime = 10min;
  // Up to this lead, a file's time is never before a time that its writer has read earlier.
  static constexpr Duration kMaxLocalLead = 100ms;

  Duration GetLocalOffset() const {
    const Duration unix_time(clock_.GetUnixTimeNs());
    return unix_time - clock_.Now().time_since_epoch();
  }

  // The service's time minus the monotonic clock, or 0 before the first sample. All event loops
  // share it, since their times order the writes and utimensat calls of one program.
  static inline std::atomic<std::int64_t> shared_offset_ns_ = 0;

  const Clock& clock_;
  std::atomic<std::int64_t> private_offset_ns_ = 0;
  std::atomic<std::int64_t>* offset_ns_ = &shared_offset_ns_;
  std::optional<TimePoint> sample_expiry_;
  Duration sampled_local_offset_{};
};

}  // namespace stripeflow
