#include "store/zero_fill_policy.h"

#include <algorithm>
#include <utility>

namespace stripeflow {
namespace {

// Commits with faster operations or a larger size are limited by bandwidth.
constexpr Duration kMinOperationTime = 1500us;
constexpr std::uint64_t kMaxMeanSize = 640 * kKiB;
// Filling ends this far past those limits. Pacing itself makes commits larger.
constexpr int kHysteresisFactor = 2;
// With less stall time, the cause may be a lack of CPU time.
constexpr double kMinStallFraction = 0.2;
// Zeros are tried after this many stalled loads, or after one with a low byte rate.
constexpr int kMinStalledCount = 3;
constexpr double kLowByteRate = 16 * kMiB;
// Zeros have failed if they slow the operations by this factor, as they do where bandwidth is the
// limit.
constexpr int kMaxSlowdownFactor = 2;
constexpr std::size_t kMinFillSize = 2 * kMiB;
constexpr Duration kMinRetryDelay = 5s;
constexpr Duration kMaxRetryDelay = 10min;
constexpr int kRetryDelayFactor = 4;

}  // namespace

ZeroFillPolicy::ZeroFillPolicy() : retry_delay_(kMinRetryDelay) {}

bool ZeroFillPolicy::AreOperationsScarce(const Load& load) {
  if (load.mean_size > kMaxMeanSize || load.operation_time < kMinOperationTime ||
      load.paced_operation_time < kMinOperationTime / kHysteresisFactor) {
    stalled_count_ = 0;
    return false;
  }
  if (load.stall_fraction < kMinStallFraction) return false;
  return ++stalled_count_ >= kMinStalledCount || load.byte_rate <= kLowByteRate;
}

void ZeroFillPolicy::Update(TimePoint now, const Load& load) {
  if (fill_size_ == 0) {
    if (AreOperationsScarce(load) && now >= retry_time_) {
      stalled_count_ = 0;
      fill_size_ = kMinFillSize;
      operation_time_without_zeros_ = load.operation_time;
    }
  } else if (std::max(load.paced_operation_time, load.busy_operation_time) >
             kMaxSlowdownFactor * operation_time_without_zeros_) {
    fill_size_ = 0;
    retry_time_ = now + retry_delay_;
    retry_delay_ = std::min(kRetryDelayFactor * retry_delay_, kMaxRetryDelay);
  } else if (load.paced_operation_time < kMinOperationTime / kHysteresisFactor ||
             load.mean_size > kMaxMeanSize * kHysteresisFactor) {
    fill_size_ = 0;
    retry_delay_ = kMinRetryDelay;
  }
}

std::size_t ZeroFillPolicy::TakeFillSize() {
  return std::exchange(fill_size_, std::min(2 * fill_size_, kMaxFillSize));
}

}  // namespace stripeflow
