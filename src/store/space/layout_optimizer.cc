#include "store/space/layout_optimizer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "store/index/index_queries.h"

namespace stripeflow {
namespace {

// A limit can appear at any time, and a checkpoint's large writes do not reveal it.
constexpr Duration kMaxProbeAge = 10s;
// After a start, the disk must be idle this many times as long: the jobs restart too, and a log
// that is partly rewritten suits neither the writers' order nor another one.
constexpr int kStartDelayFactor = 6;
// The runs of one query, and the part of the read cache that they may pin.
constexpr std::size_t kMaxRunCount = 128;
constexpr std::size_t kCacheDivisor = 2;
// What a client's write can find ahead of it.
constexpr std::size_t kMaxMoveSize = 2 * kMiB;
// The progress is saved after this many segments.
constexpr std::uint64_t kSaveInterval = 64;
// A segment with less than this fraction of live data is cleaned.
constexpr std::uint32_t kSparseDivisor = 4;
constexpr Duration kPollInterval = 100ms;

}  // namespace

LayoutOptimizer::LayoutOptimizer(Parts parts, const LogGeometry& geometry,
                                 const StoreOptions& options)
    : parts_(std::move(parts)),
      geometry_(geometry),
      idle_time_(options.rewrite_idle_time),
      timer_(parts_.loop) {}

void LayoutOptimizer::Start(std::uint64_t generation) {
  done_generation_ = saved_generation_ = generation;
  is_enabled_ = true;
  interruption_time_ = parts_.loop.Now();
  ScheduleResumption(interruption_time_ + kStartDelayFactor * idle_time_);
}

void LayoutOptimizer::Stop() {
  is_enabled_ = false;
  task_.CancelAll();
  timer_.Cancel();
}

void LayoutOptimizer::Interrupt() {
  if (!is_enabled_) return;
  interruption_time_ = parts_.loop.Now();
  task_.CancelAll();
  if (!timer_.is_pending()) ScheduleResumption(interruption_time_ + idle_time_);
}

std::uint64_t LayoutOptimizer::GetRemainingSize() const {
  // A pass continues even if its own load changes the disk's estimated limits.
  if (!is_enabled_ || (!last_generation_ && !parts_.device.scheduler().NeedsLargeReads())) return 0;
  const std::uint64_t generation = last_generation_.value_or(parts_.segments.head().generation - 1);
  const std::uint64_t segment_count = generation - std::min(generation, done_generation_);
  return std::min(segment_count * geometry_.segment_size, parts_.segments.live_size());
}

void LayoutOptimizer::ScheduleResumption(TimePoint time) {
  timer_.StartAt(time, [this, time] {
    const TimePoint idle_time = interruption_time_ + idle_time_;
    if (time < idle_time) return ScheduleResumption(idle_time);
    // The requests of an interrupted attempt would otherwise pile up on a slow disk.
    if (!parts_.device.scheduler().IsIdle())
      return ScheduleResumption(parts_.loop.Now() + kPollInterval);
    task_.Spawn(OptimizeSegments(), [](const Status& status) {
      if (!status.ok()) spdlog::warn("rewriting by file has stopped: {}", status.message());
    });
  });
}

Task<Status> LayoutOptimizer::OptimizeSegments() {
  const std::uint64_t last_generation = parts_.segments.head().generation - 1;
  const IoScheduler& scheduler = parts_.device.scheduler();
  // Reads can reveal a limit that has appeared since the rewrite was declined.
  const bool is_declined = last_generation <= declined_generation_ && !scheduler.NeedsLargeReads();
  if (last_generation <= done_generation_ || is_declined) co_return Status();
  const TimePoint probe_time = scheduler.model().probe_time() + kMaxProbeAge;
  if (!scheduler.NeedsLargeReads()) co_await SleepUntil(parts_.loop, probe_time);
  if (parts_.loop.Now() >= probe_time) co_await parts_.device.Probe();
  if (!scheduler.NeedsLargeReads()) {
    declined_generation_ = last_generation;
    co_return Status();
  }

  // The head segment comes last, if the copies have filled it by then.
  last_generation_ = parts_.segments.head().generation;
  const ScopeExit end_pass([this] { last_generation_.reset(); });
  std::vector<SegmentUsage> usages = parts_.segments.ListUsedSegments();
  std::ranges::sort(usages, {}, &SegmentUsage::generation);
  for (const SegmentUsage& usage : usages) {
    if (usage.generation <= done_generation_) continue;
    if (usage.generation >= parts_.segments.head().generation) break;
    SF_CO_RETURN_IF_ERROR(co_await OptimizeSegment(usage));
    done_generation_ = usage.generation;
    if (done_generation_ < saved_generation_ + kSaveInterval) continue;
    parts_.save_generation(saved_generation_ = done_generation_);
  }
  done_generation_ = parts_.segments.head().generation - 1;
  parts_.save_generation(saved_generation_ = done_generation_);
  co_return Status();
}

Task<Status> LayoutOptimizer::OptimizeSegment(SegmentUsage usage) {
  BatchReader reader(parts_.device, geometry_);
  LogCursor cursor{.generation = usage.generation, .segment = usage.segment};
  std::set<RunKey> keys;
  while (cursor.segment == usage.segment && parts_.segments.GetLiveSize(usage) != 0) {
    SF_CO_ASSIGN_OR_RETURN(std::optional<LogBatch> batch, co_await reader.ReadBatch(cursor));
    // The segment has been reused, or its header is damaged.
    if (!batch) co_return Status();
    cursor = batch->header.next;
    auto query = parts_.queries.Run([batch = std::move(*batch)](IndexSnapshot& snapshot) {
      return ListWrittenRuns(snapshot, batch);
    });
    SF_CO_ASSIGN_OR_RETURN(const std::vector<RunKey> written_keys, co_await query);
    keys.insert(written_keys.begin(), written_keys.end());
    if (keys.size() < kMaxRunCount && cursor.segment == usage.segment) continue;
    std::vector<RunKey> sorted_keys(keys.begin(), keys.end());
    keys.clear();
    SF_CO_RETURN_IF_ERROR(co_await RewriteRuns(std::move(sorted_keys)));
  }
  const std::uint64_t live_size = parts_.segments.GetLiveSize(usage);
  if (live_size == 0 || live_size >= geometry_.segment_size / kSparseDivisor) co_return Status();
  // What remains is mostly parity. If it cannot move, the space manager's cleaner reports that.
  co_await WaitForFreeSegments();
  std::ignore = co_await parts_.cleaner.Clean(usage);
  co_return Status();
}

// Data that has been moved starts no rewrite, so each fragment causes at most one.
Result<std::vector<LayoutOptimizer::RunKey>> LayoutOptimizer::ListWrittenRuns(
    IndexSnapshot& snapshot, const LogBatch& batch) {
  std::vector<RunKey> keys;
  for (std::size_t index = 0; index < batch.addresses.size(); ++index) {
    const LogEntry& entry = batch.header.entries[index];
    const auto* put = std::get_if<PutFragment>(&entry.record);
    if (put == nullptr || entry.source || entry.data_size == 0) continue;
    const FragmentKey key = put->entry.fragment.GetKey();
    SF_ASSIGN_OR_RETURN(const auto stored, index_queries::GetFragment(snapshot, put->file, key));
    if (!stored || stored->address != batch.addresses[index]) continue;
    keys.emplace_back(put->file, key.home, GetRunRange(key.offset).offset);
  }
  return keys;
}

Result<std::vector<LayoutOptimizer::Run>> LayoutOptimizer::FindScatteredRuns(
    IndexSnapshot& snapshot, const std::vector<RunKey>& keys, std::size_t max_fragment_count) {
  std::vector<Run> runs;
  for (const auto& [file, home, offset] : keys) {
    SF_ASSIGN_OR_RETURN(RangeSnapshot found,
                        index_queries::FindFragments(snapshot, file, home, {GetRunRange(offset)}));
    KeepReadableFragments(found.fragments);
    const std::span<const StoredFragment> run = FindRun(found.fragments, offset);
    if (run.size() > max_fragment_count || !IsScattered(run)) continue;
    runs.push_back({file, {run.begin(), run.end()}});
  }
  return runs;
}

Task<Status> LayoutOptimizer::RewriteRuns(std::vector<RunKey> keys) {
  // A fragment can span two slots.
  const std::size_t max_fragment_count = parts_.reader.slot_count() / kCacheDivisor / 2;
  auto query =
      parts_.queries.Run([keys = std::move(keys), max_fragment_count](IndexSnapshot& snapshot) {
        return FindScatteredRuns(snapshot, keys, max_fragment_count);
      });
  SF_CO_ASSIGN_OR_RETURN(std::vector<Run> runs, co_await query);
  for (auto run = runs.begin(); run != runs.end();) {
    std::vector<Run> group;
    for (std::size_t count = 0;
         run != runs.end() && (count += run->fragments.size()) <= max_fragment_count; ++run) {
      group.push_back(std::move(*run));
    }
    SF_CO_RETURN_IF_ERROR(co_await MoveRuns(std::move(group)));
  }
  co_return Status();
}

Task<Status> LayoutOptimizer::MoveRuns(std::vector<Run> runs) {
  std::vector<SegmentCleaner::LiveRecord> records;
  for (const Run& run : runs) {
    for (const StoredFragment& stored : run.fragments) {
      records.push_back(
          {{.record = PutFragment{run.file, stored.entry}, .source = stored.address}});
    }
  }
  // Data that is damaged or has moved meanwhile stays where it is.
  const auto read = [&](std::size_t index) -> Task<> {
    Result<SharedBytes> data = co_await parts_.reader.ReadThroughCache(*records[index].entry.source,
                                                                       /*is_sequential=*/false);
    if (data.ok()) records[index].data = std::move(*data);
  };
  co_await ForEachConcurrently(records.size(), records.size(), read);

  // With a size below that of a segment, the moves open at most one.
  const std::size_t max_size = std::min<std::size_t>(kMaxMoveSize, geometry_.segment_size / 4);
  auto record = records.begin();
  std::vector<SegmentCleaner::LiveRecord> moves;
  std::size_t size = 0;
  for (const Run& run : runs) {
    for (const auto end = record + std::ssize(run.fragments); record != end; ++record) {
      size += record->data.view.size();
      if (!record->data.view.empty()) moves.push_back(std::move(*record));
      const bool ends_run = record + 1 == end;
      if (size < (ends_run ? max_size : 2 * max_size) && record + 1 != records.end()) continue;
      co_await WaitForFreeSegments();
      Task<Status> moving = parts_.cleaner.MoveRecords(std::exchange(moves, {}));
      SF_CO_RETURN_IF_ERROR(co_await moving);
      size = 0;
    }
  }
  co_return Status();
}

// Moves may take the segments that are reserved for the cleaner, so these must not need them.
Task<> LayoutOptimizer::WaitForFreeSegments() {
  while (parts_.segments.free_count() <= SegmentTable::kFreeCountForData) {
    co_await SleepFor(parts_.loop, kPollInterval);
  }
}

}  // namespace stripeflow
