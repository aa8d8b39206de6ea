#include "store/zero_fill_policy.h"

#include <algorithm>

#include "base/bytes.h"

namespace stripeflow {
namespace {

// Commits that are more frequent or larger than this are limited by bandwidth.
constexpr Duration kMinInterval = 5ms;
constexpr std::uint64_t kMaxMeanSize = 384 * kKiB;
// While it is busy, a disk that is limited by bandwidth writes more bytes per second than this.
constexpr std::uint64_t kMaxBusyRate = 14 * kMiB;
// Filling ends this far past those limits: it halves the interval and doubles the size by itself.
constexpr int kHysteresisFactor = 4;
constexpr Duration kMinRetryDelay = 5s;
constexpr Duration kMaxRetryDelay = 10min;
constexpr int kRetryDelayFactor = 4;

}  // namespace

ZeroFillPolicy::ZeroFillPolicy() : retry_delay_(kMinRetryDelay) {}

bool ZeroFillPolicy::Update(TimePoint now, const Load& load) {
  if (!is_filling()) {
    const bool is_slow = Duration(1s) * load.mean_size / kMaxBusyRate < load.mean_busy_time;
    // Pacing removes the stalls that show this, so it is kept for as long as commits are paced.
    are_operations_scarce_ |= std::exchange(was_slow_, is_slow) && is_slow;
    are_operations_scarce_ &= load.interval >= kMinInterval;
    if (are_operations_scarce_ && load.has_first_write && load.mean_size <= kMaxMeanSize &&
        now >= retry_time_) {
      interval_without_zeros_ = load.interval;
    }
    return is_filling();
  }
  if (!load.interval || std::max(*load.interval, load.mean_busy_time) > interval_without_zeros_) {
    interval_without_zeros_.reset();
    retry_time_ = now + retry_delay_;
    retry_delay_ = std::min(kRetryDelayFactor * retry_delay_, kMaxRetryDelay);
  } else if (load.interval < kMinInterval / kHysteresisFactor ||
             load.mean_size > kMaxMeanSize * kHysteresisFactor) {
    interval_without_zeros_.reset();
    retry_delay_ = kMinRetryDelay;
  }
  return false;
}

}  // namespace stripeflow
