#pragma once

#include "redundancy/catch_up/catch_up.h"
#include "redundancy/reconciler/reconcile_range.h"
#include "redundancy/repair/fragment_repair_queue.h"
#include "redundancy/repair/repair_rounds.h"
#include "redundancy/scrub/scrubber.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {

// Completes a PendingRepair after the catch-up: repairs this home's missing data, then has the
// coordinators replace the parity that the disk may have held. It keeps no state of its own, since
// the order and the kMissing entries survive a crash.
class DiskRepair {
 public:
  // Does nothing without a PendingRepair.
  DiskRepair(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
             Scrubber& scrubber);

 private:
  using FileStep = Task<> (DiskRepair::*)(AffectedFile);

  struct FileProgress {
    AffectedFile file;
    std::size_t range_index = 0;
    bool has_started_range = false;
    ReconcileProgress passes;
  };

  Task<> Run();
  Task<Status> FinishRepair();
  // Runs `step` for each file that may have lost records, and returns the number of files.
  // A stale disk takes them in the rounds of ListRepairRounds, and drains `repair_queue_` after
  // each.
  Task<std::uint64_t> ForEachAffectedFile(FileStep step, std::size_t concurrency);
  // Whether a rebuild, finished or not, may have narrowed groups during the absence.
  bool WidensGroups() const;
  Task<> QueueFile(AffectedFile file);
  Task<> ScrubFile(AffectedFile file);
  // Removes the files that need no pass from `recent_files_`, and returns their number.
  Task<std::size_t> SkipProtectedFiles();
  // In case a holder loses their new parity in an undetected rollback.
  Task<Status> MarkAsRecent(std::set<FileId> files);
  // A file that has to wait continues in `retries_`.
  Task<> ProtectFile(AffectedFile file);
  Task<Status> ContinueFile(FileProgress& progress);
  Task<Status> ProtectRange(AffectedFile& file, ReconcileProgress& progress);
  // A read error may be transient, so data counts as lost only after several passes.
  Task<> RetryUnreadableFiles();

  RedundancyContext& context_;
  CatchUp& catch_up_;
  Scrubber& scrubber_;
  // The records that a stale disk has lost may include repairs of the data that it has kept.
  const bool needs_scrub_ =
      context_.HasStaleDisk() && context_.store.GetStatistics().used_bytes != 0;
  const TimePoint start_time_;
  TimePoint min_pass_time_ = start_time_;        // Earlier passes do not count.
  TimePoint retry_deadline_ = TimePoint::max();  // The first retry after it is the last.
  std::vector<AffectedFile> recent_files_;
  std::vector<AffectedFile> unreadable_files_;
  FragmentRepairQueue repair_queue_;
  RetryQueue retries_;
  TaskScope tasks_;
};

}  // namespace stripeflow
