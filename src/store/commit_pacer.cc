#include "store/commit_pacer.h"

#include <algorithm>

#include "store/disk.h"

namespace stripeflow {
namespace {

// A commit stalls when it takes this many times the median, beyond what its size explains.
constexpr int kStallFactor = 2;
constexpr Duration kMinSampleTime = 80ms;
constexpr Duration kMaxSampleTime = 250ms;
constexpr std::int64_t kMinSampleCommitCount = 4;
// A sample with this much stall time has exceeded the quota.
constexpr int kStalledPercent = 5;
// How far the interval exceeds the one that the disk sustained.
constexpr int kMarginPercent = 5;
// Each further sample without a stall shortens the interval by this much more than the last.
constexpr int kDecayPermille = 5;
constexpr Duration kMaxInterval = 25ms;
// A pause in the arrivals of this part of the interval ends the wait: all writers are waiting.
constexpr int kPausePercent = 30;
constexpr Duration kMaxPause = 4ms;
// The expected interval with zeros, relative to that without.
constexpr int kFilledIntervalPercent = 55;
// The resolution of the event loop's timers. The next commit makes up for this much lateness.
constexpr Duration kTimerResolution = 1ms;
// Arrivals within this time of the first one count as one event.
constexpr Duration kEventTime = 200us;
constexpr std::uint64_t kMaxFutileCount = 4;
constexpr std::uint64_t kRetryInterval = 32;

constexpr double kRateDecaySeconds = 0.2;
// Bounds how long a size mark waits behind data on a slow disk.
constexpr double kMaxCommitSeconds = 0.1;
// Below this rate, location records and size marks would wait for seconds behind the zeros.
constexpr double kMinFillRate = 1 * kMiB;
constexpr double kMinCommitSize = 512 * kKiB;
constexpr double kMaxCommitSize = 8 * kMiB;
constexpr std::size_t kBatchSize = 2560 * kKiB;
constexpr std::size_t kFastDiskBatchSize = 8 * kMiB;
constexpr std::size_t kMinOverlapRate = 250 * kMiB;
constexpr std::size_t kMinEarlyWriteSize = 256 * kKiB;
constexpr std::size_t kMaxEarlyWriteSize = 2 * kMiB;

}  // namespace

void CommitPacer::RecordArrival(TimePoint now) {
  wait_start_time_ = std::min(wait_start_time_, now);
  last_arrival_time_ = now;
  has_wait_gathered_ |= now - wait_start_time_ > kEventTime;
}

void CommitPacer::StartCommit(TimePoint now) {
  next_commit_time_ = std::clamp(next_commit_time_, now - kTimerResolution, now) + interval_;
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
  sample_.stall_time += std::max(stall_time, Duration());
  ++sample_.commit_count;
  sample_.size += written_size;
  sample_.busy_time += busy_time;
  const Duration sample_time = stall_time > 0s ? kMinSampleTime : kMaxSampleTime;
  if (sample_.commit_count >= kMinSampleCommitCount && now - sample_.start_time >= sample_time) {
    FinishSample(now);
  }
  // Steps of equal size in both directions converge on the median.
  const Duration step = median_busy_time_ / 8;
  median_busy_time_ += busy_time > median_busy_time_ ? step + Duration(1) : -step;

  if (wait_start_time_ == TimePoint::max()) return;
  // Records arrived during the commit, so there are concurrent writers.
  has_wait_gathered_ = true;
  last_arrival_time_ = wait_start_time_ = now;
}

void CommitPacer::FinishSample(TimePoint now) {
  const Sample sample = std::exchange(sample_, {.start_time = now});
  AdaptInterval(sample, now - sample.start_time);
  ZeroFillPolicy::Load load{.mean_size = sample.size / sample.commit_count,
                            .mean_busy_time = sample.busy_time / sample.commit_count,
                            .has_first_write = sample.has_first_write};
  if (interval_ < kMaxInterval) load.interval = interval_;
  if (!zero_fill_.Update(now, load)) return;
  interval_ = interval_ * kFilledIntervalPercent / 100;
  stalled_interval_ = {};
}

void CommitPacer::AdaptInterval(const Sample& sample, Duration elapsed) {
  if (sample.stall_time < elapsed * kStalledPercent / 100) {
    stalled_interval_ = {};
    const std::int64_t permille = kDecayPermille * ++smooth_sample_count_;
    interval_ -= interval_ * std::min<std::int64_t>(permille, 1000) / 1000;
    return;
  }
  smooth_sample_count_ = 0;
  // Two samples must agree, so that one latency spike changes nothing.
  const Duration measured = elapsed / sample.commit_count;
  const Duration sustained = std::min(measured, std::exchange(stalled_interval_, measured));
  interval_ = std::clamp(sustained * (100 + kMarginPercent) / 100, interval_, kMaxInterval);
}

TimePoint CommitPacer::GetDueTime() const {
  const bool is_futile = futile_count_ >= kMaxFutileCount && futile_count_ % kRetryInterval != 0;
  if (interval_ < kTimerResolution || is_futile) return TimePoint::min();
  const Duration pause = std::min(interval_ * kPausePercent / 100, kMaxPause);
  return std::min(next_commit_time_, last_arrival_time_ + pause);
}

double CommitPacer::GetByteRate() const {
  return recent_size_ > 0 && recent_seconds_ > 0 ? recent_size_ / recent_seconds_ : kMinOverlapRate;
}

bool CommitPacer::IsDiskFast() const {
  // A disk with a quota seems fast until its first stall.
  return recent_seconds_ >= kRateDecaySeconds / 4 && GetByteRate() >= kMinFastDiskRate;
}

std::size_t CommitPacer::GetBatchSize() const {
  return IsDiskFast() ? kFastDiskBatchSize : std::min(kBatchSize, GetMaxCommitSize());
}

std::size_t CommitPacer::GetMaxCommitSize() const {
  if (IsDiskFast()) return 2 * kFastDiskBatchSize;
  return static_cast<std::size_t>(
      std::clamp(GetByteRate() * kMaxCommitSeconds, kMinCommitSize, kMaxCommitSize));
}

std::size_t CommitPacer::GetEarlyWriteSize() const {
  const Duration interval = std::max(interval_, stalled_interval_);
  const auto size = static_cast<std::size_t>(interval * kMinEarlyWriteSize / 1ms);
  return std::clamp(size, kMinEarlyWriteSize, std::min(kMaxEarlyWriteSize, GetMaxCommitSize()));
}

bool CommitPacer::ShouldFillWithZeros() const {
  return zero_fill_.is_filling() && GetByteRate() >= kMinFillRate;
}

bool CommitPacer::ShouldOverlap() const { return GetByteRate() >= kMinOverlapRate; }

}  // namespace stripeflow
