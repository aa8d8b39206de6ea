#pragma once

#include <cstdint>

#include "base/event_loop.h"
#include "store/zero_fill_policy.h"

namespace stripeflow {

// Decides when a commit starts and how large it is, from the measured times of earlier commits.
// See journal/batch-policy.md.
//
// A disk with a quota is fast until the quota is spent and then stalls, and a striped writer waits
// for its slowest server. Where commits stall repeatedly, they are therefore spaced evenly, just
// below the rate that the disk sustained. They do not wait on other disks, when arrivals have
// paused, or when waiting has gathered nothing.
class CommitPacer {
 public:
  void RecordArrival(TimePoint now);
  // A write extends the part of the disk that was ever written.
  void RecordFirstWrite() { sample_.has_first_write = true; }
  void StartCommit(TimePoint now);
  // Both values count from the previous commit. The disk is busy during a write or a flush.
  void FinishCommit(TimePoint now, std::uint64_t written_size, Duration busy_time);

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
  // Whether a first write should add zeros for the next commits to overwrite.
  bool ShouldFillWithZeros() const;

 private:
  // Consecutive commits. A sample ends with a stall if it can, so it spans whole periods of a
  // quota.
  struct Sample {
    TimePoint start_time;
    std::int64_t commit_count = 0;
    std::uint64_t size = 0;
    Duration busy_time{};
    Duration stall_time{};
    bool has_first_write = false;
  };

  double GetByteRate() const;
  void FinishSample(TimePoint now);
  void AdaptInterval(const Sample& sample, Duration elapsed);

  // Sums that decay with busy time.
  double recent_size_ = 0;
  double recent_seconds_ = 0;
  Duration median_busy_time_ = 1ms;

  Sample sample_;
  // The time for each commit in the previous sample; 0 unless that sample stalled.
  Duration stalled_interval_{};
  // Consecutive samples without a stall.
  std::int64_t smooth_sample_count_ = 0;
  // Between the starts of two commits.
  Duration interval_{};
  TimePoint next_commit_time_;
  ZeroFillPolicy zero_fill_;

  // A wait starts with the first arrival, or with the end of the previous commit if that is later.
  TimePoint wait_start_time_ = TimePoint::max();
  TimePoint last_arrival_time_;
  bool has_wait_gathered_ = false;
  // Consecutive commits whose records all arrived at once.
  std::uint64_t futile_count_ = 0;
};

}  // namespace stripeflow
