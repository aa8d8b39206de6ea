#include "store/commit_pacer.h"

#include <algorithm>

#include "store/disk.h"

namespace stripeflow {
namespace {

// A commit stalls when it takes this many times the median, beyond what its size explains.
constexpr int kStallFactor = 2;
// Shorter delays are scheduling jitter, which pacing cannot remove.
constexpr Duration kMinStallTime = 5ms;
constexpr Duration kMinSampleTime = 80ms;
constexpr Duration kMaxSampleTime = 600ms;
// A sample with this much stall time has exceeded the quota.
constexpr int kStalledPercent = 4;
// The idle time of a sample adds at most this much to the time that its commits needed.
constexpr int kMaxIdlePercent = 50;
// How far the time for an operation exceeds the one that the disk sustained.
constexpr int kMarginPercent = 2;
constexpr Duration kMaxOperationTime = 10ms;
// Without further stalls, the time for an operation falls to 0 within this time, slowly at first.
constexpr Duration kDecayTime = 8s;

// Estimates of what the block layer sees: it splits large writes, and the flush after a first write
// also commits the file system's journal.
constexpr std::size_t kMaxOperationSize = 1280 * kKiB;
constexpr int kJournalOperationCount = 3;

// How far the operations may fall behind the quota and run ahead of it.
constexpr Duration kMaxCredit = 2ms;
constexpr Duration kMaxDebt = 60ms;
// A commit starts once the waiting times of its records add up to this many times the debt.
constexpr int kDebtFactor = 3;
constexpr Duration kMaxWaitTime = 25ms;
// After this long without an arrival, all writers are waiting.
constexpr Duration kMaxPause = 5ms;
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
  if (arrival_count_++ == 0) first_arrival_time_ = now;
  last_event_time_ = now;
  arrival_offset_sum_ += now - first_arrival_time_;
  has_wait_gathered_ |= now - first_arrival_time_ > kEventTime;
}

void CommitPacer::RecordWrite(std::size_t size) {
  write_operation_count_ += static_cast<std::int64_t>(DivideRoundingUp(size, kMaxOperationSize));
}

std::size_t CommitPacer::RecordFirstWrite(std::size_t max_fill_size) {
  has_first_write_ = true;
  if (GetByteRate() < kMinFillRate) return 0;
  const std::size_t fill_size = std::min(zero_fill_.TakeFillSize(), max_fill_size);
  write_operation_count_ += static_cast<std::int64_t>(fill_size / kMaxOperationSize);
  return fill_size;
}

void CommitPacer::StartCommit(TimePoint now) {
  balanced_time_ = std::max(balanced_time_, now - kMaxCredit);
  futile_count_ = std::exchange(has_wait_gathered_, false) ? 0 : futile_count_ + 1;
  arrival_count_ = 0;
  arrival_offset_sum_ = {};
}

void CommitPacer::FinishCommit(TimePoint now, std::uint64_t written_size, Duration busy_time) {
  const double seconds = ToSeconds(busy_time);
  const double decay = kRateDecaySeconds / (kRateDecaySeconds + seconds);
  const auto size = static_cast<double>(written_size);
  recent_size_ = recent_size_ * decay + size;
  recent_seconds_ = recent_seconds_ * decay + seconds;
  const std::int64_t operation_count = ChargeOperations(now);

  // Linux charges a file system's journal writes without delaying them, so it is the next data
  // write that stalls. The whole commit is therefore measured, not only its flush.
  const auto transfer_time = std::chrono::duration_cast<Duration>(1s * (size / GetByteRate()));
  const Duration stall_time = busy_time - transfer_time - kStallFactor * median_busy_time_;
  const bool is_stalled = stall_time >= kMinStallTime;
  if (is_stalled) sample_.stall_time += stall_time;
  sample_.busy_time += busy_time;
  if (now - sample_.start_time >= (is_stalled ? kMinSampleTime : kMaxSampleTime) ||
      (is_stalled && !sample_.follows_stall)) {
    FinishSample(now, is_stalled);
  }
  // A commit that stalled uses the quota of the next period.
  ++sample_.commit_count;
  sample_.operation_count += operation_count;
  sample_.size += written_size;
  // Steps of equal size in both directions converge on the median.
  const Duration step = median_busy_time_ / 8;
  median_busy_time_ += busy_time > median_busy_time_ ? step + Duration(1) : -step;
  last_event_time_ = now;
  // Records that arrived during the commit show that there are concurrent writers.
  has_wait_gathered_ |= arrival_count_ > 0;
}

std::int64_t CommitPacer::ChargeOperations(TimePoint now) {
  const double age = std::min(1.0 * (now - measurement_time_) / kDecayTime, 1.0);
  operation_time_ =
      std::chrono::duration_cast<Duration>(measured_operation_time_ * (1 - age * age));
  const std::int64_t count = std::exchange(write_operation_count_, 0) + 1 +
                             (std::exchange(has_first_write_, false) ? kJournalOperationCount : 0);
  balanced_time_ = std::min(balanced_time_ + count * operation_time_, now + kMaxDebt);
  return count;
}

void CommitPacer::FinishSample(TimePoint now, bool is_stalled) {
  const Sample sample = std::exchange(sample_, {.start_time = now, .follows_stall = is_stalled});
  const Duration elapsed = now - sample.start_time;
  if (sample.commit_count == 0 || elapsed < kMinSampleTime) return;
  const Duration stall_time = sample.follows_stall && is_stalled ? sample.stall_time : 0s;
  if (stall_time >= elapsed * kStalledPercent / 100) {
    const Duration needed_time =
        std::max(sample.busy_time, sample.operation_count * operation_time_ + sample.stall_time);
    const Duration quota_time = std::min(elapsed, needed_time * (100 + kMaxIdlePercent) / 100);
    const Duration sustained = std::max(quota_time / sample.operation_count, operation_time_);
    operation_time_ = std::min(sustained * (100 + kMarginPercent) / 100, kMaxOperationTime);
    measured_operation_time_ = operation_time_;
    measurement_time_ = now;
  }
  zero_fill_.Update(now, {.mean_size = sample.size / sample.commit_count,
                          .byte_rate = static_cast<double>(sample.size) / ToSeconds(elapsed),
                          .stall_fraction = ToSeconds(stall_time) / ToSeconds(elapsed),
                          .operation_time = elapsed / sample.operation_count,
                          .paced_operation_time = operation_time_,
                          .busy_operation_time = sample.busy_time / sample.operation_count});
}

// Each record's wait delays one writer, so a commit with many records starts earlier than one with
// few. The debt adjusts itself until the mean rate is that of the quota.
TimePoint CommitPacer::GetDueTime() const {
  const bool is_futile = futile_count_ >= kMaxFutileCount && futile_count_ % kRetryInterval != 0;
  if (is_futile || arrival_count_ == 0) return TimePoint::min();
  const Duration debt = balanced_time_ - first_arrival_time_;
  const Duration delay =
      (arrival_offset_sum_ + kDebtFactor * debt) / (arrival_count_ + kDebtFactor);
  return std::min(first_arrival_time_ + std::min(delay, kMaxWaitTime),
                  last_event_time_ + kMaxPause);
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
  if (!is_pacing() && !sample_.follows_stall) return kMinEarlyWriteSize;
  return std::min(kMaxEarlyWriteSize, GetMaxCommitSize());
}

bool CommitPacer::ShouldOverlap() const { return GetByteRate() >= kMinOverlapRate; }

}  // namespace stripeflow
