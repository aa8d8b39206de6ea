#pragma once

#include <cstdint>

#include "base/event_loop.h"

namespace stripeflow {

// Decides when a commit starts and how large it is, from the measured times of earlier commits.
// See journal/batch-policy.md.
//
// A disk with an IOPS quota is fast until the quota is spent and then stalls, so committing
// whatever has arrived spends the quota on small batches. Where commits stall, a commit therefore
// waits while records keep arriving. It does not wait on other disks, or when waiting has gathered
// nothing.
class CommitPacer {
 public:
  void RecordArrival(TimePoint now);
  void StartCommit();
  // Both values count from the previous commit. The disk is busy during a write or a flush.
  void FinishCommit(TimePoint now, std::uint64_t written_size, Duration busy_time);

  // When to commit the records that are waiting.
  TimePoint GetDueTime() const;
  // What the disk writes in the time that one commit may take.
  std::size_t GetMaxCommitSize() const;
  // A batch of this size is worth an operation of its own before its commit starts.
  std::size_t GetEarlyWriteSize() const;
  // Whether to write during a commit. On a slow disk, the flush would queue behind those writes.
  bool ShouldOverlap() const;

 private:
  double GetByteRate() const;

  // Sums that decay with busy time.
  double recent_size_ = 0;
  double recent_seconds_ = 0;
  Duration median_busy_time_ = 1ms;
  // The mean, over all commits, of the time far above the median.
  Duration mean_stall_time_{};

  // A wait starts with the first arrival, or with the end of the previous commit if that is later.
  TimePoint wait_start_time_ = TimePoint::max();
  TimePoint last_arrival_time_;
  bool has_wait_gathered_ = false;
  // Consecutive commits whose records all arrived at once.
  std::uint64_t futile_count_ = 0;
};

}  // namespace stripeflow
