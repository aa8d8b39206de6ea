#include "redundancy/unconfirmed_writes/failed_write_protector.h"

#include "redundancy/extents.h"
#include "redundancy/reconciler/reconcile_range.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// Longer than a write waits for a failover.
constexpr Duration kMaxConfirmationTimeout = 30s;
constexpr Duration kRoundInterval = 2s;
constexpr Duration kMaxRetryDelay = 16s;
constexpr std::size_t kConcurrentFileCount = 16;
constexpr std::size_t kConcurrentRegionCount = 16;

}  // namespace

FailedWriteProtector::FailedWriteProtector(RedundancyContext& context,
                                           UnconfirmedFragments& unconfirmed)
    : context_(context), unconfirmed_(unconfirmed) {
  if (context.settings.redundancy == Redundancy::kParity) tasks_.Spawn(ProtectPeriodically());
}

bool FailedWriteProtector::HasBacklog() const {
  const TimePoint time = context_.loop.Now() - context_.settings.GetVersionLifetime();
  return unconfirmed_.unlisted_versions() || !unconfirmed_.ListAdmittedBefore(time).empty();
}

Task<> FailedWriteProtector::ProtectPeriodically() {
  const Duration timeout =
      std::min(kMaxConfirmationTimeout, context_.settings.GetVersionLifetime() / 2);
  while (true) {
    co_await SleepFor(context_.loop, kRoundInterval);
    co_await ProtectAdmittedFragments(context_.loop.Now() - timeout);
    const auto versions = unconfirmed_.unlisted_versions();
    // A repair still adds fragments, and its own passes leave little to protect.
    if (!versions || context_.repair.IsRepairing()) continue;
    const Status status = co_await ProtectRecentFiles(*versions);
    if (status.ok()) unconfirmed_.ConfirmUnlistedVersions(*versions);
  }
}

Task<> FailedWriteProtector::ProtectAdmittedFragments(TimePoint end_time) {
  std::map<FileId, OffsetsByRegion> offsets;
  for (const auto& [file, key] : unconfirmed_.ListAdmittedBefore(end_time)) {
    AddToHull(offsets[file][key.offset / GetRegionSize(context_)], {key.offset, 1});
  }
  auto next_file = offsets.begin();
  const auto protect_next_file = [&](std::size_t /*index*/) -> Task<> {
    const auto& [file, regions] = *next_file++;
    const bool is_protected = co_await ProtectRegions(file, regions, end_time);
    if (is_protected) unconfirmed_.ConfirmAdmittedBefore(file, end_time);
  };
  co_await ForEachConcurrently(offsets.size(), kConcurrentFileCount, protect_next_file);
}

// A pass locks its whole range, and these go first. The writes may still be waiting for space, so a
// request that spans all regions would stop the passes that free it.
Task<bool> FailedWriteProtector::ProtectRegions(FileId file, const OffsetsByRegion& regions,
                                                TimePoint change_time) {
  bool is_protected = true;
  auto next_region = regions.begin();
  const auto protect_next_region = [&](std::size_t /*index*/) -> Task<> {
    const Extent offsets = *next_region++->second;
    const Status status = co_await ProtectOffsets(file, offsets, change_time);
    is_protected &= status.ok();
  };
  co_await ForEachConcurrently(regions.size(), kConcurrentRegionCount, protect_next_region);
  co_return is_protected;
}

Task<Status> FailedWriteProtector::ProtectRecentFiles(UnconfirmedFragments::VersionRange versions) {
  Store& store = context_.store;
  co_await store.WaitForPendingAppends();
  const std::size_t limit = context_.options.page_size;
  const LogPosition min_position = store.GetVariable(Variable::kStablePosition);
  for (FileId cursor = 0;;) {
    SF_CO_ASSIGN_OR_RETURN(const auto files, co_await store.ListFiles(cursor, limit, min_position));
    const auto protect_file = [&](std::size_t index) -> Task<Status> {
      const FileId file = files[index].file;
      SF_CO_ASSIGN_OR_RETURN(const auto offsets, co_await FindOffsets(file, versions));
      if (!offsets) co_return Status();
      co_return co_await ProtectOffsets(file, *offsets, versions.change_time);
    };
    SF_CO_RETURN_IF_ERROR(co_await TryForEach(files.size(), kConcurrentFileCount, protect_file));
    if (files.size() < limit) co_return Status();
    cursor = files.back().file + 1;
  }
}

Task<Result<std::optional<Extent>>> FailedWriteProtector::FindOffsets(
    FileId file, UnconfirmedFragments::VersionRange versions) {
  const std::size_t limit = context_.options.page_size;
  std::optional<Extent> offsets;
  for (FragmentKey cursor{context_.server_id()};;) {
    const TimePoint start_time = context_.loop.Now();
    SF_CO_ASSIGN_OR_RETURN(const auto fragments,
                           co_await context_.store.ListFragments(file, cursor, limit));
    for (const StoredFragment& stored : fragments) {
      const FragmentKey key = stored.entry.fragment.GetKey();
      if (key.home != context_.server_id()) co_return offsets;
      if (versions.Contains(key.version)) AddToHull(offsets, {key.offset, 1});
      cursor = GetNextKey(key);
    }
    if (fragments.size() < limit) co_return offsets;
    co_await context_.throttle.YieldToForeground(start_time);
  }
}

Task<Status> FailedWriteProtector::ProtectOffsets(FileId file, Extent offsets,
                                                  TimePoint change_time) {
  const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(file);
  Status status = layout.status();
  // A read error may be transient, so unreadable data gets a few more passes.
  for (Duration delay = 1s; status.ok(); delay *= 2) {
    ReconcileProgress progress{
        .range = {{offsets.offset}, {offsets.end()}}, .skips_protected = true, .is_repair = true};
    status = co_await ReconcileRange(context_, file, GetCoordinator(**layout, context_.server_id()),
                                     change_time, progress);
    if (!progress.has_unreadable_data || delay > kMaxRetryDelay) break;
    co_await SleepFor(context_.loop, delay);
    change_time = context_.loop.Now();
  }
  co_return status.code() == ESTALE ? Status() : status;
}

}  // namespace stripeflow
