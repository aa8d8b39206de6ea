#include "redundancy/reconciler/reconcile_range.h"

#include <set>

#include "base/task_group.h"
#include "protocol/shard_map.h"
#include "redundancy/extents.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxConcurrentRegionCount = 64;
constexpr std::size_t kConcurrentCallCount = 64;
// A range without an end gets one after this many windows.
constexpr std::size_t kMaxUnboundedWindowCount = 2;

// Returns a bound above `start_offset` that no fragment or member has reached at the start of the
// call. Later ones need no pass, since their writers protect them.
Task<Result<WindowBound>> FindEndOfRecords(RedundancyContext& context, FileId file,
                                           std::uint64_t start_offset) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context.layouts.GetLayout(file));
  std::vector<ServerId> servers = layout->servers;
  if (layout->redundancy != Redundancy::kParity) servers.assign(1, context.server_id());
  std::uint64_t end_bucket = start_offset / kBucketSize + 1;
  const auto raise_end = [&](std::size_t index) -> Task<Status> {
    while (end_bucket <= kMaxFileSize / kBucketSize) {
      const DigestRequest request{file, end_bucket, /*bucket_count=*/0};
      SF_CO_ASSIGN_OR_RETURN(
          const DigestReply reply,
          co_await context.peers.Call(servers[index], request, kDataCallTimeout));
      if (reply.next_offset == kEndOfFile.offset) break;
      // The steps grow, so the search overtakes any writer.
      end_bucket = std::max(end_bucket, reply.next_offset / kBucketSize * 9 / 8 + 1);
    }
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(servers.size(), kConcurrentCallCount, raise_end));
  co_return end_bucket > kMaxFileSize / kBucketSize ? kEndOfFile
                                                    : WindowBound{end_bucket * kBucketSize};
}

class RangeDriver {
 public:
  RangeDriver(RedundancyContext& context, FileId file, ServerId coordinator, TimePoint change_time,
              ReconcileProgress& progress)
      : context_(context),
        file_(file),
        coordinator_(coordinator),
        change_time_(change_time),
        progress_(progress) {}
  RangeDriver(const RangeDriver&) = delete;
  RangeDriver& operator=(const RangeDriver&) = delete;
  ~RangeDriver() {
    if (unfinished_starts_.empty()) return;
    progress_.range.start = std::min(progress_.range.start, *unfinished_starts_.begin());
  }

  Task<Status> Run() {
    WindowRange& range = progress_.range;
    while (range.start < range.end) {
      const std::uint64_t first_offset = range.start.offset;
      const bool compares_digests =
          progress_.skips_protected && range.start >= progress_.unprotected_end;
      SF_CO_RETURN_IF_ERROR(co_await RequestWindow(range, compares_digests));
      const WindowBound end =
          progress_.skips_protected ? std::min(progress_.unprotected_end, range.end) : range.end;
      // In a sparse file, a window spans many regions.
      const std::uint64_t window_size = compares_digests ? 0 : range.start.offset - first_offset;
      SF_CO_RETURN_IF_ERROR(co_await RequestRegions(end, window_size));
    }
    if (!unfinished_starts_.empty()) {
      co_return MakeError(ENOSPC, "a disk has no room for data or parity of file={}", file_);
    }
    co_return Status();
  }

