#include "store/space/space_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/run_on_executor.h"

namespace stripeflow {
namespace {

// While space is plentiful, dead segments are released this often.
constexpr Duration kReleaseInterval = 1s;
constexpr std::size_t kMinFreeTarget = SegmentTable::kFreeCountForData + 1;
// Until writes wait for it, the cleaner leaves the segments with more live data than this.
constexpr double kMaxLiveFraction = 0.75;
// After the file system was full.
constexpr Duration kFullRetryDelay = 1s;
constexpr Duration kIndexSpaceInterval = 500ms;
// A read error can be transient, and a repair can replace the record that has it.
constexpr Duration kCleaningRetryDelay = 5s;

}  // namespace

SpaceManager::SpaceManager(Parts parts, const LogGeometry& geometry, const StoreOptions& options)
    : parts_(parts),
      geometry_(geometry),
      options_(options),
      checkpoint_time_(parts.loop.Now()),
      checkpoint_timer_(parts.loop),
      growth_timer_(parts.loop),
      quarantine_timer_(parts.loop) {}

Task<Status> SpaceManager::Start() {
  SegmentTable& segments = parts_.segments;
  const auto stored_count =
      static_cast<std::uint32_t>(geometry_.CountSegments(parts_.disk.GetAllocatedSize()));
  SF_CO_ASSIGN_OR_RETURN(const bool is_allocated, co_await AllocateUpTo(stored_count));
  if (!is_allocated) spdlog::warn("the log is sparse, and its file system has no space to fill it");
  segments.AddSegments(stored_count - std::min(stored_count, segments.allocated_count()));
  co_await UpdateCountLimit();
  if (parts_.disk.GetSpace()) jobs_.Spawn(MonitorIndexSpace());
  co_return Status();
}

Task<> SpaceManager::UpdateCountLimit() {
  if (!parts_.disk.GetSpace()) co_return;
  auto query = RunOnExecutor(parts_.loop, parts_.executor,
                             [&index = parts_.index] { return index.GetCompactionSize(); });
  std::ignore = co_await parts_.device.RefreshSpace();
  compaction_size_ = co_await query;
  const std::uint64_t max_size = parts_.disk.GetSpace()->max_size;
  parts_.segments.SetCountLimit(
      geometry_.CountSegments(max_size - std::min(max_size, compaction_size_)));
}

Task<> SpaceManager::MonitorIndexSpace() {
  Index& index = parts_.index;
  while (!is_stopped_) {
    co_await SleepFor(parts_.loop, kIndexSpaceInterval);
    co_await UpdateCountLimit();
    Update();
    if (parts_.segments.IsLimitedByIndex() && !is_compacting_ && !is_stopped_ &&
        !parts_.committer.is_purging() && compaction_size_ > geometry_.segment_size) {
      StartJob(is_compacting_, RunOnExecutor(parts_.loop, parts_.executor, [&index] {
                 const Status status = index.CompactDeletedEntries();
                 return status.code() == kIndexFullError ? Status() : status;
               }));
    }
  }
}

void SpaceManager::Update() {
  if (is_stopped_) return;
  CheckpointIfDue();
  GrowIfDue();
  ShrinkIfDue();
  CleanIfDue();
  FailIfStalled();
}

// Grows with the log, so that a small store stays small and a busy one never waits.
std::size_t SpaceManager::GetFreeTarget() const {
  return kMinFreeTarget + std::min<std::size_t>(parts_.segments.allocated_count() / 16, 32);
}

void SpaceManager::StartJob(bool& is_running, Task<Status> job) {
  is_running = true;
  jobs_.Spawn(std::move(job), [this, &is_running](const Status& status) {
    is_running = false;
    if (!status.ok()) return parts_.listener.HandleFailure(status);
    parts_.writer.Resume();
    Update();
  });
}

void SpaceManager::CheckpointIfDue() {
  if (is_checkpointing_) return;
  Duration interval = Duration::max();
  if (parts_.committer.applied_size() - checkpoint_applied_size_ >= options_.checkpoint_size) {
    interval = options_.checkpoint_interval;
  }
  if (parts_.segments.dead_count() > 0) {
    // A checkpoint flushes the index, so it waits until it doubles the segments that data may use.
    const std::size_t free_count = parts_.segments.free_count();
    const bool is_space_low =
        free_count < GetFreeTarget() &&
        free_count <= SegmentTable::kFreeCountForData + parts_.segments.dead_count();
    interval = is_space_low ? 0s : std::min(interval, kReleaseInterval);
  }
  if (parts_.committer.is_index_read_only()) interval = kFullRetryDelay;
  if (interval == Duration::max()) return;
  if (parts_.loop.Now() >= checkpoint_time_ + interval) {
    StartJob(is_checkpointing_, WriteCheckpoint());
  } else if (!checkpoint_timer_.is_pending()) {
    checkpoint_timer_.StartAfter(std::min(interval, kReleaseInterval), [this] { Update(); });
  }
}

Task<Status> SpaceManager::WriteCheckpoint() {
  const std::vector<std::uint32_t> dead_segments = parts_.segments.TakeDeadSegments();
  const LogPosition position = parts_.committer.position();
  checkpoint_time_ = parts_.loop.Now();
  checkpoint_applied_size_ = parts_.committer.applied_size();
  Task<Status> flush = RunOnExecutor(parts_.loop, parts_.executor,
                                     [&index = parts_.index] { return index.Flush(); });
  const Status status = co_await flush;
  if (status.code() == kIndexReadOnlyError) {
    parts_.segments.ReturnDeadSegments(dead_segments);
    co_return Status();
  }
  SF_CO_RETURN_IF_ERROR(status);
  if (parts_.committer.is_index_read_only()) {
    co_await UpdateCountLimit();
    spdlog::info("the file system has space for the index again");
    parts_.committer.set_index_read_only(false);
    parts_.committer.Start();
  }
  // Reusing a segment cuts the chain of batches. A replay into an empty index must then end before
  // the superblock's `flushed_position`, or it would pass as complete.
  SF_CO_RETURN_IF_ERROR(co_await parts_.superblock.RecordCheckpoint(position));
  parts_.segments.Release(dead_segments);
  co_return Status();
}

void SpaceManager::GrowIfDue() {
  const SegmentTable& segments = parts_.segments;
  const std::size_t available_count = segments.free_count() + segments.dead_count();
  const std::size_t target = GetFreeTarget();
  if (is_resizing_ || available_count >= target || segments.GetGrowthLimit() == 0) return;
  // Overshoots, because fallocate waits for the file's direct I/O to drain.
  const std::size_t count = 2 * target - kMinFreeTarget - available_count;
  StartJob(is_resizing_, Grow(std::min<std::size_t>(count, segments.GetGrowthLimit())));
}

void SpaceManager::ShrinkIfDue() {
  SegmentTable& segments = parts_.segments;
  if (is_resizing_ || !segments.RemoveExcessSegment()) return;
  confirmed_count_ = std::min(confirmed_count_, segments.allocated_count());
  StartJob(is_resizing_,
           parts_.device.Truncate(geometry_.GetDiskOffset(segments.allocated_count(), 0)));
}

Task<Result<bool>> SpaceManager::AllocateUpTo(std::uint32_t total_count) {
  if (total_count <= confirmed_count_) co_return true;
  const std::uint64_t offset = geometry_.GetDiskOffset(confirmed_count_, 0);
  const Status status =
      co_await parts_.device.Allocate(offset, geometry_.GetDiskOffset(total_count, 0) - offset);
  if (status.code() == ENOSPC || status.code() == EDQUOT || status.code() == EFBIG) co_return false;
  if (!status.ok()) co_return Status(EIO, status.message());
  confirmed_count_ = total_count;
  co_return true;
}

Task<Status> SpaceManager::Grow(std::uint32_t count) {
  for (; count > 0; count /= 2) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_allocated,
                           co_await AllocateUpTo(parts_.segments.allocated_count() + count));
    if (!is_allocated) continue;
    parts_.segments.AddSegments(count);
    co_return Status();
  }
  parts_.segments.SetGrowthEnabled(false);
  growth_timer_.StartAfter(kFullRetryDelay, [this] { parts_.segments.SetGrowthEnabled(true); });
  co_return Status();
}

