#pragma once

#include "store/io/disk_model.h"

namespace stripeflow {

// The records that wait for the next commit.
struct CommitBacklog {
  void AddRecord(TimePoint now, std::uint64_t record_size);

  std::int64_t record_count = 0;
  std::uint64_t size = 0;
  TimePoint first_arrival_time;
  // The sum of the arrival times, relative to the first.
  Duration arrival_offset_sum{};
  // The latest arrival, or the end of the previous commit if that was later.
  TimePoint last_event_time;
};

// Decides how one disk's operations and bandwidth are spent: when a commit starts, how large
// writes and reads are, and whether the log's layout is worth improving. Every request is charged
// to a token bucket that the DiskModel fills. Where operations run out before the bandwidth, the
// scheduler trades bytes for them. See journal/io-scheduler.md.
class IoScheduler {
 public:
  static constexpr std::size_t kMaxZeroFillSize = 4 * kMiB;

  // See Disk::HasUnwrittenExtents.
  IoScheduler(const Clock& clock, const DiskLimits& limits, bool has_unwritten_extents = false)
      : clock_(clock), has_unwritten_extents_(has_unwritten_extents), model_(limits) {}

  DiskModel& model() { return model_; }
  const DiskModel& model() const { return model_; }
  const LoadMonitor& GetMonitor(Direction direction) const {
    return direction == Direction::kRead ? reads_ : writes_;
  }
  bool IsIdle() const { return reads_.busy_timer().count() + writes_.busy_timer().count() == 0; }

  // Each returns the cost to pass to FinishRequest.
  DiskCost BeginRead(std::uint64_t size);
  DiskCost BeginWrite(std::uint64_t size);
  // `write_size` is that of a write which completes together with the flush.
  DiskCost BeginFlush(std::uint64_t write_size = 0);
  void FinishRequest(Direction direction, const DiskCost& cost);
  void RecordProbe(double operation_rate);

  bool NeedsLargeReads() const { return model_.needs_large_reads(); }
  // Whether the recent reads have used up the operations.
  bool AreReadOperationsScarce() const;
  // How many bytes that nobody has asked for the next read may add, with bandwidth that is spare.
  std::uint32_t GetSpareReadSize() const;
  // The limit of the reads in progress, in bytes.
  std::size_t GetMaxReadingSize() const;

  // When to commit `backlog`. TimePoint::min() unless operations are scarce or the disk stalls.
  TimePoint GetCommitTime(const CommitBacklog& backlog);
  void RecordCommitStart(const CommitBacklog& backlog);
  // Whether commits have recently waited for operations.
  bool AreWriteOperationsScarce() const;
  // The next write extends the part of the disk that was ever written. Returns the size of the
  // zeros to add to it: later commits overwrite them, and so spare the file system's journal.
  std::size_t RecordFirstWrite(std::size_t max_fill_size);
  // `size` is that of the batches written since the previous commit, without zeros.
  void RecordCommit(std::uint64_t size);
  // On a fast disk, the CPU time of each write and flush matters more than its duration.
  bool IsWritingFast() const;
  // A batch ends when it reaches this size.
  std::size_t GetBatchSize() const;
  // What the disk writes in the time that one commit may take.
  std::size_t GetMaxCommitSize() const;
  // A batch of this size is worth an operation of its own before its commit starts.
  std::size_t GetEarlyWriteSize() const;
  // Whether to write during a commit. On a slow disk, the flush would queue behind those writes.
  bool ShouldOverlapCommits() const;

 private:
  DiskCost ChargeWrite(DiskCost cost);
  TimePoint GetRefillTime(const CommitBacklog& backlog);
  double GetBusyWriteRate() const;

  const Clock& clock_;
  const bool has_unwritten_extents_;
  DiskModel model_;
  LoadMonitor reads_;
  LoadMonitor writes_;

  // When each token bucket will have covered the operations so far.
  TimePoint read_refill_time_;
  TimePoint write_refill_time_;
  // By how much the recent reads were shorter than the balanced size, in total.
  std::int64_t read_deficit_size_ = 0;

  bool has_first_write_ = false;
  bool is_write_throttled_ = false;
  TimePoint commit_delay_time_ = TimePoint::min();
  TimePoint commit_time_;
  TimePoint commit_start_time_;
  // The time from the start of one small commit to that of the next.
  Duration min_commit_interval_{};
  // The consecutive commits while operations were scarce, and moving means of them.
  std::uint64_t delayed_commit_count_ = 0;
  double mean_commit_size_ = 0;
  double mean_commit_interval_seconds_ = 0;
  // What zeros would have saved the recent commits, in bytes.
  std::int64_t zero_fill_saving_ = 0;
  // Sums of the commits that decay with busy time.
  double recent_commit_size_ = 0;
  double recent_busy_seconds_ = 0;
  Duration measured_busy_time_{};
};

}  // namespace stripeflow
