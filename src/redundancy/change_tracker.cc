#include "redundancy/change_tracker.h"

#include <spdlog/spdlog.h>

#include "redundancy/coordinator.h"
#include "redundancy/fragment_window.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxJobCount = 131072;
constexpr std::size_t kMaxBatchSize = 1024;
constexpr std::size_t kConcurrentJobCount = 8;
constexpr std::size_t kConcurrentPullCount = 16;
// In quiet periods: how long a job waits for its range, or the server, to become quiet.
constexpr int kMaxDeferralCount = 30;
constexpr int kMaxRetryDelayCount = 16;
// A job does not wait while the server writes more than this fraction of its free space.
constexpr double kMaxWrittenFraction = 0.125;
// Below this fraction of free space, reclaiming it is more urgent than the clients' throughput.
constexpr double kLowSpaceFraction = 0.25;
// Writes stop waiting for passes that make no progress. Longer than a coordinator's pause.
constexpr Duration kMaxReclamationStall = 15s;

}  // namespace

ChangeTracker::ChangeTracker(RedundancyContext& context, CatchUp& catch_up,
                             FragmentRecovery& recovery, DelegatedCopies& copies)
    : context_(context),
      catch_up_(catch_up),
      recovery_(recovery),
      copies_(copies),
      job_added_(context.loop),
      job_ended_(context.loop) {
  context.throttle.SetUrgencyCheck([this] { return IsReclamationUrgent(); });
  for (const bool is_local : {true, false}) tasks_.Spawn(RunDueJobs(is_local));
  tasks_.Spawn(SweepFiles());
}

void ChangeTracker::NoteFragment(FileId file, const FragmentKey& key) {
  const JobKey job = key.home == context_.server_id()
                         ? JobKey{file, JobKind::kExamine, key.offset / kBucketSize}
                         : JobKey{file, JobKind::kRelease};
  AddJob(job, context_.loop.Now(), context_.options.quiet_period);
  // A small disk can fill up between two periodic searches.
  noted_bytes_ += context_.settings.chunk_size;
  if (noted_bytes_ > kMaxWrittenFraction * space_.available_bytes) job_added_.NotifyAll();
}

// The pass waits until the first copy, which may be stuck at a paused holder, has had time to
// arrive.
void ChangeTracker::NoteResentGroup(FileId file, const FragmentKey& member) {
  const JobKey key{file, JobKind::kDeduplicate, member.offset / kBucketSize};
  AddJob(key, context_.loop.Now(), 0s);
  const auto job = jobs_.find(key);
  if (job == jobs_.end()) return;
  job->second.creation_time = job->second.due_time =
      context_.loop.Now() + context_.settings.GetVersionLifetime();
}

void ChangeTracker::NoteTruncate(FileId file) {
  AddJob({file, JobKind::kExamine}, context_.loop.Now(), context_.options.quiet_period);
}

void ChangeTracker::RequestReconciliation(FileId file) {
  AddJob({file, JobKind::kReconcile}, context_.loop.Now(), context_.options.quiet_period);
}

void ChangeTracker::AddJob(const JobKey& key, TimePoint change_time, Duration delay) {
  if (jobs_.size() >= kMaxJobCount && !jobs_.contains(key)) {
    needs_sweep_ = true;
    return;
  }
  if (jobs_.empty()) {
    space_ = context_.store.GetStatistics();
    job_added_.NotifyAll();
  }
  const TimePoint now = context_.loop.Now();
  Job& job =
      jobs_.try_emplace(key, Job{.creation_time = now, .written_bytes = space_.written_bytes})
          .first->second;
  job.change_time = std::max(job.change_time, change_time);
  job.due_time =
      std::min(now + delay, job.creation_time + kMaxDeferralCount * context_.options.quiet_period);
  job.retry_delay = {};
}

void ChangeTracker::RecordDeadBytes(const JobKey& key, std::uint64_t dead_bytes) {
  const auto [entry, is_new] = unreclaimed_.try_emplace(key);
  if (is_new) reclamation_time_ = context_.loop.Now();
  if (dead_bytes > entry->second)
    unreclaimed_bytes_ += dead_bytes - std::exchange(entry->second, dead_bytes);
}

