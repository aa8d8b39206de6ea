#pragma once

#include "redundancy/catch_up.h"
#include "redundancy/fragment_recovery.h"

namespace stripeflow {

// Completes a PendingRepair after the catch-up: restores this home's missing data, then has the
// coordinators replace the parity that the disk may have held. It keeps no state of its own, since
// the order and the kMissing entries survive a crash.
class Rebuild {
 public:
  // Does nothing without a PendingRepair.
  Rebuild(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery);

  bool is_done() const { return is_done_; }

 private:
  using FileStep = Task<> (Rebuild::*)(AffectedFile);

  Task<> Run();
  // Runs `step` for each file that may have lost records, and returns the number of files.
  Task<std::uint64_t> ForEachAffectedFile(FileStep step, std::size_t concurrency);
  Task<> RestoreFile(AffectedFile file);
  // Advances `range.start`.
  Task<Status> RestoreRange(FileId file, WindowRange& range);
  Task<> ProtectFile(AffectedFile file);
  // A read error may be transient, so data counts as lost only after several passes.
  Task<> RetryUnreadableFiles();

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  const TimePoint start_time_;
  TimePoint min_pass_time_ = start_time_;  // Earlier passes do not count.
  bool is_done_;
  std::vector<AffectedFile> recent_files_;
  std::vector<AffectedFile> unreadable_files_;
  Semaphore restore_permits_;
  TaskScope tasks_;
};

}  // namespace stripeflow
