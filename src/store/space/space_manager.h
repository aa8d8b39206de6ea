#pragma once

#include "store/index/index_committer.h"
#include "store/log/superblock_writer.h"
#include "store/space/segment_cleaner.h"

namespace stripeflow {

// Keeps segments free for the writer. In order of preference it releases dead segments after a
// checkpoint (a flush of the index), allocates new ones, and cleans. Freeing a segment needs space
// for the index, so it also shortens the log if their file system has too little.
class SpaceManager {
 public:
  struct Parts {
    EventLoop& loop;
    Executor& executor;
    Index& index;
    const Disk& disk;
    LogDevice& device;
    SegmentTable& segments;
    SuperblockWriter& superblock;
    LogWriter& writer;
    IndexCommitter& committer;
    SegmentCleaner& cleaner;
    IndexCommitter::Listener& listener;
  };

  SpaceManager(Parts parts, const LogGeometry& geometry, const StoreOptions& options);

  // Takes over the segments that the log already has. Call it before Update.
  Task<Status> Start();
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
  void ShrinkIfDue();
  void CleanIfDue();
  std::optional<SegmentUsage> ChooseEmptiestVictim() const;
  void FailIfStalled();
  Task<> UpdateCountLimit();
  Task<> MonitorIndexSpace();
  // Returns false if the file system is full.
  Task<Result<bool>> AllocateUpTo(std::uint32_t total_count);
  Task<Status> Grow(std::uint32_t count);
  Task<Status> Clean(SegmentUsage victim);
  void StartJob(bool& is_running, Task<Status> job);

  const Parts parts_;
  const LogGeometry geometry_;
  const StoreOptions options_;
  TimePoint checkpoint_time_;
  std::uint64_t checkpoint_applied_size_ = 0;
  // The segments that have space in the file system. Those of earlier runs may be sparse in a copy.
  std::uint32_t confirmed_count_ = 0;
  // The latest result of Index::GetCompactionSize.
  std::uint64_t compaction_size_ = 0;
  bool is_checkpointing_ = false;
  bool is_resizing_ = false;
  bool is_cleaning_ = false;
  bool is_compacting_ = false;
  bool is_stopped_ = false;
  Timer checkpoint_timer_;
  Timer growth_timer_;
  // Runs while no quarantined segment may be cleaned.
  Timer quarantine_timer_;
  std::uint32_t last_failed_segment_ = 0;
  TaskScope jobs_;
};

}  // namespace stripeflow