 private:
  // Advances `range`, also past a window that lacks space: later windows may free that space.
  Task<Status> RequestWindow(WindowRange& range, bool compares_digests) {
    const auto start = unfinished_starts_.insert(range.start);
    WeightedSemaphore::Permit permit;
    if (progress_.window_permits != nullptr)
      permit = co_await progress_.window_permits->Acquire(progress_.window_weight);
    const ReconcileRequest request{.file = file_,
                                   .range = range,
                                   .max_age_us = ToMicroseconds(context_.loop.Now() - change_time_),
                                   .skips_protected = compares_digests,
                                   .is_repair = progress_.is_repair,
                                   .is_reclamation = progress_.is_reclamation,
                                   .records_losses = progress_.records_losses,
                                   .share_percent = progress_.share_percent,
                                   .is_optional = progress_.is_optional,
                                   .widens_groups = progress_.widens_groups,
                                   .merges_groups = progress_.merges_groups};
    SF_CO_ASSIGN_OR_RETURN(const ReconcileReply reply,
                           co_await context_.peers.Call(coordinator_, request, kReconcileTimeout));
    if (!reply.lacks_space) unfinished_starts_.erase(start);
    range.start = reply.next;
    // A pass that another caller has requested may also cover the next regions.
    progress_.range.start = std::max(progress_.range.start, reply.next);
    hole_end_ = std::max(hole_end_, reply.next_offset);
    progress_.unprotected_end = std::max(progress_.unprotected_end, reply.unprotected_end);
    if (reply.deferred_offsets) {
      SF_CO_RETURN_IF_ERROR(ValidateOffsets(*reply.deferred_offsets));
      AddToHull(progress_.deferred_offsets, *reply.deferred_offsets);
    }
    progress_.has_unreadable_data |= reply.has_unreadable_data;
    progress_.has_narrow_groups |= reply.has_narrow_groups;
    // Otherwise the passes would follow a file that grows faster than they advance.
    if (++window_count_ == kMaxUnboundedWindowCount && reply.next < kEndOfFile &&
        progress_.range.end.offset >= kMaxFileSize) {
      SF_CO_ASSIGN_OR_RETURN(
          const WindowBound end,
          co_await FindEndOfRecords(context_, file_, progress_.range.start.offset));
      progress_.range.end = std::min(progress_.range.end, end);
    }
    co_return Status();
  }

  // The end of the file is unknown, so the concurrency starts low.
  Task<Status> RequestRegions(WindowBound end, std::uint64_t min_size) {
    const std::uint64_t region_size = GetRegionSize(context_);
    const std::uint64_t step = std::max<std::uint64_t>(min_size / region_size, 1) * region_size;
    WindowBound& start = progress_.range.start;
    TaskGroup regions(context_.loop);
    for (std::size_t count = 0; start < std::min(end, progress_.range.end); ++count) {
      WindowRange region{start, end};
      const std::uint64_t offset = std::max(start.offset, hole_end_);
      if (offset < kMaxFileSize && step < kMaxFileSize) {
        region.end = std::min(end, WindowBound{offset / step * step + step});
      }
      start = region.end;
      regions.Spawn(RequestRegion(region));
      SF_CO_RETURN_IF_ERROR(co_await regions.Wait(std::min(count / 2, kMaxConcurrentRegionCount)));
    }
    co_return co_await regions.Wait();
  }

  Task<Status> RequestRegion(WindowRange region) {
    while (region.start < region.end) {
      SF_CO_RETURN_IF_ERROR(co_await RequestWindow(region, /*compares_digests=*/false));
    }
    co_return Status();
  }

  RedundancyContext& context_;
  const FileId file_;
  const ServerId coordinator_;
  const TimePoint change_time_;
  ReconcileProgress& progress_;
  std::multiset<WindowBound> unfinished_starts_;
  // No fragment starts between the requested ranges and this offset. Groups may still name some, so
  // the hole joins the next region.
  std::uint64_t hole_end_ = 0;
  std::size_t window_count_ = 0;
};

}  // namespace

Task<Status> ReconcileRange(RedundancyContext& context, FileId file, ServerId coordinator,
                            TimePoint change_time, ReconcileProgress& progress) {
  RangeDriver driver(context, file, coordinator, change_time, progress);
  const Status status = co_await driver.Run();
  if (status.ok() || context.peers.view().restore_state == RestoreState::kNone) co_return status;
  // A restored etcd lists deleted files, which may have too few disks left for a pass.
  const Result<FileState> state = co_await context.store.GetFileState(file);
  if (state.ok() && state->is_deleted) co_return MakeError(ESTALE, "file={} is deleted", file);
  const Result<LayoutPtr> layout = co_await context.layouts.GetLayout(file);
  if (layout.ok())
    SF_CO_RETURN_IF_ERROR(CheckServersNotRetired(context.peers.view(), file, **layout));
  co_return status;
}

}  // namespace stripeflow
