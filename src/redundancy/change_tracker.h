#pragma once

#include <map>
#include <set>

#include "redundancy/delegated_copies.h"
#include "redundancy/fragment_recovery.h"

namespace stripeflow {

// Remembers which ranges clients have changed, and examines each once it is quiet: overlaps go to
// the file's coordinator, handed-off data is pulled home, and a delegate's copies are released. A
// checkpoint without overwrites costs one local index scan. The jobs exist only in memory, so a
// slow sweep of all files follows every start.
class ChangeTracker {
 public:
  ChangeTracker(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
                DelegatedCopies& copies);

  void NoteFragment(FileId file, const FragmentKey& key);
  void NoteResentGroup(FileId file, const FragmentKey& member);
  void NoteTruncate(FileId file);
  // Reconciles all of `file`, even without overlaps.
  void RequestReconciliation(FileId file);
  // See RedundancyManager::CheckSpace.
  Status CheckSpace(Duration age, Duration timeout) const;
  // The ranges that unfinished jobs may free bytes in, or nullopt until a sweep has found them all.
  std::optional<std::vector<std::pair<FileId, WindowRange>>> ListPendingRanges() const;
  // Does the work of those jobs once. They stay scheduled, and retry whatever fails here.
  Task<> ReclaimNow();

 private:
  enum class JobKind : std::uint8_t { kExamine, kReconcile, kDeduplicate, kRelease };

  static constexpr std::uint64_t kAllBuckets = std::numeric_limits<std::uint64_t>::max();
  struct JobKey {
    FileId file = 0;
    JobKind kind = JobKind::kExamine;
    std::uint64_t bucket = kAllBuckets;
    // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
    auto operator<=>(const JobKey&) const = default;
    // Otherwise the coordinator does the work.
    bool IsLocal() const { return kind == JobKind::kExamine || kind == JobKind::kRelease; }
  };
  struct Job {
    TimePoint creation_time;
    TimePoint change_time;  // Of the latest change.
    TimePoint due_time;
    Duration retry_delay{};           // 0 until the job has run.
    std::uint64_t written_bytes = 0;  // The store's counter at `creation_time`.
    int error_code = 0;               // Of its latest run.
  };
  // The delay after which a job must run again, or nullopt if it is finished.
  using JobResult = Result<std::optional<Duration>>;

  static WindowRange GetRange(std::uint64_t bucket);
  void AddJob(const JobKey& key, TimePoint change_time, Duration delay);
  void RecordDeadBytes(const JobKey& key, std::uint64_t dead_bytes);
  bool IsDue(const JobKey& key, const Job& job) const;
  // Excludes the jobs that wait for space themselves.
  std::vector<JobKey> ListReclamationJobs() const;
  Duration GetMaxStall() const;
  bool IsSpaceLow() const;
  bool IsReclamationUrgent() const;
  // Local jobs and passes have one loop each, so a pass that waits for a server delays no other
  // job.
  Task<> RunDueJobs(bool is_local);
  std::size_t GetConcurrency(bool is_local) const;
  Task<> RunJob(JobKey key);
  Task<JobResult> StartJob(const JobKey& key, const Job& job);
  Task<JobResult> Examine(JobKey key, Job job);
  // Returns whether every fragment of `window` is now at home, or lost for good.
  Task<Result<bool>> PullFragments(FileId file, const std::vector<WindowFragment>& window);
  Task<JobResult> Reconcile(JobKey key, Job job);
  Task<JobResult> Release(JobKey key, Job job);
  Task<> SweepFiles();

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  DelegatedCopies& copies_;
  std::map<JobKey, Job> jobs_;
  std::set<JobKey> running_jobs_;
  // The kReconcile jobs for overlaps whose first run has not ended, with their dead bytes.
  std::map<JobKey, std::uint64_t> unreclaimed_;
  std::uint64_t unreclaimed_bytes_ = 0;  // Their sum.
  TimePoint reclamation_time_;           // When one was last added or succeeded.
  StoreStatistics space_;                // As of the last search for due jobs.
  std::uint64_t noted_bytes_ = 0;        // At most this much was written since then.
  // Passes stay urgent until the writes that waited for space have caught up.
  TimePoint urgency_end_time_;
  // Set when a job is dropped because `jobs_` is full.
  bool needs_sweep_ = true;
  std::optional<FileId> sweep_cursor_;  // Set during a sweep.
  Condition job_added_;
  Condition job_ended_;
  TaskScope tasks_;
};

}  // namespace stripeflow
