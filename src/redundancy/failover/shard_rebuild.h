#pragma once

#include "protocol/rebuild_messages.h"
#include "redundancy/context.h"
#include "redundancy/reconciler/reconcile_range.h"
#include "redundancy/task_helpers.h"
#include "redundancy/weighted_semaphore.h"

namespace stripeflow {

// Makes the absent disk of an acting owner unnecessary, once the rebuild is due and fits. Passes
// over every file move the shard's data to delegates and replace the parity that the disk holds. It
// keeps no state: the next acting owner starts again, and its passes find less to do.
class ShardRebuild {
 public:
  // Does nothing for a server with a disk, or a shard that is rebuilt.
  explicit ShardRebuild(RedundancyContext& context);

 private:
  struct FileProgress {
    ListedFile file;
    TimePoint start_time;
    ReconcileProgress passes;
  };

  Task<Result<EmptyReply>> HandleStartRebuild(StartRebuildRequest request);
  Task<> Run();
  // ENOSPC unless the survivors have room for the data of the absent disks.
  Task<Status> CheckFreeSpace();
  // The missing data of all files, and the share of their parity that the absent disk holds.
  Task<std::uint64_t> MeasureRemainingSize();
  // The total size of this shard's live fragments of which no delegate has a copy.
  Task<std::uint64_t> MeasureMissingData(const ListedFile& file);
  // A file that has to wait continues in `retries_`.
  Task<> RebuildFile(const ListedFile& file, TimePoint start_time);
  Task<Status> ContinueFile(FileProgress& progress);
  // The read errors of other disks may end, so files with unreadable data get passes at growing
  // intervals.
  Task<> RetryUnreadableFiles();
  std::size_t GetWindowWeightLimit() const;
  // The estimated number of this shard's fragments in one window of `file`.
  Task<Result<std::size_t>> GetWindowWeight(const ListedFile& file);
  // The disk had one of the two copies of some size marks and damage marks.
  Task<Status> CopyMarks(const ListedFile& file);

  RedundancyContext& context_;
  bool is_requested_ = false;
  WeightedSemaphore window_permits_;                // In fragments of this shard.
  std::optional<TimePoint> next_measurement_time_;  // Unset before the first one.
  std::vector<ListedFile> unreadable_files_;
  RetryQueue retries_;
  TaskScope tasks_;
};

}  // namespace stripeflow