Status ChangeTracker::CheckSpace(Duration age, Duration timeout) const {
  if (age >= std::min(timeout, GetMaxStall()) || !IsReclamationUrgent()) return {};
  // The passes may be waiting for a server that the write does not need.
  if (unreclaimed_bytes_ < context_.store.GetStatistics().available_bytes) return {};
  return MakeError(kRetryError, "the disk is nearly full, and overwritten data is being freed");
}

std::vector<ChangeTracker::JobKey> ChangeTracker::ListReclamationJobs() const {
  std::vector<JobKey> keys(running_jobs_.begin(), running_jobs_.end());
  for (const auto& [key, job] : jobs_) {
    if (job.error_code != ENOSPC) keys.push_back(key);
  }
  std::erase_if(keys, [](const JobKey& key) { return key.kind == JobKind::kRelease; });
  return keys;
}

Task<> ChangeTracker::ReclaimNow() {
  const Job job{.change_time = context_.loop.Now()};
  for (const bool is_local : {true, false}) {
    std::vector<JobKey> keys = ListReclamationJobs();
    std::erase_if(keys, [&](const JobKey& key) { return key.IsLocal() != is_local; });
    const auto run_job = [&](std::size_t index) -> Task<> {
      std::ignore = co_await StartJob(keys[index], job);
    };
    co_await ForEachConcurrently(keys.size(), kConcurrentJobCount, run_job);
  }
}

std::optional<std::vector<std::pair<FileId, WindowRange>>> ChangeTracker::ListPendingRanges()
    const {
  if (needs_sweep_ || sweep_cursor_) return std::nullopt;
  std::set<std::pair<FileId, std::uint64_t>> buckets;
  for (const JobKey& key : ListReclamationJobs()) buckets.emplace(key.file, key.bucket);
  std::vector<std::pair<FileId, WindowRange>> ranges;
  for (const auto& [file, bucket] : buckets) {
    if (bucket != kAllBuckets && buckets.contains({file, kAllBuckets})) continue;
    ranges.emplace_back(file, GetRange(bucket));
  }
  return ranges;
}

// A write that waits for longer than the version lifetime fails.
Duration ChangeTracker::GetMaxStall() const {
  return std::min(kMaxReclamationStall, context_.settings.GetVersionLifetime() / 2);
}

bool ChangeTracker::IsReclamationUrgent() const {
  if (unreclaimed_.empty()) return false;
  if (context_.loop.Now() - reclamation_time_ > GetMaxStall()) return false;
  return IsSpaceLow();
}

bool ChangeTracker::IsSpaceLow() const {
  const StoreStatistics space = context_.store.GetStatistics();
  return space.available_bytes < kLowSpaceFraction * space.capacity_bytes;
}

bool ChangeTracker::IsDue(const JobKey& key, const Job& job) const {
  if (running_jobs_.contains(key)) return false;
  const bool is_filling_disk =
      space_.written_bytes - job.written_bytes > kMaxWrittenFraction * space_.available_bytes;
  if (is_filling_disk && job.retry_delay == Duration::zero()) return true;
  const TimePoint now = context_.loop.Now();
  if (now < job.due_time) return false;
  if (!key.IsLocal() && (job.error_code != 0 || IsSpaceLow())) return true;
  return !context_.throttle.IsForegroundActive() || unreclaimed_.contains(key) ||
         now - job.creation_time >= kMaxDeferralCount * context_.options.quiet_period;
}

Task<> ChangeTracker::RunDueJobs(bool is_local) {
  JobKey cursor{};
  TaskScope started_jobs;
  while (true) {
    while (jobs_.empty()) co_await job_added_.Wait();
    space_ = context_.store.GetStatistics();
    noted_bytes_ = 0;
    if (IsSpaceLow()) urgency_end_time_ = context_.loop.Now() + GetMaxStall();
    std::vector<JobKey> batch;
    auto job = jobs_.lower_bound(cursor);
    for (; job != jobs_.end() && batch.size() < kMaxBatchSize; ++job) {
      const JobKey& key = job->first;
      if (key.IsLocal() == is_local && IsDue(key, job->second)) batch.push_back(key);
    }
    cursor = job != jobs_.end() ? job->first : JobKey{};
    for (const JobKey& key : batch) {
      started_jobs.Spawn(RunJob(key));
      while (started_jobs.size() >= GetConcurrency(is_local)) co_await job_ended_.Wait();
    }
    const Duration delay = batch.empty() ? context_.options.quiet_period / 4 : 0s;
    co_await job_added_.WaitUntil(context_.loop.Now() + delay);
  }
}

