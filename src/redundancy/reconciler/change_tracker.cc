#include "redundancy/reconciler/change_tracker.h"

#include <set>

#include "protocol/purge_messages.h"
#include "redundancy/extents.h"
#include "redundancy/reclamation/purge_estimator.h"
#include "redundancy/reconciler/reconcile_range.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentPullCount = 16;
// Passes that free nothing for this long may be waiting for a server that no write needs.
constexpr Duration kMaxStall = 500ms;
constexpr Duration kMaxWriteDelay = 15s;

}  // namespace

ChangeTracker::ChangeTracker(RedundancyContext& context, CatchUp& catch_up,
                             FragmentRecovery& recovery, DelegatedCopies& copies,
                             const RegroupedFragments& regrouped)
    : context_(context),
      catch_up_(catch_up),
      recovery_(recovery),
      copies_(copies),
      merges_(context),
      queue_(context, [this](JobKey key, Job& job) { return RunJob(key, job); }),
      exchange_(context, regrouped, queue_, std::bind_front(&ChangeTracker::AddExamination, this)) {
  tasks_.Spawn(SweepFiles());
}

void ChangeTracker::NoteFragment(FileId file, const FragmentKey& key) {
  if (key.home == context_.server_id()) return exchange_.NoteFragment({file, key});
  AddJob({file, JobKind::kRelease}, {context_.loop.Now()}, context_.options.quiet_period);
}

void ChangeTracker::AddExamination(const FileFragmentKey& fragment, TimePoint change_time) {
  const std::uint64_t offset = fragment.key.offset;
  AddJob({fragment.file, JobKind::kExamine, offset / GetRegionSize(context_)},
         {change_time, context_.settings.chunk_size, Extent{offset, 1}},
         std::max(change_time + context_.options.quiet_period - context_.loop.Now(), Duration(1)));
}

// The pass waits until the first copy, which may be stuck at a paused holder, has had time to
// arrive.
void ChangeTracker::NoteResentGroup(FileId file, const FragmentKey& member) {
  const JobKey key{file, JobKind::kReconcile, member.offset / GetRegionSize(context_)};
  const Duration delay = context_.settings.GetVersionLifetime();
  AddJob(key, {context_.loop.Now()}, delay);
  if (queue_.IsQueued(key)) queue_.Postpone(key, context_.loop.Now() + delay);
}

bool ChangeTracker::IsRecentlyResent(FileId file, const ParityGroup& group) const {
  const Fragment& member = group.members.front().fragment;
  return member.holder_hint == kNoServer &&
         queue_.IsQueued(
             {file, JobKind::kReconcile, member.GetKey().offset / GetRegionSize(context_)});
}

void ChangeTracker::NoteTruncate(FileId file) {
  AddJob({file, JobKind::kPurge}, {context_.loop.Now()}, 0s);
}

void ChangeTracker::RequestReconciliation(FileId file, TimePoint change_time) {
  AddJob({file, JobKind::kReconcile}, {change_time}, context_.options.quiet_period);
}

void ChangeTracker::AddJob(const JobKey& key, const Job& job, Duration delay) {
  if (!queue_.Add(key, job, delay)) needs_sweep_ = true;
}

Status ChangeTracker::CheckSpace(Duration age, Duration timeout) const {
  const std::uint64_t dead_bytes = queue_.dead_bytes() + exchange_.obsolete_bytes();
  // A job that finds the dead bytes of a stalled exchange makes no progress.
  const TimePoint progress_time =
      std::max(exchange_.HasDeadFragments() ? queue_.free_time() : queue_.progress_time(),
               exchange_.progress_time());
  // A write that waits for longer than the version lifetime fails.
  if (dead_bytes == 0 || context_.loop.Now() - progress_time > kMaxStall ||
      age >= std::min({timeout, kMaxWriteDelay, context_.settings.GetVersionLifetime() / 2})) {
    return {};
  }
  const std::uint64_t available_bytes = context_.store.GetStatistics().available_bytes;
  if (dead_bytes < available_bytes) return {};
  return MakeError(kRetryError, "dead_bytes={} exceeds available_bytes={}, and is being freed",
                   dead_bytes, available_bytes);
}

Task<> ChangeTracker::RunAllJobs() {
  exchange_.FallBack();
  return queue_.RunAllJobs();
}

std::optional<std::vector<std::pair<FileId, WindowRange>>> ChangeTracker::ListPendingRanges()
    const {
  if (needs_sweep_ || sweep_cursor_) return std::nullopt;
  std::set<std::pair<FileId, std::uint64_t>> regions;
  for (const JobKey& key : queue_.ListReclamationJobs()) regions.emplace(key.file, key.region);
  std::vector<std::pair<FileId, WindowRange>> ranges;
  for (const auto& [file, region] : regions) {
    if (region != kAllRegions && regions.contains({file, kAllRegions})) continue;
    ranges.emplace_back(file, GetRange(region));
  }
  return ranges;
}

WindowRange ChangeTracker::GetRange(std::uint64_t region) const {
  if (region == kAllRegions) return {};
  const std::uint64_t size = GetRegionSize(context_);
  return {{region * size}, {(region + 1) * size}};
}

