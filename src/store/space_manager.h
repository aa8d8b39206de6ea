#pragma once

#include "store/index_committer.h"
#include "store/segment_cleaner.h"
#include "store/superblock_writer.h"

namespace stripeflow {

// Keeps segments free for the writer. In order of preference it releases dead segments after a
// checkpoint (a flush of the index), allocates new ones, and cleans.
class SpaceManager {
 public:
  struct Parts {
    EventLoop& loop;
    Executor& executor;
    Index& index;
    LogDevice& device;
    SegmentTable& segments;
    SuperblockWriter& superblock;
    LogWriter& writer;
    IndexCommitter& committer;
    SegmentCleaner& cleaner;
    IndexCommitter::Listener& listener;
  };

  SpaceManager(Parts parts, const LogGeometry& geometry, const StoreOptions& options);

  // Starts whatever is due. Call after every change of the segments or of the writer's demand.
  void Update();
  // Starts no more work.
  void Stop() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }
  Task<Status> WriteCheckpoint();

 private:
  std::size_t GetFreeTarget() const;
  void CheckpointIfDue();
  void GrowIfDue();
  void CleanIfDue();
  void FailIfStalled();
  Task<Status> Grow(std::uint32_t count);
  Task<Status> Clean(SegmentUsage victim);
  void StartJob(bool& is_running, Task<Status> job);

  const Parts parts_;
  const LogGeometry geometry_;
  const StoreOptions options_;
  TimePoint checkpoint_time_;
  std::uint64_t checkpoint_applied_size_ = 0;
  // Segments that this process has allocated. Those of earlier runs may be sparse in a copy.
  std::uint32_t confirmed_count_ = 0;
  bool is_checkpointing_ = false;
  bool is_growing_ = false;
  bool is_cleaning_ = false;
  bool is_stopped_ = false;
  Timer checkpoint_timer_;
  Timer growth_timer_;
  TaskScope jobs_;
};

}  // namespace stripeflow
