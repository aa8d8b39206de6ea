#include "store/commit_pacer.h"

#include <algorithm>

namespace stripeflow {
namespace {

// A commit stalls when it takes this many times the median, beyond what its size explains.
constexpr int kStallFactor = 4;
// The commits in the moving averages: enough to span several periods of a quota.
constexpr int kAverageCount = 32;
// In percent of the mean stall time: the longest wait, and the pause in arrivals that ends it.
constexpr int kWaitPercent = 600;
constexpr int kPausePercent = 150;
constexpr Duration kMaxWait = 25ms;
// The resolution of the event loop's timers.
constexpr Duration kMinPause = 1ms;
// Arrivals within this time of the first one count as one event.
constexpr Duration kEventTime = 200us;
constexpr std::uint64_t kMaxFutileCount = 4;
constexpr std::uint64_t kRetryInterval = 32;

constexpr double kRateDecaySeconds = 0.2;
// Bounds how long a size mark waits behind data on a slow disk.
constexpr double kMaxCommitSeconds = 0.1;
constexpr double kMinCommitSize = 512 * kKiB;
constexpr double kMaxCommitSize = 8 * kMiB;
constexpr std::size_t kMinOverlapRate = 250 * kMiB;
constexpr std::size_t kMinEarlyWriteSize = 256 * kKiB;
constexpr std::size_t kMaxEarlyWriteSize = 2 * kMiB;

}  // namespace

void CommitPacer::RecordArrival(TimePoint now) {
  wait_start_time_ = std::min(wait_start_time_, now);
  has_wait_gathered_ |= now - wait_start_time_ > kEventTime;
  last_arrival_time_ = now;
}

void CommitPacer::StartCommit() {
  futile_count_ = std::exchange(has_wait_gathered_, false) ? 0 : futile_count_ + 1;
  wait_start_time_ = TimePoint::max();
}

void CommitPacer::FinishCommit(TimePoint now, std::uint64_t written_size, Duration busy_time) {
  const double seconds = std::chrono::duration<double>(busy_time).count();
  const double decay = kRateDecaySeconds / (kRateDecaySeconds + seconds);
  const auto size = static_cast<double>(written_size);
  recent_size_ = recent_size_ * decay + size;
  recent_seconds_ = recent_seconds_ * decay + seconds;

  // Linux charges a file system's journal writes without delaying them, so it is the next data
  // write that stalls. The whole commit is therefore measured, not only its flush.
  const auto transfer_time = std::chrono::duration_cast<Duration>(1s * (size / GetByteRate()));
  const Duration stall_time = busy_time - transfer_time - kStallFactor * median_busy_time_;
  mean_stall_time_ += (std::max(stall_time, Duration()) - mean_stall_time_) / kAverageCount;
  // Steps of equal size in both directions converge on the median.
  const Duration step = median_busy_time_ / 8;
  median_busy_time_ += busy_time > median_busy_time_ ? step + Duration(1) : -step;

  if (wait_start_time_ == TimePoint::max()) return;
  // Records arrived during the commit, so there are concurrent writers.
  has_wait_gathered_ = true;
  wait_start_time_ = now;
}

TimePoint CommitPacer::GetDueTime() const {
  const Duration pause = mean_stall_time_ * kPausePercent / 100;
  const bool is_futile = futile_count_ >= kMaxFutileCount && futile_count_ % kRetryInterval != 0;
  if (wait_start_time_ == TimePoint::max() || pause < kMinPause || is_futile)
    return TimePoint::min();
  const Duration wait = std::min<Duration>(mean_stall_time_ * kWaitPercent / 100, kMaxWait);
  return std::min(wait_start_time_ + wait, std::max(wait_start_time_, last_arrival_time_) + pause);
}

double CommitPacer::GetByteRate() const {
  return recent_size_ > 0 && recent_seconds_ > 0 ? recent_size_ / recent_seconds_ : kMinOverlapRate;
}

std::size_t CommitPacer::GetMaxCommitSize() const {
  return static_cast<std::size_t>(
      std::clamp(GetByteRate() * kMaxCommitSeconds, kMinCommitSize, kMaxCommitSize));
}

std::size_t CommitPacer::GetEarlyWriteSize() const {
  const auto size = static_cast<std::size_t>(mean_stall_time_ * kMinEarlyWriteSize / 500us);
  return std::clamp(size, kMinEarlyWriteSize, std::min(kMaxEarlyWriteSize, GetMaxCommitSize()));
}

bool CommitPacer::ShouldOverlap() const { return GetByteRate() >= kMinOverlapRate; }

}  // namespace stripeflow