void SpaceManager::CleanIfDue() {
  const SegmentTable& segments = parts_.segments;
  // A purge frees space without moving anything.
  if (is_cleaning_ || parts_.committer.is_purging() || parts_.committer.is_index_read_only()) {
    return;
  }
  std::optional<SegmentUsage> victim = segments.ChooseExcessVictim();
  if (!victim) victim = ChooseEmptiestVictim();
  if (!victim && !quarantine_timer_.is_pending()) {
    victim = segments.FindQuarantined(last_failed_segment_);
  }
  if (victim) StartJob(is_cleaning_, Clean(*victim));
}

std::optional<SegmentUsage> SpaceManager::ChooseEmptiestVictim() const {
  const SegmentTable& segments = parts_.segments;
  const std::size_t available_count = segments.free_count() + segments.dead_count();
  if (segments.GetGrowthLimit() > 0 || available_count >= GetFreeTarget()) return std::nullopt;
  const bool is_urgent =
      parts_.writer.is_blocked() && available_count < SegmentTable::kFreeCountForData;
  // The segments of a file that is being overwritten die by themselves, a little later. So the more
  // segments are still available, the emptier a victim must be.
  const std::size_t spare_count = available_count - std::min(available_count, kMinFreeTarget);
  const double shortage =
      spare_count == 0 ? 1 : 1 - 1.0 * spare_count / (GetFreeTarget() - kMinFreeTarget);
  const double max_live_fraction = is_urgent ? 1 : shortage * shortage * kMaxLiveFraction;
  return segments.ChooseVictim(max_live_fraction);
}

Task<Status> SpaceManager::Clean(SegmentUsage victim) {
  const Status status = co_await parts_.cleaner.Clean(victim);
  // A segment that died meanwhile may have been reused, which explains any error.
  if (parts_.segments.Quarantine(victim) && !is_stopped_) {
    spdlog::error("segment={} cannot be cleaned: {}", victim.segment, status.message());
  }
  if (parts_.segments.GetLiveSize(victim) != 0) {
    last_failed_segment_ = victim.segment;
    quarantine_timer_.StartAfter(kCleaningRetryDelay, [this] { Update(); });
  }
  co_return Status();
}

void SpaceManager::FailIfStalled() {
  LogWriter& writer = parts_.writer;
  const bool can_progress = is_checkpointing_ || is_resizing_ ||
                            (is_cleaning_ && !writer.is_exhausted()) ||
                            !parts_.committer.is_idle() || !writer.is_idle();
  if (!writer.is_blocked() || can_progress) return;
  for (AppendTicket& ticket : writer.TakeBlocked()) {
    parts_.listener.FinishAppend(std::move(ticket),
                                 MakeError(ENOSPC, "the disk is full: no segment can be freed"));
  }
}

}  // namespace stripeflow
