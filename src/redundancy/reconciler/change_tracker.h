#pragma once

#include "redundancy/reclamation/delegated_copies.h"
#include "redundancy/reclamation/obsolete_exchange.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/reconciler/job_queue.h"
#include "redundancy/reconciler/merge_queue.h"
#include "redundancy/repair/fragment_recovery.h"

namespace stripeflow {

// Turns the changes that clients make into jobs, and runs them: truncates and the overlaps that
// ObsoleteExchange does not free go to the file's coordinator, handed-off data is pulled home, and
// a delegate's copies are released. A checkpoint without overwrites costs one local index scan. The
// jobs exist only in memory, so a slow sweep of all files follows every start.
class ChangeTracker {
 public:
  ChangeTracker(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
                DelegatedCopies& copies, const RegroupedFragments& regrouped);

  void NoteFragment(FileId file, const FragmentKey& key);
  void AddExamination(const FileFragmentKey& fragment, TimePoint change_time);
  void NoteResentGroup(FileId file, const FragmentKey& member);
  // Whether `group` was resent, and the pass for that is still to come.
  bool IsRecentlyResent(FileId file, const ParityGroup& group) const;
  void NoteTruncate(FileId file);
  // Reconciles all of `file`, even without overlaps, in passes that begin after `change_time`.
  void RequestReconciliation(FileId file, TimePoint change_time);
  // See RedundancyManager::CheckSpace.
  Status CheckSpace(Duration age, Duration timeout) const;
  // The ranges that unfinished jobs may free bytes in, or nullopt until a sweep has found them all.
  std::optional<std::vector<std::pair<FileId, WindowRange>>> ListPendingRanges() const;
  // Runs the jobs that may free bytes, also for the changes that have none yet.
  Task<> RunAllJobs();
  const ObsoleteExchange& exchange() const { return exchange_; }
  JobQueue& queue() { return queue_; }

 private:
  using JobResult = JobQueue::JobResult;

  WindowRange GetRange(std::uint64_t region) const;
  void AddJob(const JobKey& key, const Job& job, Duration delay);
  Task<JobResult> RunJob(JobKey key, Job& job);
  Task<JobResult> Examine(JobKey key, Job& job);
  void AddReclamationJobs(FileId file, const Job& examination, const LocalWindow& window);
  // Returns whether every fragment of `window` is now at home, dead, or missing for good.
  Task<Result<bool>> PullFragments(FileId file, const std::vector<WindowFragment>& window);
  Task<JobResult> Purge(JobKey key, Job& job);
  Task<Status> PurgeTruncates(JobKey key, Job& job);
  Task<JobResult> Reconcile(JobKey key, Job& job);
  Task<JobResult> Release(JobKey key, const Job& job);
  Task<> SweepFiles();
  // These add the jobs for one page of files from `start`, and return the start of the next.
  Task<Result<std::optional<FileId>>> SweepStoredFiles(FileId start);
  // An acting owner stores no files, so the metadata service lists them.
  Task<Result<std::optional<FileId>>> SweepListedFiles(FileId start);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  DelegatedCopies& copies_;
  // Set when a job is dropped because the queue is full.
  bool needs_sweep_ = true;
  std::optional<FileId> sweep_cursor_;  // Set during a sweep.
  MergeQueue merges_;
  JobQueue queue_;
  ObsoleteExchange exchange_;
  TaskScope tasks_;
};

}  // namespace stripeflow