// A pass mostly waits for other servers, and its coordinator pauses for the clients.
std::size_t ChangeTracker::GetConcurrency(bool is_local) const {
  const bool yields = is_local && context_.throttle.IsForegroundActive() && !IsReclamationUrgent();
  return yields ? 1 : kConcurrentJobCount;
}

Task<> ChangeTracker::RunJob(JobKey key) {
  const TimePoint start_time = context_.loop.Now();
  const Duration quiet_period = context_.options.quiet_period;
  Job job = jobs_.extract(key).mapped();
  // A repeated job names a future time, and a new change may have made it due before that.
  job.change_time = std::min(job.change_time, start_time);
  job.retry_delay =
      std::clamp(2 * job.retry_delay, quiet_period, kMaxRetryDelayCount * quiet_period);
  running_jobs_.insert(key);
  const JobResult result = co_await StartJob(key, job);
  running_jobs_.erase(key);
  job.error_code = result.status().code();
  if (const auto entry = unreclaimed_.extract(key)) {
    unreclaimed_bytes_ -= entry.mapped();
    if (result.ok()) reclamation_time_ = context_.loop.Now();
  }
  if (!result.ok()) {
    spdlog::debug("background work on file={} failed: {}", key.file, result.status().message());
  }
  if (result.ok() ? result->has_value() : result.status().code() != ESTALE) {
    job.due_time = context_.loop.Now() + (result.ok() ? **result : job.retry_delay);
    job.creation_time = job.due_time;
    job.written_bytes = space_.written_bytes;
    // A pass that has left work undone does not satisfy the next request.
    if (result.ok()) job.change_time = job.due_time - quiet_period;
    if (jobs_.empty()) job_added_.NotifyAll();
    Job& next = jobs_.try_emplace(key, job).first->second;
    if (!result.ok()) next.change_time = std::max(next.change_time, job.change_time);
  }
  if (key.IsLocal()) co_await context_.throttle.YieldToForeground(start_time);
  job_ended_.NotifyAll();
  if (IsReclamationUrgent()) job_added_.NotifyAll();
}

Task<ChangeTracker::JobResult> ChangeTracker::StartJob(const JobKey& key, const Job& job) {
  if (key.kind == JobKind::kExamine) return Examine(key, job);
  if (key.kind == JobKind::kRelease) return Release(key, job);
  return Reconcile(key, job);
}

Task<ChangeTracker::JobResult> ChangeTracker::Examine(JobKey key, Job job) {
  SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitUntilProven(key.file, context_.loop.Now()));
  WindowRange range = GetRange(key.bucket);
  std::map<std::uint64_t, std::uint64_t> dead_bytes;  // An estimate, by bucket.
  bool is_at_home = true;
  while (range.start < range.end) {
    const TimePoint start_time = context_.loop.Now();
    SF_CO_ASSIGN_OR_RETURN(const LocalWindow window,
                           co_await ListWindow(context_.store, key.file, context_.server_id(),
                                               range, context_.options.page_size));
    for (const std::uint64_t offset : window.overlap_offsets) {
      const JobKey overlap{key.file, JobKind::kReconcile, offset / kBucketSize};
      AddJob(overlap, job.change_time, 0s);
      std::uint64_t& bucket_bytes = dead_bytes[overlap.bucket];
      bucket_bytes += window.dead_bytes / window.overlap_offsets.size();
      if (jobs_.contains(overlap)) RecordDeadBytes(overlap, bucket_bytes);
    }
    SF_CO_ASSIGN_OR_RETURN(const bool is_pulled,
                           co_await PullFragments(key.file, window.fragments));
    is_at_home &= is_pulled;
    range.start = window.end;
    if (range.start < range.end) co_await context_.throttle.YieldToForeground(start_time);
  }
  co_return is_at_home ? std::nullopt : std::optional(job.retry_delay);
}

