#pragma once

#include <cstdint>

#include "base/event_loop.h"
#include "store/zero_fill_policy.h"

namespace stripeflow {

// Decides when a commit starts and how large it is, from the measured times of earlier commits.
// See journal/batch-policy.md.
//
// A disk with a quota is fast until the quota is spent and then stalls, and one server's stall soon
// stops every striped writer. Where commits stall repeatedly, their operations are therefore
// limited to just below the rate that the disk sustained. Commits do not wait on other disks, or
// when waiting has gathered nothing.
class CommitPacer {
 public:
  void RecordArrival(TimePoint now);
  void RecordWrite(std::size_t size);
  // The write extends the part of the disk that was ever written. Returns the size of the zeros to
  // add to it, for the next commits to overwrite.
  std::size_t RecordFirstWrite(std::size_t max_fill_size);
  void StartCommit(TimePoint now);
  // Both values count from the previous commit. The size excludes zeros. The disk is busy during a
  // write or a flush.
  void FinishCommit(TimePoint now, std::uint64_t written_size, Duration busy_time);

  bool is_pacing() const { return operation_time_ > 0s; }
  // When to commit the records that are waiting.
  TimePoint GetDueTime() const;
  // On a fast disk, the CPU time of each write and flush matters more than its duration.
  bool IsDiskFast() const;
  // A batch ends when it reaches this size.
  std::size_t GetBatchSize() const;
  // What the disk writes in the time that one commit may take.
  std::size_t GetMaxCommitSize() const;
  // A batch of this size is worth an operation of its own before its commit starts.
  std::size_t GetEarlyWriteSize() const;
  // Whether to write during a commit. On a slow disk, the flush would queue behind those writes.
  bool ShouldOverlap() const;

 private:
  // Consecutive commits. A sample from one stall to the next spans whole periods of a quota.
  struct Sample {
    TimePoint start_time;
    bool follows_stall = false;
    std::int64_t commit_count = 0;
    std::int64_t operation_count = 0;
    std::uint64_t size = 0;
    Duration busy_time{};
    Duration stall_time{};
  };

  double GetByteRate() const;
  // Returns the operations of the commit that has finished.
  std::int64_t ChargeOperations(TimePoint now);
  void FinishSample(TimePoint now, bool is_stalled);

  // Sums that decay with busy time.
  double recent_size_ = 0;
  double recent_seconds_ = 0;
  Duration median_busy_time_ = 1ms;

  // Since the previous commit finished.
  std::int64_t write_operation_count_ = 0;
  bool has_first_write_ = false;
  Sample sample_;

  // The time that the quota allots to one operation: as measured, and reduced since then to probe
  // for a higher quota. 0 if commits are not paced.
  Duration measured_operation_time_{};
  TimePoint measurement_time_;
  Duration operation_time_{};
  // When the quota will have covered all operations so far.
  TimePoint balanced_time_;
  ZeroFillPolicy zero_fill_;

  // The records that have arrived since the previous commit started.
  std::int64_t arrival_count_ = 0;
  TimePoint first_arrival_time_;
  Duration arrival_offset_sum_{};  // Relative to the first.
  TimePoint last_event_time_;      // An arrival, or the end of a commit.
  bool has_wait_gathered_ = false;
  // Consecutive commits whose records all arrived at once.
  std::uint64_t futile_count_ = 0;
};

}  // namespace stripeflow
