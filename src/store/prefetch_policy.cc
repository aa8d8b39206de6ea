#include "store/prefetch_policy.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::uint32_t kLargeReadSize = 512 * kKiB;
// Busy time. A sample ends with a completion, so it spans whole periods of an IOPS quota.
constexpr Duration kSampleTime = 180ms;
constexpr double kMinUsedFraction = 0.97;
// The gain in byte rate from which prefetching counts as free.
constexpr double kMinGain = 1.5;
// Some reads are cut short by cached neighbours, so the others must be longer.
constexpr double kSizeMargin = 1.25;
constexpr std::uint32_t kMaxSettledSampleCount = 128;

}  // namespace

PrefetchPolicy::PrefetchPolicy() : min_read_size_(kLargeReadSize) {}

void PrefetchPolicy::RecordDiskRead(std::uint64_t size, Duration busy_time) {
  const std::chrono::duration<double> elapsed = busy_time - sample_.start_busy_time;
  if (elapsed >= kSampleTime) {
    const Sample sample = std::exchange(sample_, {.start_busy_time = busy_time});
    if (sample.read_count > 0) FinishSample(sample, sample.loaded_size / elapsed.count());
  }
  ++sample_.read_count;
  sample_.loaded_size += size;
}

void PrefetchPolicy::FinishSample(const Sample& sample, double byte_rate) {
  switch (phase_) {
    case Phase::kLarge:
      if (sample.delivered_size >= kMinUsedFraction * sample.loaded_size) return;
      large_byte_rate_ = byte_rate;
      phase_ = Phase::kNone;
      min_read_size_ = 0;
      return;
    case Phase::kNone:
      return Settle(sample, byte_rate);
    case Phase::kSettled:
      if (--remaining_sample_count_ > 0) return;
      phase_ = Phase::kLarge;
      min_read_size_ = kLargeReadSize;
  }
}

void PrefetchPolicy::Settle(const Sample& sample, double byte_rate) {
  const double gain = large_byte_rate_ / byte_rate;
  const double free_size = gain * sample.loaded_size / sample.read_count;
  const auto size =
      static_cast<std::uint32_t>(std::min<double>(kSizeMargin * free_size, kLargeReadSize));
  min_read_size_ = gain >= kMinGain ? RoundUp(size, kBlockSize) : 0;
  phase_ = Phase::kSettled;
  remaining_sample_count_ = settled_sample_count_;
  settled_sample_count_ = std::min(2 * settled_sample_count_, kMaxSettledSampleCount);
}

}  // namespace stripeflow