Task<Result<bool>> ChangeTracker::PullFragments(FileId file,
                                                const std::vector<WindowFragment>& window) {
  if (context_.IsActing()) co_return true;
  bool is_at_home = true;
  const auto pull = [&](std::size_t index) -> Task<Status> {
    const FragmentEntry& entry = window[index].entry;
    if (entry.state == FragmentState::kStored) co_return Status();
    // An unfinished rebuild restores the missing fragments itself, and the reconciler frees dead
    // ones.
    if (entry.state == FragmentState::kMissing &&
        (context_.has_lost_records || window[index].live_extents.empty())) {
      co_return Status();
    }
    if (context_.throttle.IsForegroundActive()) {
      is_at_home = false;
      co_return Status();
    }
    const Result<RestoreOutcome> outcome =
        co_await recovery_.Restore(file, entry.fragment.GetKey());
    if (outcome.status().code() != ENOSPC) co_return outcome.status();
    // The later windows may have the overlaps that make room.
    is_at_home = false;
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(window.size(), kConcurrentPullCount, pull));
  co_return is_at_home;
}

Task<ChangeTracker::JobResult> ChangeTracker::Reconcile(JobKey key, Job job) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(key.file));
  // A pass would wait for its timeout, and delay the jobs of other files.
  for (const ServerId server : layout->servers) {
    if (layout->redundancy == Redundancy::kParity && !context_.peers.IsLive(server)) {
      co_return MakeError(kRetryError, "server={} is down", server);
    }
  }
  const ServerId coordinator = GetCoordinator(*layout, context_.server_id());
  // RequestReconciliation must protect every fragment.
  ReconcileProgress progress{
      .range = GetRange(key.bucket),
      .is_urgent =
          key.bucket != kAllBuckets && (IsSpaceLow() || context_.loop.Now() < urgency_end_time_)};
  SF_CO_RETURN_IF_ERROR(
      co_await ReconcileRange(context_, key.file, coordinator, job.change_time, progress));
  // The group of a write in flight arrives soon; only a failed write has to wait for the floor.
  const bool is_old = job.retry_delay == kMaxRetryDelayCount * context_.options.quiet_period;
  const Duration delay = is_old
                             ? std::max(job.retry_delay, context_.settings.GetVersionLifetime() / 8)
                             : job.retry_delay;
  // A read error may be transient, so unreadable data gets a few more passes.
  const bool needs_pass = progress.has_deferred_work || (progress.has_unreadable_data && !is_old);
  co_return needs_pass ? std::optional(delay) : std::nullopt;
}

Task<ChangeTracker::JobResult> ChangeTracker::Release(JobKey key, Job job) {
  const auto is_rewritten = [this, key] { return jobs_.contains(key); };
  SF_CO_ASSIGN_OR_RETURN(const bool has_copies,
                         co_await copies_.ReleaseCopies(key.file, is_rewritten));
  co_return has_copies ? std::optional(job.retry_delay) : std::nullopt;
}

WindowRange ChangeTracker::GetRange(std::uint64_t bucket) {
  if (bucket == kAllBuckets) return {};
  return {{bucket * kBucketSize}, {(bucket + 1) * kBucketSize}};
}

Task<> ChangeTracker::SweepFiles() {
  const Duration quiet_period = context_.options.quiet_period;
  const std::size_t limit = context_.options.page_size;
  while (true) {
    co_await SleepFor(context_.loop, quiet_period);
    if (!sweep_cursor_ && std::exchange(needs_sweep_, false)) sweep_cursor_ = 0;
    if (!sweep_cursor_ || jobs_.size() > kMaxJobCount / 2) continue;
    const auto files = co_await context_.store.ListFiles(*sweep_cursor_, limit);
    if (!files.ok()) continue;
    for (const FileListing& listing : *files) {
      if (listing.state.is_deleted) continue;
      AddJob({listing.file, JobKind::kExamine}, context_.loop.Now(), quiet_period);
      AddJob({listing.file, JobKind::kRelease}, context_.loop.Now(), quiet_period);
    }
    sweep_cursor_ = files->size() < limit ? std::nullopt : std::optional(files->back().file + 1);
  }
}

}  // namespace stripeflow