Task<ChangeTracker::JobResult> ChangeTracker::RunJob(JobKey key, Job& job) {
  if (key.kind == JobKind::kExamine) return Examine(key, job);
  if (key.kind == JobKind::kRelease) return Release(key, job);
  if (key.kind == JobKind::kPurge) return Purge(key, job);
  return Reconcile(key, job);
}

Task<ChangeTracker::JobResult> ChangeTracker::Examine(JobKey key, Job& job) {
  // Passes would only find what the purge is freeing.
  if (queue_.IsRunning({key.file, JobKind::kPurge})) co_return std::optional(job.retry_delay);
  SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitUntilCaughtUp(key.file, context_.loop.Now()));
  WindowRange range = GetRange(key.region);
  if (job.offsets) range = {{job.offsets->offset}, {job.offsets->end()}};
  bool is_at_home = true;
  while (range.start < range.end) {
    const TimePoint start_time = context_.loop.Now();
    SF_CO_ASSIGN_OR_RETURN(const LocalWindow window,
                           co_await ListWindow(context_.store, key.file, context_.server_id(),
                                               range, context_.options.page_size));
    AddReclamationJobs(key.file, job, window);
    SF_CO_ASSIGN_OR_RETURN(const bool is_pulled,
                           co_await PullFragments(key.file, window.fragments));
    is_at_home &= is_pulled;
    range.start = window.end;
    if (range.start < range.end) co_await context_.throttle.YieldToForeground(start_time);
  }
  co_return is_at_home ? std::nullopt : std::optional(job.retry_delay);
}

void ChangeTracker::AddReclamationJobs(FileId file, const Job& examination,
                                       const LocalWindow& window) {
  // A pass calls every server of the file, and would only find narrow groups.
  if (window.has_negligible_overlaps && !examination.is_forced && !merges_.IsDue()) {
    for (const std::uint64_t offset : window.overlap_offsets) {
      merges_.AddRegion(file, offset / GetRegionSize(context_));
    }
    return;
  }
  // An earlier examination has counted any other dead bytes.
  const std::uint64_t dead_bytes = examination.reclaimable_bytes == 0
                                       ? window.dead_bytes
                                       : std::min(window.dead_bytes, examination.reclaimable_bytes);
  std::map<std::uint64_t, Job> jobs;
  for (const std::uint64_t offset : window.overlap_offsets) {
    Job& job = jobs[offset / GetRegionSize(context_)];
    job.change_time = examination.change_time;
    job.is_forced = examination.is_forced;
    job.reclaimable_bytes += dead_bytes / window.overlap_offsets.size();
    AddToHull(job.offsets, {offset, 1});
  }
  for (const auto& [region, job] : jobs) AddJob({file, JobKind::kReclaim, region}, job, 0s);
}

Task<Result<bool>> ChangeTracker::PullFragments(FileId file,
                                                const std::vector<WindowFragment>& window) {
  if (context_.IsActing()) co_return true;
  bool is_at_home = true;
  const auto pull = [&](std::size_t index) -> Task<Status> {
    const FragmentEntry& entry = window[index].entry;
    if (entry.state == FragmentState::kStored) co_return Status();
    // An unfinished rebuild repairs the missing fragments itself, and the reconciler frees dead
    // ones.
    if (entry.state == FragmentState::kMissing &&
        (context_.repair.has_lost_records() || window[index].live_extents.empty())) {
      co_return Status();
    }
    // A pull that nothing needs must not take the reserve of a rebuild.
    const bool lacks_room =
        entry.state == FragmentState::kRemote &&
        !context_.store.HasFreeSpace(kConcurrentPullCount * entry.fragment.GetSize());
    if (lacks_room || context_.throttle.IsForegroundActive()) {
      is_at_home = false;
      co_return Status();
    }
    const Result<RepairOutcome> outcome =
        co_await recovery_.RepairFragment(file, entry.fragment.GetKey());
    // The delegate's read error may be transient.
    if (outcome.ok() && *outcome == RepairOutcome::kUnrecoverable &&
        entry.state == FragmentState::kRemote && !window[index].live_extents.empty()) {
      is_at_home = false;
    }
    if (outcome.status().code() != ENOSPC) co_return outcome.status();
    // The later windows may have the overlaps that make room.
    is_at_home = false;
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(window.size(), kConcurrentPullCount, pull));
  co_return is_at_home;
}

Task<ChangeTracker::JobResult> ChangeTracker::Purge(JobKey key, Job& job) {
  SF_CO_RETURN_IF_ERROR(co_await PurgeTruncates(key, job));
  // The passes free the rest.
  AddJob({key.file, JobKind::kExamine},
         {job.change_time, context_.settings.chunk_size, std::nullopt, {}, job.is_forced},
         context_.options.quiet_period);
  co_return std::optional<Duration>();
}

