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
// Unspent quota can raise the rate of one sample this much.
constexpr double kMaxBurstGain = 1.7;
// A rate above this fraction of its maximum counts as being at the disk's limit.
constexpr double kLimitFraction = 0.75;
// Applied for each sample, so the maxima follow a changed disk in minutes.
constexpr double kLimitDecayFactor = 0.9995;
constexpr double kMeanRateWeight = 0.125;
// The gap limit is this fraction of the deficit, so it follows the mean size of several reads.
constexpr std::int64_t kGapDivisor = 4;
constexpr std::int64_t kMaxDeficitSize = kGapDivisor * kPrefetchSize;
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
  return IsPrefetching() || is_sequential ? kPrefetchSize : 0;
}

std::uint32_t PrefetchPolicy::GetMaxGapSize() const {
  return IsSpanningGaps() ? std::max<std::int64_t>(deficit_size_, 0) / kGapDivisor : 0;
}

void PrefetchPolicy::RecordReadStart(std::uint32_t size) {
  const auto balanced_size = static_cast<std::int64_t>(
      std::min<double>(max_loaded_rate_ / max_operation_rate_, kPrefetchSize));
  deficit_size_ =
      std::clamp(deficit_size_ + balanced_size - size, -kMaxDeficitSize / 2, kMaxDeficitSize);
}

void PrefetchPolicy::RecordDiskRead(std::uint64_t size, TimePoint now) {
  if (sample_.read_count == 0) sample_ = {.start_time = now};
  const Duration elapsed = now - sample_.start_time;
  if (elapsed >= kSampleTime && sample_.read_count >= kMinSampleReadCount) {
    FinishSample(std::exchange(sample_, {.start_time = now}), ToSeconds(elapsed));
  }
  ++sample_.read_count;
  sample_.loaded_size += size;
}

void PrefetchPolicy::FinishSample(const Sample& sample, double seconds) {
  Rates rates{.operations = sample.read_count / seconds, .loaded = sample.loaded_size / seconds};
  const bool is_extending = IsPrefetching() || IsSpanningGaps();
  // Otherwise deliveries would also count what an earlier mode has loaded.
  rates.useful = is_extending ? sample.delivered_size / seconds : rates.loaded;
  rates.has_waste = rates.useful < kMinUsedFraction * rates.loaded;
  UpdateDiskLimits(rates, is_extending);
  if (mode_ == Mode::kDemand) {
    peak_demand_rate_ = std::max(rates.useful, kPeakDecayFactor * peak_demand_rate_);
  }
  if (mode_ == Mode::kCalibration) {
    mode_ = Mode::kPrefetch;
  } else if (trial_length_ == 0) {
    ContinueMode(rates);
  } else {
    ContinueTrial(rates);
  }
}

void PrefetchPolicy::ContinueMode(const Rates& rates) {
  earlier_rate_ = std::exchange(latest_rate_, rates.useful);
  const bool has_workload_changed =
      std::max(latest_rate_, earlier_rate_) < kChangeFraction * chosen_rate_;
  if (IsPrefetching() && !rates.has_waste) {
    mode_length_ = 0;
    chosen_rate_ = std::min(latest_rate_, earlier_rate_);
  } else if (IsPrefetching() && std::max(latest_rate_, earlier_rate_) < peak_demand_rate_) {
    EndTrial(false, rates);
  } else if (++mode_length_ >= trial_interval_ || has_workload_changed) {
    const Mode first_trial_mode = IsSpanningGaps() ? Mode::kCalibration : Mode::kPrefetch;
    mode_ = IsPrefetching() ? Mode::kDemand : first_trial_mode;
    trial_length_ = 1;
  }
}

void PrefetchPolicy::ContinueTrial(const Rates& rates) {
  const double mode_rate = (latest_rate_ + earlier_rate_) / 2;
  if (!IsPrefetching()) return EndTrial(mode_rate < kMinGain * rates.useful, rates);
  const bool is_faster = rates.useful >= kMinGain * std::max(mode_rate, peak_demand_rate_);
  if (is_faster || !rates.has_waste) return EndTrial(true, rates);
  // Unless larger reads load more bytes per second, prefetching cannot gain anything.
  const bool is_mostly_unused = 2 * rates.useful < rates.loaded;
  const double min_gain = is_mostly_unused && trial_length_ == 1 ? kMaxBurstGain : kMinGain;
  const bool can_gain = rates.loaded >= min_gain * std::max(mode_rate, peak_demand_rate_);
  // Such a trial is both costly and conclusive.
  if (!can_gain && is_mostly_unused) trial_interval_ *= kTrialIntervalFactor;
  // The trial also measures the bandwidth, so waste ends it only once that has proved spare.
  if (!can_gain || (is_mostly_unused && IsLimitedByOperations()) ||
      ++trial_length_ > kMaxTrialLength) {
    EndTrial(false, rates);
  }
}

void PrefetchPolicy::UpdateDiskLimits(const Rates& rates, bool is_extending) {
  const Rates previous = std::exchange(previous_rates_, rates);
  // Operations stay unspent for longer, while the bandwidth is the limit.
  const double weight = previous.operations == 0 ? 1 : kMeanRateWeight;
  mean_operation_rate_ += weight * (rates.operations - mean_operation_rate_);
  max_operation_rate_ =
      std::max(std::min({rates.operations, previous.operations, mean_operation_rate_}),
               kLimitDecayFactor * max_operation_rate_);
  max_loaded_rate_ =
      std::max(std::min(rates.loaded, previous.loaded), kLimitDecayFactor * max_loaded_rate_);
  if (!is_extending) unextended_rates_ = rates;
}

bool PrefetchPolicy::IsLimitedByOperations() const {
  // A disk that is partly idle is below both limits by the same fraction.
  const double used_fraction = std::min(unextended_rates_.operations / max_operation_rate_, 1.0);
  return used_fraction > kLimitFraction &&
         unextended_rates_.loaded < kLimitFraction * used_fraction * max_loaded_rate_;
}

void PrefetchPolicy::EndTrial(bool has_won, const Rates& rates) {
  if (has_won) {
    latest_rate_ = earlier_rate_ = rates.useful;
    trial_interval_ = kMinTrialInterval;
  } else {
    mode_ = IsPrefetching() ? Mode::kDemand : Mode::kPrefetch;
    trial_interval_ = std::min(kTrialIntervalFactor * trial_interval_, kMaxTrialInterval);
  }
  chosen_rate_ = latest_rate_;
  trial_length_ = mode_length_ = 0;
}

}  // namespace stripeflow
