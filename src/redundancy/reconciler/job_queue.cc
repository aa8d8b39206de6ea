#include "redundancy/reconciler/job_queue.h"

#include <spdlog/spdlog.h>

#include "redundancy/extents.h"

namespace stripeflow {
namespace {

constexpr std::size_t kLocalJobCount = 8;
// They mostly wait, and the coordinator applies the budget to them.
constexpr std::size_t kRemoteJobCount = 64;
// In quiet periods: how long a job waits for its range, or the server, to become quiet.
constexpr int kMaxDeferralCount = 30;
// From this share of the budget on, jobs do not wait.
constexpr double kBacklogShare = 0.5;
// The budget is updated after writes of this fraction of the free space.
constexpr std::uint64_t kUpdateCountPerFreeSpace = 16;

std::optional<Extent> MergeOffsets(std::optional<Extent> left, std::optional<Extent> right) {
  return left && right ? std::optional(GetHull(*left, *right)) : std::nullopt;
}

}  // namespace

JobQueue::JobQueue(RedundancyContext& context, Runner runner)
    : context_(context),
      runner_(std::move(runner)),
      search_needed_(context.loop),
      forced_job_ended_(context.loop) {
  tasks_.Spawn(FindDueJobs());
}

bool JobQueue::Add(const JobKey& key, const Job& job, Duration delay) {
  if (entries_.size() >= kMaxJobCount && !entries_.contains(key)) return false;
  if (entries_.empty()) search_needed_.NotifyAll();
  const TimePoint now = context_.loop.Now();
  Entry& entry = entries_[key];
  if (!entry.queued) {
    entry.queued = Job{.offsets = job.offsets};
    entry.deadline = now + kMaxDeferralCount * context_.options.quiet_period;
  }
  Job& queued = *entry.queued;
  queued.offsets = MergeOffsets(queued.offsets, job.offsets);
  queued.change_time = std::max(queued.change_time, job.change_time);
  queued.retry_delay = {};
  // Finding the dead bytes of a failed pass again is no progress.
  if (key.kind == JobKind::kReclaim && dead_bytes_ == 0 && entry.error_code == 0)
    progress_time_ = now;
  SetBytes(key, queued, queued.reclaimable_bytes + job.reclaimable_bytes);
  SetForced(queued, queued.is_forced || job.is_forced);
  entry.due_time = std::min(now + delay, entry.deadline);
  added_bytes_ += job.reclaimable_bytes;
  if (delay == 0s) {
    due_keys_[key.IsLocal() ? 1 : 0].push_back(key);
    StartJobs();
  }
  // A small disk can fill up between two periodic searches.
  if (added_bytes_ > available_bytes_ / kUpdateCountPerFreeSpace) search_needed_.NotifyAll();
  return true;
}

void JobQueue::Postpone(const JobKey& key, TimePoint time) {
  Entry& entry = entries_.at(key);
  entry.due_time = time;
  entry.deadline = time + kMaxDeferralCount * context_.options.quiet_period;
}

void JobQueue::NoteFreed(FileId file, Extent offsets) {
  progress_time_ = free_time_ = context_.loop.Now();
  const std::uint64_t region_size = GetRegionSize(context_);
  const auto end = entries_.upper_bound({file, JobKind::kExamine, offsets.end() / region_size});
  for (auto next = entries_.lower_bound({file, JobKind::kExamine, offsets.offset / region_size});
       next != end; ++next) {
    std::optional<Job>& job = next->second.queued;
    if (job && job->offsets && HaveCommonBytes(*job->offsets, offsets))
      SetBytes(next->first, *job, 0);
  }
}

Task<> JobQueue::RunAllJobs() {
  for (auto& [key, entry] : entries_) {
    if (!MayFreeBytes(key, entry)) continue;
    if (entry.running) SetForced(*entry.running, true);
    if (!entry.queued) continue;
    SetForced(*entry.queued, true);
    entry.queued->change_time = context_.loop.Now();
  }
  search_needed_.NotifyAll();
  while (forced_count_ > 0) co_await forced_job_ended_.Wait();
}

bool JobQueue::IsQueued(const JobKey& key) const {
  const auto found = entries_.find(key);
  return found != entries_.end() && found->second.queued;
}

bool JobQueue::IsRunning(const JobKey& key) const {
  const auto found = entries_.find(key);
  return found != entries_.end() && found->second.running;
}

bool JobQueue::MayFreeBytes(const JobKey& key, const Entry& entry) {
  return key.kind != JobKind::kRelease && (entry.running || entry.error_code != ENOSPC);
}

std::vector<JobKey> JobQueue::ListReclamationJobs() const {
  std::vector<JobKey> keys;
  for (const auto& [key, entry] : entries_) {
    if (MayFreeBytes(key, entry)) keys.push_back(key);
  }
  return keys;
}

bool JobQueue::HasBacklog() const { return context_.throttle.backlog_share() >= kBacklogShare; }

void JobQueue::SetBytes(const JobKey& key, Job& job, std::uint64_t bytes) {
  if (job.reclaimable_bytes == 0) ++backlog_job_count_;
  if (bytes == 0) --backlog_job_count_;
  const std::uint64_t increase = bytes - std::exchange(job.reclaimable_bytes, bytes);
  backlog_bytes_ += increase;
  if (key.kind == JobKind::kReclaim) dead_bytes_ += increase;
  UpdateBudget();
}

void JobQueue::SetForced(Job& job, bool is_forced) {
  if (std::exchange(job.is_forced, is_forced) == is_forced) return;
  forced_count_ = is_forced ? forced_count_ + 1 : forced_count_ - 1;
  if (forced_count_ == 0) forced_job_ended_.NotifyAll();
  UpdateBudget();
}

// Forced jobs mean that the disk is full.
void JobQueue::UpdateBudget() {
  context_.throttle.SetBacklog(forced_count_ > 0 ? available_bytes_ + 1 : backlog_bytes_,
                               available_bytes_);
}

// Every home of a wide file has the same jobs, and a pass frees data on all. So until the backlog
// doubles, each region is left to one server.
bool JobQueue::IsDueForBacklog(const JobKey& key, const Job& job) const {
  if (!HasBacklog() || job.reclaimable_bytes == 0) return false;
  if (key.kind != JobKind::kExamine || key.region == kAllRegions) return true;
  // A pass has a fixed cost, so smaller jobs wait until they have grown.
  if (job.reclaimable_bytes < backlog_bytes_ / backlog_job_count_) return false;
  const std::vector<ServerInfo>& servers = context_.peers.view().servers;
  return context_.throttle.backlog_share() == 1 ||
         servers[(key.file + key.region) % servers.size()].id == context_.server_id();
}

bool JobQueue::IsDue(const JobKey& key, const Entry& entry) const {
  if (!entry.queued || entry.running) return false;
  if (entry.queued->is_forced || IsDueForBacklog(key, *entry.queued)) return true;
  const TimePoint now = context_.loop.Now();
  return now >= entry.due_time &&
         (!key.IsLocal() || !context_.throttle.IsForegroundActive() || now >= entry.deadline);
}

Task<> JobQueue::FindDueJobs() {
  while (true) {
    while (entries_.empty()) co_await search_needed_.Wait();
    available_bytes_ = context_.store.GetStatistics().available_bytes;
    added_bytes_ = 0;
    UpdateBudget();
    std::vector<std::pair<std::uint64_t, JobKey>> due_jobs;
    for (const auto& [key, entry] : entries_) {
      if (IsDue(key, entry)) due_jobs.emplace_back(entry.queued->reclaimable_bytes, key);
    }
    std::ranges::stable_sort(due_jobs, std::greater(), [](const auto& job) { return job.first; });
    due_keys_ = {};
    for (const auto& [bytes, key] : due_jobs) due_keys_[key.IsLocal() ? 1 : 0].push_back(key);
    StartJobs();
    co_await search_needed_.WaitUntil(context_.loop.Now() + context_.options.quiet_period / 4);
  }
}

void JobQueue::StartJobs() {
  const std::array<std::size_t, 2> max_counts = {
      kRemoteJobCount, static_cast<std::size_t>(kLocalJobCount * context_.throttle.GetShare())};
  for (std::size_t index = 0; index < due_keys_.size(); ++index) {
    std::deque<JobKey>& keys = due_keys_[index];
    for (; !keys.empty() && running_counts_[index] < max_counts[index]; keys.pop_front()) {
      const auto found = entries_.find(keys.front());
      if (found == entries_.end() || !IsDue(found->first, found->second)) continue;
      found->second.running = std::exchange(found->second.queued, std::nullopt);
      ++running_counts_[index];
      tasks_.Spawn(RunJob(found->first));
    }
  }
}

Task<> JobQueue::RunJob(JobKey key) {
  co_await YieldToLoop(context_.loop);  // The job may add others.
  const TimePoint start_time = context_.loop.Now();
  const Duration quiet_period = context_.options.quiet_period;
  Job& job = *entries_.at(key).running;
  // A repeated job names a future time, and a new change may have made it due before that.
  job.change_time = std::min(job.change_time, start_time);
  job.retry_delay = std::clamp((job.is_forced ? 1 : 2) * job.retry_delay, quiet_period,
                               kMaxRetryDelayCount * quiet_period);
  const TimePoint due_time = entries_.at(key).due_time;
  JobResult result = co_await runner_(key, job);
  // The duplicate that it waits for may still arrive.
  if (key.kind == JobKind::kReconcile && start_time < due_time && result.ok()) {
    result = std::optional(due_time - start_time);
  }
  FinishJob(key, result);
  if (key.IsLocal()) co_await context_.throttle.YieldToForeground(start_time);
  --running_counts_[key.IsLocal() ? 1 : 0];
  StartJobs();
}

void JobQueue::FinishJob(const JobKey& key, const JobResult& result) {
  Entry& entry = entries_.at(key);
  Job job = *std::exchange(entry.running, std::nullopt);
  SetBytes(key, job, 0);
  SetForced(job, false);
  entry.error_code = result.status().code();
  if (!result.ok()) {
    spdlog::debug("background work on file={} failed: {}", key.file, result.status().message());
  }
  const bool is_repeated = result.ok() ? result->has_value() : entry.error_code != ESTALE;
  if (entry.queued) {
    if (is_repeated) entry.queued->offsets = MergeOffsets(entry.queued->offsets, job.offsets);
    entry.queued->change_time = std::max(entry.queued->change_time, job.change_time);
    due_keys_[key.IsLocal() ? 1 : 0].push_back(key);
  } else if (is_repeated) {
    Postpone(key, context_.loop.Now() + (result.ok() ? **result : job.retry_delay));
    // A pass that has left work undone does not satisfy the next request.
    if (result.ok()) job.change_time = entry.due_time - context_.options.quiet_period;
    entry.queued = job;
  } else {
    entries_.erase(key);
  }
}

}  // namespace stripeflow
