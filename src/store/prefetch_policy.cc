#include "store/prefetch_policy.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::uint32_t kLargeReadSize = 512 * kKiB;
// A sample starts and ends with a completion, so it spans whole periods of an IOPS quota.
constexpr Duration kSampleTime = 180ms;
constexpr std::uint64_t kMinSampleReadCount = 8;
// Prefetching stops below the first fraction, or below the second in two consecutive samples.
constexpr double kUnusedFraction = 0.4;
constexpr double kPoorlyUsedFraction = 0.85;
constexpr double kMinSaturatedFraction = 0.7;
// The gain in byte rate from which prefetching counts as free.
constexpr double kMinGain = 1.4;
// Some reads are cut short by cached neighbours, so the others must be longer.
constexpr double kSizeMargin = 1.25;
constexpr double kPeakDecay = 0.99;
constexpr std::uint32_t kMinTrialInterval = 8;
constexpr std::uint32_t kMaxTrialInterval = 128;

}  // namespace

PrefetchPolicy::PrefetchPolicy()
    : min_read_size_(kLargeReadSize), trial_interval_(kMinTrialInterval) {}

void PrefetchPolicy::RecordDiskRead(std::uint64_t size, TimePoint now, Duration busy_time) {
  if (sample_.read_count == 0) sample_ = {.start_time = now, .start_busy_time = busy_time};
  const Duration elapsed = now - sample_.start_time;
  if (elapsed >= kSampleTime && sample_.read_count >= kMinSampleReadCount) {
    const Sample sample = std::exchange(sample_, {.start_time = now, .start_busy_time = busy_time});
    FinishSample(sample, elapsed, busy_time - sample.start_busy_time);
  }
  ++sample_.read_count;
  sample_.loaded_size += size;
}

void PrefetchPolicy::FinishSample(const Sample& sample, Duration elapsed, Duration busy_time) {
  const auto loaded_size = static_cast<double>(sample.loaded_size);
  const double byte_rate = loaded_size / std::chrono::duration<double>(elapsed).count();
  // A quota allows a burst after an idle period, so only a rate that lasts counts as the peak.
  const double previous_byte_rate = std::exchange(previous_byte_rate_, byte_rate);
  const double lasting_rate =
      previous_byte_rate > 0 ? std::min(byte_rate, previous_byte_rate) : byte_rate;
  peak_byte_rate_ = std::max(peak_byte_rate_ * kPeakDecay, lasting_rate);

  if (remaining_sample_count_ == 0) return StopIfUnused(sample.delivered_size / loaded_size);
  const double gain = peak_byte_rate_ / byte_rate;
  if (--remaining_sample_count_ == 0) {
    min_read_size_ = kLargeReadSize;
  } else if (gain >= kMinGain && busy_time >= kMinSaturatedFraction * elapsed) {
    const double free_size = kSizeMargin * gain * loaded_size / sample.read_count;
    min_read_size_ = RoundUp(std::min<double>(free_size, kLargeReadSize), kBlockSize);
  }
}

void PrefetchPolicy::StopIfUnused(double used_fraction) {
  const bool is_poorly_used = used_fraction < kPoorlyUsedFraction;
  const bool was_poorly_used = std::exchange(was_poorly_used_, is_poorly_used);
  if (!is_poorly_used) trial_interval_ = std::max(trial_interval_ / 2, kMinTrialInterval);
  if (!is_poorly_used || (used_fraction >= kUnusedFraction && !was_poorly_used)) return;
  min_read_size_ = 0;
  remaining_sample_count_ = trial_interval_;
  trial_interval_ = std::min(2 * trial_interval_, kMaxTrialInterval);
}

}  // namespace stripeflow
