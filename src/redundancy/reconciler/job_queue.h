#pragma once

#include <array>
#include <deque>
#include <map>

#include "redundancy/context.h"

namespace stripeflow {

enum class JobKind : std::uint8_t {
  kExamine,    // Looks for overlaps in this server's index, and pulls handed-off data home.
  kRelease,    // Frees the copies that this server holds as a delegate.
  kPurge,      // Has the servers free what a truncate hides.
  kReclaim,    // Asks for passes over the overlaps.
  kReconcile,  // Asks for passes that protect everything, and drop duplicate groups.
};

inline constexpr std::uint64_t kAllRegions = std::numeric_limits<std::uint64_t>::max();

struct JobKey {
  FileId file = 0;
  JobKind kind = JobKind::kExamine;
  std::uint64_t region = kAllRegions;  // See GetRegionSize.
  // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
  auto operator<=>(const JobKey&) const = default;
  // Otherwise the job waits for the file's coordinator.
  bool IsLocal() const { return kind <= JobKind::kRelease; }
};

// Adding a job twice merges the two.
struct Job {
  TimePoint change_time;  // Of the latest change.
  // The space that it may free: an upper bound for kExamine and kPurge, otherwise an estimate.
  std::uint64_t reclaimable_bytes = 0;
  // Covers the first offsets of the fragments that those bytes are in. Nullopt for the whole
  // region.
  std::optional<Extent> offsets;
  // The queue sets these.
  Duration retry_delay{};  // 0 until the job has run.
  bool is_forced = false;  // RunAllJobs waits for it.
};

// A server's one queue of reclamation work. A job waits until its range is quiet and the clients
// are idle, unless the queued jobs may free a quarter of the free space; then the largest run
// first. Their sum also sets the budget of all background work (see Throttle).
class JobQueue {
 public:
  // The delay after which a job must run again, or nullopt if it is finished.
  using JobResult = Result<std::optional<Duration>>;
  // It may narrow the job's `offsets` for the next run.
  using Runner = Function<Task<JobResult>(JobKey, Job&)>;

  static constexpr std::size_t kMaxJobCount = 131072;
  // In quiet periods.
  static constexpr int kMaxRetryDelayCount = 16;

  JobQueue(RedundancyContext& context, Runner runner);

  // Returns false if the queue is full. The job is due after `delay` without another change.
  bool Add(const JobKey& key, const Job& job, Duration delay);
  // The job does not run before `time`, even if it was queued before.
  void Postpone(const JobKey& key, TimePoint time);
  // Sets `reclaimable_bytes` of a queued or running job.
  void SetBytes(const JobKey& key, Job& job, std::uint64_t bytes);
  // Call when a pass has freed records, so that not every home asks for the same pass in turn.
  void NoteFreed(FileId file, Extent offsets);
  // Runs each of ListReclamationJobs once, with the jobs that they add.
  Task<> RunAllJobs();

  bool IsQueued(const JobKey& key) const;
  bool IsRunning(const JobKey& key) const;
  std::size_t size() const { return entries_.size(); }
  // The unfinished jobs that may free bytes, except those that wait for space themselves.
  std::vector<JobKey> ListReclamationJobs() const;
  bool HasBacklog() const;
  // The part of the backlog that examinations have found to be dead.
  std::uint64_t dead_bytes() const { return dead_bytes_; }
  // When dead bytes were last freed, or first found.
  TimePoint progress_time() const { return progress_time_; }
  TimePoint free_time() const { return free_time_; }

 private:
  struct Entry {
    std::optional<Job> queued;
    std::optional<Job> running;
    TimePoint due_time;
    TimePoint deadline;  // Neither changes nor clients delay it beyond this.
    int error_code = 0;  // Of its latest run.
  };

  static bool MayFreeBytes(const JobKey& key, const Entry& entry);
  void SetForced(Job& job, bool is_forced);
  void UpdateBudget();
  bool IsDueForBacklog(const JobKey& key, const Job& job) const;
  bool IsDue(const JobKey& key, const Entry& entry) const;
  Task<> FindDueJobs();
  void StartJobs();
  Task<> RunJob(JobKey key);
  void FinishJob(const JobKey& key, const JobResult& result);

  RedundancyContext& context_;
  Runner runner_;
  std::map<JobKey, Entry> entries_;
  // By JobKey::IsLocal, so that a pass that waits for a server delays no local job.
  std::array<std::deque<JobKey>, 2> due_keys_;
  std::array<std::size_t, 2> running_counts_{};
  std::uint64_t backlog_bytes_ = 0;
  std::size_t backlog_job_count_ = 0;  // Those with `reclaimable_bytes`.
  std::uint64_t dead_bytes_ = 0;
  std::uint64_t available_bytes_ = 0;
  std::uint64_t added_bytes_ = 0;  // Since `available_bytes_` was read.
  std::size_t forced_count_ = 0;
  TimePoint progress_time_;
  TimePoint free_time_;
  Condition search_needed_;
  Condition forced_job_ended_;
  TaskScope tasks_;
};

}  // namespace stripeflow