Task<Status> ChangeTracker::PurgeTruncates(JobKey key, Job& job) {
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(key.file));
  // A failed purge may have freed the first pages.
  const bool is_retry = job.retry_delay > context_.options.quiet_period;
  PurgeEstimator estimator(context_.store, key.file, context_.server_id(),
                           context_.options.page_size);
  for (const Truncate& truncate : state.truncates) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_worth, co_await estimator.IsWorthPurging(truncate));
    if (!is_worth && !is_retry) continue;
    SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(key.file));
    queue_.SetBytes(key, job, context_.store.GetStatistics().used_bytes);
    const PurgeRequest request{key.file, truncate};
    const ServerId coordinator = GetCoordinator(*layout, context_.server_id());
    SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(coordinator, request, kReconcileTimeout));
    estimator.DiscardListing();
  }
  co_return Status();
}

Task<ChangeTracker::JobResult> ChangeTracker::Reconcile(JobKey key, Job& job) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(key.file));
  ReconcileProgress progress{
      .range = GetRange(key.region),
      .is_reclamation = key.region != kAllRegions,
      .share_percent = static_cast<std::uint8_t>(100 * context_.throttle.backlog_share()),
      .merges_groups = job.is_forced};
  if (job.offsets) {
    progress.is_optional = context_.throttle.IsForegroundActive() && !job.is_forced &&
                           job.retry_delay == context_.options.quiet_period;
    const WindowRange changed{{job.offsets->offset}, {job.offsets->end()}};
    // The whole region also has narrow groups to merge, but costs much more.
    progress.range = context_.throttle.IsForegroundActive() && !job.is_forced
                         ? changed
                         : WindowRange{std::min(changed.start, progress.range.start),
                                       std::max(changed.end, progress.range.end)};
  }
  const ServerId coordinator = GetCoordinator(*layout, context_.server_id());
  SF_CO_RETURN_IF_ERROR(
      co_await ReconcileRange(context_, key.file, coordinator, job.change_time, progress));
  if (progress.has_narrow_groups) merges_.AddRegion(key.file, key.region);
  if (progress.is_optional) {
    AddJob({key.file, JobKind::kExamine, key.region}, {job.change_time, 0, job.offsets},
           context_.options.quiet_period);
  }
  // The group of a write in flight arrives soon; only a pinned write has to wait for the floor.
  const bool is_old =
      job.retry_delay == JobQueue::kMaxRetryDelayCount * context_.options.quiet_period;
  // A read error may be transient, so unreadable data gets a few more passes.
  if (!progress.has_unreadable_data || is_old) {
    if (!progress.deferred_offsets) co_return std::optional<Duration>();
    if (job.offsets) job.offsets = progress.deferred_offsets;
  }
  co_return std::optional(
      is_old ? std::max(job.retry_delay, context_.settings.GetVersionLifetime() / 8)
             : job.retry_delay);
}

Task<ChangeTracker::JobResult> ChangeTracker::Release(JobKey key, const Job& job) {
  const auto is_rewritten = [this, key] { return queue_.IsQueued(key); };
  SF_CO_ASSIGN_OR_RETURN(const bool has_copies,
                         co_await copies_.ReleaseCopies(key.file, is_rewritten));
  co_return has_copies ? std::optional(job.retry_delay) : std::nullopt;
}

Task<> ChangeTracker::SweepFiles() {
  while (true) {
    co_await SleepFor(context_.loop, context_.options.quiet_period);
    // The rebuild, or the sweep after the disk's return, visits every file.
    if (context_.HasAbsentDisk()) needs_sweep_ = false;
    if (!sweep_cursor_ && std::exchange(needs_sweep_, false)) sweep_cursor_ = 0;
    if (!sweep_cursor_ || queue_.size() > JobQueue::kMaxJobCount / 2) continue;
    auto sweep =
        context_.IsActing() ? SweepListedFiles(*sweep_cursor_) : SweepStoredFiles(*sweep_cursor_);
    const Result<std::optional<FileId>> next = co_await sweep;
    if (next.ok()) sweep_cursor_ = *next;
  }
}

Task<Result<std::optional<FileId>>> ChangeTracker::SweepStoredFiles(FileId start) {
  const Duration quiet_period = context_.options.quiet_period;
  const std::size_t limit = context_.options.page_size;
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await context_.store.ListFiles(start, limit));
  for (const FileListing& listing : files) {
    if (listing.state.is_deleted) continue;
    const JobKind kind = listing.state.truncates.empty() ? JobKind::kExamine : JobKind::kPurge;
    AddJob({listing.file, kind}, {context_.loop.Now()}, quiet_period);
    AddJob({listing.file, JobKind::kRelease}, {context_.loop.Now()}, quiet_period);
  }
  co_return files.size() < limit ? std::nullopt : std::optional(files.back().file + 1);
}

Task<Result<std::optional<FileId>>> ChangeTracker::SweepListedFiles(FileId start) {
  const ListFilesRequest request{start, context_.server_id()};
  SF_CO_ASSIGN_OR_RETURN(const FilePage page, co_await context_.layouts.ListFiles(request));
  for (const ListedFile& file : page.files) {
    AddJob({file.id, JobKind::kPurge}, {context_.loop.Now()}, context_.options.quiet_period);
  }
  co_return page.next_id == 0 ? std::nullopt : std::optional(page.next_id);
}

}  // namespace stripeflow
