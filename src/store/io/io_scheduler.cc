#include "store/io/io_scheduler.h"

#include <algorithm>

namespace stripeflow {
namespace {

// What the block layer sees: it splits large requests, and the flush after a first write also
// commits the file system's journal.
constexpr std::size_t kMaxOperationSize = 1280 * kKiB;
constexpr std::uint32_t kJournalOperationCount = 3;

// The reads' bucket fills at this fraction of the operation rate, so a higher load empties it. A
// disk that seeks spends half of its time on the operations of reads of the balanced size.
constexpr double kReadRefillFraction = 0.45;
constexpr Duration kReadBucketTime = 50ms;
constexpr double kMaxBalancedSize = 512 * kKiB;
// A read may add this fraction of the deficit, so the mean size follows several reads.
constexpr std::int64_t kDeficitDivisor = 4;
constexpr std::size_t kReadingSize = 4 * kMiB;
constexpr std::size_t kFastDiskReadingSize = 16 * kMiB;

// A stall of one server stops every striped writer, so commits stay just below the limit.
constexpr double kWriteRefillFraction = 0.96;
constexpr Duration kWriteBucketTime = 2ms;
constexpr Duration kMaxWriteOverdraftTime = 60ms;
// Above this rate of operations, commits wait only after the disk has stalled.
constexpr double kMaxLowOperationRate = 2000;
// A commit starts once its records have together waited this many times as long as the bucket asks.
constexpr int kWaitFactor = 3;
// After this long without an arrival, all writers are waiting.
constexpr Duration kMaxArrivalGap = 5ms;
constexpr Duration kScarcityTime = 500ms;
constexpr std::uint64_t kCommitMeanCount = 12;
// Zeros double the bytes of a commit and save 3 of its 5 operations.
constexpr double kMaxZeroFillOperationCount = 2.5;
constexpr double kMaxZeroFillBalancedSize = 256 * kKiB;
constexpr double kMaxZeroFillLoad = 0.6;
// Below this rate, location records and size marks would wait for seconds behind the zeros.
constexpr double kMinZeroFillRate = 1 * kMiB;
// The least that ext4 writes to convert an extent. For smaller commits, zeros also save bytes.
constexpr std::int64_t kJournalCommitSize = kJournalOperationCount * kBlockSize;
constexpr std::int64_t kSmallZeroFillSize = 128 * kKiB;

// Each commit costs bytes that the store cannot see, up to 55 KiB with nested journals. So while a
// disk stalls for more than this part of the time, small commits move further apart.
// The part is above what a busy hypervisor usually withholds. See journal/small-commits.md.
constexpr double kMaxStallFraction = 0.15;
// What a sample adds to their interval, for a difference of 1 between the two fractions.
constexpr double kIntervalGainSeconds = 0.015;
constexpr Duration kMaxCommitInterval = 8ms;
constexpr std::uint64_t kMaxSmallCommitSize = 1 * kMiB;
// The wait after a commit's last record gains nothing, and this part of it shortens the interval.
constexpr int kUnusedWaitDivisor = 100;

// In bytes for each second.
constexpr double kMinFastDiskRate = 1 * kGiB;
constexpr double kMinOverlapRate = 250 * kMiB;
constexpr double kRateDecaySeconds = 0.2;
// Bounds how long a size mark waits behind data on a slow disk.
constexpr double kMaxCommitSeconds = 0.1;
constexpr double kMinCommitSize = 512 * kKiB;
constexpr double kMaxCommitSize = 8 * kMiB;
constexpr std::size_t kBatchSize = 2 * kMaxOperationSize;
constexpr std::size_t kFastDiskBatchSize = 8 * kMiB;
constexpr std::size_t kMinEarlyWriteSize = 256 * kKiB;
constexpr std::size_t kMaxEarlyWriteSize = 2 * kMiB;

Duration ToDuration(double seconds) { return std::chrono::duration_cast<Duration>(1s * seconds); }

std::uint32_t CountOperations(std::uint64_t size) {
  return static_cast<std::uint32_t>(DivideRoundingUp(size, kMaxOperationSize));
}

}  // namespace

void CommitBacklog::AddRecord(TimePoint now, std::uint64_t record_size) {
  size += record_size;
  if (record_count++ == 0) first_arrival_time = now;
  arrival_offset_sum += now - first_arrival_time;
  last_event_time = now;
}

DiskCost IoScheduler::BeginRead(std::uint64_t size) {
  const TimePoint now = clock_.Now();
  const DiskCost cost{size, CountOperations(size), /*ends_transfer=*/true};
  const double rate = kReadRefillFraction * model_.GetOperationRate(Direction::kRead);
  read_refill_time_ =
      std::min(std::max(read_refill_time_, now) + ToDuration(cost.operation_count / rate),
               now + 4 * kReadBucketTime);
  const auto balanced_size = static_cast<std::int64_t>(
      std::min(model_.GetBalancedSize(Direction::kRead), kMaxBalancedSize));
  constexpr auto kMaxDeficitSize = static_cast<std::int64_t>(kDeficitDivisor * kMaxBalancedSize);
  read_deficit_size_ =
      std::clamp(read_deficit_size_ + balanced_size - static_cast<std::int64_t>(size),
                 -kMaxDeficitSize / 2, kMaxDeficitSize);
  reads_.Begin(now);
  return cost;
}

DiskCost IoScheduler::BeginWrite(std::uint64_t size) {
  return ChargeWrite({size, CountOperations(size)});
}

DiskCost IoScheduler::BeginFlush(std::uint64_t write_size) {
  const std::uint32_t count = std::exchange(has_first_write_, false) ? kJournalOperationCount : 0;
  return ChargeWrite({write_size, CountOperations(write_size) + 1 + count, /*ends_transfer=*/true});
}

DiskCost IoScheduler::ChargeWrite(DiskCost cost) {
  const TimePoint now = clock_.Now();
  writes_.Begin(now);
  const double rate = kWriteRefillFraction * model_.GetOperationRate(Direction::kWrite);
  if (rate > kMaxLowOperationRate && !is_write_throttled_) return cost;
  write_refill_time_ = std::min(std::max(write_refill_time_, now - kWriteBucketTime) +
                                    ToDuration(cost.operation_count / rate),
                                now + kMaxWriteOverdraftTime);
  return cost;
}

void IoScheduler::FinishRequest(Direction direction, const DiskCost& cost) {
  const TimePoint now = clock_.Now();
  const bool is_write = direction == Direction::kWrite;
  const std::optional<LoadSample> sample = (is_write ? writes_ : reads_).End(now, cost);
  if (!sample) return;
  model_.RecordSample(now, direction, *sample, is_write && AreWriteOperationsScarce());
  if (!is_write) return;
  is_write_throttled_ = sample->is_throttled;
  const Duration step =
      ToDuration(kIntervalGainSeconds * (sample->stall_fraction - kMaxStallFraction));
  min_commit_interval_ = std::clamp<Duration>(min_commit_interval_ + step, 0s, kMaxCommitInterval);
}

void IoScheduler::RecordProbe(double operation_rate) {
  model_.RecordProbe(clock_.Now(), operation_rate);
  // The requests have waited for the probe.
  reads_.DiscardSample();
  writes_.DiscardSample();
}

bool IoScheduler::AreReadOperationsScarce() const {
  return read_refill_time_ > clock_.Now() + kReadBucketTime;
}

std::uint32_t IoScheduler::GetSpareReadSize() const {
  if (!AreReadOperationsScarce() || read_deficit_size_ < 0) return 0;
  return static_cast<std::uint32_t>(read_deficit_size_ / kDeficitDivisor);
}

std::size_t IoScheduler::GetMaxReadingSize() const {
  const bool is_fast = model_.GetByteRate(Direction::kRead) >= kMinFastDiskRate;
  return is_fast ? kFastDiskReadingSize : kReadingSize;
}

TimePoint IoScheduler::GetCommitTime(const CommitBacklog& backlog) {
  if (backlog.record_count == 0) return TimePoint::min();
  TimePoint time = GetRefillTime(backlog);
  if (min_commit_interval_ > 0s && backlog.size < kMaxSmallCommitSize)
    time = std::max(time, commit_start_time_ + min_commit_interval_);
  return std::min(time, backlog.last_event_time + kMaxArrivalGap);
}

void IoScheduler::RecordCommitStart(const CommitBacklog& backlog) {
  const TimePoint now = clock_.Now();
  if (now - std::exchange(commit_start_time_, now) >= kScarcityTime) min_commit_interval_ = {};
  if (backlog.record_count == 0) return;
  min_commit_interval_ -=
      std::min(min_commit_interval_, (now - backlog.last_event_time) / kUnusedWaitDivisor);
}

// Each record's wait delays one writer, so a commit with many records starts earlier than one with
// few. The overdraft adjusts itself until the mean rate is that of the bucket.
TimePoint IoScheduler::GetRefillTime(const CommitBacklog& backlog) {
  const TimePoint now = clock_.Now();
  if (write_refill_time_ <= now) return TimePoint::min();
  commit_delay_time_ = now;
  const Duration bucket_delay = write_refill_time_ - backlog.first_arrival_time;
  const Duration delay = (backlog.arrival_offset_sum + kWaitFactor * bucket_delay) /
                         (backlog.record_count + kWaitFactor);
  return backlog.first_arrival_time + delay;
}

bool IoScheduler::AreWriteOperationsScarce() const {
  return clock_.Now() < commit_delay_time_ + kScarcityTime;
}

std::size_t IoScheduler::RecordFirstWrite(std::size_t max_fill_size) {
  has_first_write_ = true;
  const double seconds = mean_commit_interval_seconds_;
  const bool are_operations_the_limit =
      delayed_commit_count_ >= kCommitMeanCount &&
      seconds * model_.GetOperationRate(Direction::kWrite) < 2 * (2 + kJournalOperationCount);
  const double balanced_size =
      std::min(model_.GetBalancedSize(Direction::kWrite), kMaxZeroFillBalancedSize);
  const bool is_bandwidth_spare =
      mean_commit_size_ < kMaxZeroFillOperationCount * balanced_size &&
      GetBusyWriteRate() >= kMinZeroFillRate &&
      mean_commit_size_ < kMaxZeroFillLoad * seconds * model_.GetByteRate(Direction::kWrite);
  if (are_operations_the_limit && is_bandwidth_spare)
    return std::min(kMaxZeroFillSize, max_fill_size);
  const bool saves_bytes = has_unwritten_extents_ && zero_fill_saving_ >= kSmallZeroFillSize / 2;
  return saves_bytes ? std::min<std::size_t>(kSmallZeroFillSize, max_fill_size) : 0;
}

void IoScheduler::RecordCommit(std::uint64_t size) {
  const TimePoint now = clock_.Now();
  const double interval_seconds =
      ToSeconds(std::min(now - std::exchange(commit_time_, now), kScarcityTime));
  delayed_commit_count_ = AreWriteOperationsScarce() ? delayed_commit_count_ + 1 : 0;
  const double weight = 1.0 / std::clamp<std::uint64_t>(delayed_commit_count_, 1, kCommitMeanCount);
  mean_commit_size_ += weight * (static_cast<double>(size) - mean_commit_size_);
  mean_commit_interval_seconds_ += weight * (interval_seconds - mean_commit_interval_seconds_);
  zero_fill_saving_ = std::clamp<std::int64_t>(
      zero_fill_saving_ + kJournalCommitSize - static_cast<std::int64_t>(size), 0,
      kSmallZeroFillSize);

  const Duration busy_time = writes_.busy_timer().GetTotal(now);
  const double seconds = ToSeconds(busy_time - std::exchange(measured_busy_time_, busy_time));
  const double decay = kRateDecaySeconds / (kRateDecaySeconds + seconds);
  recent_commit_size_ = recent_commit_size_ * decay + static_cast<double>(size);
  recent_busy_seconds_ = recent_busy_seconds_ * decay + seconds;
}

// It follows a disk that slows down within one commit, which the model's samples do not.
double IoScheduler::GetBusyWriteRate() const {
  const bool is_known = recent_commit_size_ > 0 && recent_busy_seconds_ > 0;
  return is_known ? recent_commit_size_ / recent_busy_seconds_ : kMinOverlapRate;
}

bool IoScheduler::IsWritingFast() const {
  // A disk with a quota seems fast until its first stall.
  return recent_busy_seconds_ >= kRateDecaySeconds / 4 && GetBusyWriteRate() >= kMinFastDiskRate;
}

std::size_t IoScheduler::GetBatchSize() const {
  return IsWritingFast() ? kFastDiskBatchSize : std::min(kBatchSize, GetMaxCommitSize());
}

std::size_t IoScheduler::GetMaxCommitSize() const {
  if (IsWritingFast()) return 2 * kFastDiskBatchSize;
  return static_cast<std::size_t>(
      std::clamp(GetBusyWriteRate() * kMaxCommitSeconds, kMinCommitSize, kMaxCommitSize));
}

std::size_t IoScheduler::GetEarlyWriteSize() const {
  if (!AreWriteOperationsScarce() && !is_write_throttled_) return kMinEarlyWriteSize;
  return std::min(kMaxEarlyWriteSize, GetMaxCommitSize());
}

bool IoScheduler::ShouldOverlapCommits() const { return GetBusyWriteRate() >= kMinOverlapRate; }

}  // namespace stripeflow
