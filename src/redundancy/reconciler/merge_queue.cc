#include "redundancy/reconciler/merge_queue.h"

#include "redundancy/reconciler/job_queue.h"
#include "redundancy/reconciler/reconcile_range.h"

namespace stripeflow {
namespace {

// With less than this part of its capacity free, a disk needs the space more than the bandwidth.
constexpr std::uint64_t kMinFreeCapacityDivisor = 4;

}  // namespace

MergeQueue::MergeQueue(RedundancyContext& context)
    : context_(context), start_time_(context.loop.Now()) {}

void MergeQueue::AddRegion(FileId file, std::uint64_t region) {
  if (change_times_.size() >= JobQueue::kMaxJobCount) return;
  change_times_[{file, region}] = context_.loop.Now();
  if (tasks_.size() == 0) tasks_.Spawn(Run());
}

bool MergeQueue::IsDue() const {
  // After a start, the clients may be about to read their checkpoint.
  const Duration idle_time = kIdlePeriodCount * context_.options.quiet_period;
  if (context_.throttle.IsIdleFor(idle_time) && context_.loop.Now() - start_time_ >= idle_time)
    return true;
  const StoreStatistics space = context_.store.GetStatistics();
  return space.available_bytes < space.capacity_bytes / kMinFreeCapacityDivisor;
}

// One region at a time, so that little is in flight when the clients return.
Task<> MergeQueue::Run() {
  const Duration quiet_period = context_.options.quiet_period;
  std::pair<FileId, std::uint64_t> cursor;
  while (!change_times_.empty()) {
    if (!IsDue()) {
      co_await SleepFor(context_.loop, quiet_period);
      continue;
    }
    const auto next = change_times_.upper_bound(cursor);
    auto entry = change_times_.extract(next != change_times_.end() ? next : change_times_.begin());
    cursor = entry.key();
    const Status status = co_await MergeRegion(cursor.first, cursor.second, entry.mapped());
    if (status.ok() || status.code() == ESTALE) continue;
    change_times_.insert(std::move(entry));
    co_await SleepFor(context_.loop, JobQueue::kMaxRetryDelayCount * quiet_period);
  }
}

Task<Status> MergeQueue::MergeRegion(FileId file, std::uint64_t region, TimePoint change_time) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(file));
  const std::uint64_t size = GetRegionSize(context_);
  ReconcileProgress progress{.range = {{region * size}, {(region + 1) * size}},
                             .is_reclamation = true,
                             .merges_groups = true};
  const ServerId coordinator = GetCoordinator(*layout, context_.server_id());
  co_return co_await ReconcileRange(context_, file, coordinator, change_time, progress);
}

}  // namespace stripeflow
