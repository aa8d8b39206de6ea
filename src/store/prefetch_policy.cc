#include "store/prefetch_policy.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::uint32_t kPrefetchSize = 512 * kKiB;
// A sample starts and ends with a completion, so it spans whole periods of an IOPS quota.
constexpr Duration kSampleTime = 180ms;
constexpr std::uint64_t kMinSampleReadCount = 8;
// Prefetching must be this much faster, or else waste nothing.
constexpr double kMinGain = 1.1;
constexpr double kMinUsedFraction = 0.97;
// A rate below this fraction of the chosen one means that the workload has changed.
constexpr double kChangeFraction = 0.6;
// Applied for each sample without prefetching, so the peak follows a new workload in seconds.
constexpr double kPeakDecayFactor = 0.9;
// In samples. Prefetched data is used later, so that mode gets more than one.
constexpr std::uint32_t kMaxTrialLength = 3;
constexpr std::uint32_t kMinTrialInterval = 2;
constexpr std::uint32_t kMaxTrialInterval = 256;
constexpr std::uint32_t kTrialIntervalFactor = 6;

}  // namespace

PrefetchPolicy::PrefetchPolicy() : trial_interval_(kMinTrialInterval) {}

std::uint32_t PrefetchPolicy::GetMinReadSize(bool is_sequential) const {
  return is_prefetching_ || is_sequential ? kPrefetchSize : 0;
}

void PrefetchPolicy::RecordDiskRead(std::uint64_t size, TimePoint now) {
  if (sample_.read_count == 0) sample_ = {.start_time = now};
  const std::chrono::duration<double> elapsed = now - sample_.start_time;
  if (elapsed >= kSampleTime && sample_.read_count >= kMinSampleReadCount) {
    const Sample sample = std::exchange(sample_, {.start_time = now});
    Rates rates{.loaded = sample.loaded_size / elapsed.count()};
    // Without prefetching, deliveries would also count what an earlier mode has loaded.
    rates.useful = is_prefetching_ ? sample.delivered_size / elapsed.count() : rates.loaded;
    rates.has_waste = rates.useful < kMinUsedFraction * rates.loaded;
    if (!is_prefetching_) {
      peak_demand_rate_ = std::max(rates.loaded, kPeakDecayFactor * peak_demand_rate_);
    }
    if (trial_length_ == 0) {
      ContinueMode(rates);
    } else {
      ContinueTrial(rates);
    }
  }
  ++sample_.read_count;
  sample_.loaded_size += size;
}

void PrefetchPolicy::ContinueMode(const Rates& rates) {
  earlier_rate_ = std::exchange(latest_rate_, rates.useful);
  const bool has_workload_changed =
      std::max(latest_rate_, earlier_rate_) < kChangeFraction * chosen_rate_;
  if (is_prefetching_ && !rates.has_waste) {
    mode_length_ = 0;
    chosen_rate_ = std::min(latest_rate_, earlier_rate_);
  } else if (is_prefetching_ && std::max(latest_rate_, earlier_rate_) < peak_demand_rate_) {
    EndTrial(false, rates);
  } else if (++mode_length_ >= trial_interval_ || has_workload_changed) {
    is_prefetching_ = !is_prefetching_;
    trial_length_ = 1;
  }
}

void PrefetchPolicy::ContinueTrial(const Rates& rates) {
  const double mode_rate = (latest_rate_ + earlier_rate_) / 2;
  if (!is_prefetching_) return EndTrial(mode_rate < kMinGain * rates.useful, rates);
  const bool is_faster = rates.useful >= kMinGain * std::max(mode_rate, peak_demand_rate_);
  if (is_faster || !rates.has_waste) return EndTrial(true, rates);
  // Unless larger reads load more bytes per second, prefetching cannot gain anything.
  if (rates.loaded < kMinGain * mode_rate || ++trial_length_ > kMaxTrialLength)
    EndTrial(false, rates);
}

void PrefetchPolicy::EndTrial(bool has_won, const Rates& rates) {
  if (has_won) {
    latest_rate_ = earlier_rate_ = rates.useful;
    trial_interval_ = kMinTrialInterval;
  } else {
    is_prefetching_ = !is_prefetching_;
    trial_interval_ = std::min(kTrialIntervalFactor * trial_interval_, kMaxTrialInterval);
  }
  chosen_rate_ = latest_rate_;
  trial_length_ = mode_length_ = 0;
}

}  // namespace stripeflow
