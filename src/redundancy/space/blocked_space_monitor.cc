#include "redundancy/space/blocked_space_monitor.h"

#include "protocol/rebuild_messages.h"

namespace stripeflow {
namespace {

// With less than this part of its capacity blocked, a full disk is full of live data.
constexpr std::uint64_t kMinBlockedCapacityDivisor = 32;
// A measurement scans the index, so the next one waits for this multiple of its duration.
constexpr int kMeasurementPauseFactor = 16;
constexpr Duration kMaxMeasurementPause = 1min;

bool IsUnavailable(const ServerInfo& server) { return !server.is_live || server.HasAbsentDisk(); }

}  // namespace

Task<Result<std::uint64_t>> CountDeadBytes(RedundancyContext& context, FileId file,
                                           WindowRange range, std::uint64_t limit) {
  std::uint64_t dead_bytes = 0;
  while (range.start < range.end && dead_bytes < limit) {
    const Result<LocalWindow> window = co_await ListWindow(context.store, file, context.server_id(),
                                                           range, context.options.page_size);
    if (window.status().code() == ESTALE) break;
    SF_CO_RETURN_IF_ERROR(window.status());
    dead_bytes += window->dead_bytes;
    range.start = window->end;
  }
  co_return dead_bytes;
}

BlockedSpaceMonitor::BlockedSpaceMonitor(RedundancyContext& context, const ChangeTracker& tracker)
    : context_(context), tracker_(tracker) {
  if (!context.IsActing() && context.settings.redundancy == Redundancy::kParity)
    tasks_.Spawn(Run());
}

Task<> BlockedSpaceMonitor::Run() {
  EventLoop& loop = context_.loop;
  BlockedSpace blocked;
  for (TimePoint measurement_time = TimePoint::min();;) {
    co_await SleepFor(loop, kHeartbeatInterval);
    const StoreStatistics space = context_.store.GetStatistics();
    if (space.used_bytes < space.available_bytes ||
        std::ranges::none_of(context_.peers.view().servers, IsUnavailable)) {
      blocked = {};
      EndBlocking();
      continue;
    }
    const std::uint64_t min_bytes = space.capacity_bytes / kMinBlockedCapacityDivisor + 1;
    const std::uint64_t rebuild_bytes = std::max(min_bytes, space.available_bytes);
    if (const TimePoint start_time = loop.Now(); start_time >= measurement_time) {
      Result<BlockedSpace> measured = co_await MeasureBlockedSpace(rebuild_bytes);
      if (measured.ok()) blocked = std::move(*measured);
      measurement_time = loop.Now() + std::min(kMeasurementPauseFactor * (loop.Now() - start_time),
                                               kMaxMeasurementPause);
    }
    if (blocked.dead_bytes < min_bytes) {
      EndBlocking();
      continue;
    }
    blocked_end_time_ = TimePoint::max();
    blocking_server_ = *blocked.servers.begin();
    if (blocked.dead_bytes >= rebuild_bytes) co_await StartRebuilds(blocked.servers);
  }
}

void BlockedSpaceMonitor::EndBlocking() {
  blocked_end_time_ =
      std::min(blocked_end_time_, context_.loop.Now() + context_.settings.GetLeaseDuration());
}

Task<Result<BlockedSpaceMonitor::BlockedSpace>> BlockedSpaceMonitor::MeasureBlockedSpace(
    std::uint64_t limit) {
  const auto ranges = tracker_.ListPendingRanges();
  if (!ranges) co_return MakeError(kRetryError, "the sweep of all files has not ended");
  BlockedSpace blocked;
  for (const auto& [file, range] : *ranges) {
    if (blocked.dead_bytes >= limit) break;
    const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(file);
    if (layout.status().code() == ESTALE) continue;
    SF_CO_RETURN_IF_ERROR(layout.status());
    std::vector<ServerId> servers = (*layout)->servers;
    std::erase_if(servers, [this](ServerId id) {
      const ServerInfo* server = context_.peers.view().FindServer(id);
      return server == nullptr || !IsUnavailable(*server);
    });
    if (servers.empty()) continue;
    SF_CO_ASSIGN_OR_RETURN(
        const std::uint64_t dead_bytes,
        co_await CountDeadBytes(context_, file, range, limit - blocked.dead_bytes));
    blocked.dead_bytes += dead_bytes;
    if (dead_bytes != 0) blocked.servers.insert(servers.begin(), servers.end());
  }
  co_return blocked;
}

Task<> BlockedSpaceMonitor::StartRebuilds(const std::set<ServerId>& servers) {
  for (const ServerId id : servers) {
    const ServerInfo* server = context_.peers.view().FindServer(id);
    if (server == nullptr || !server->HasAbsentDisk() || server->shard.is_rebuild_due) continue;
    // Each round repeats it, which covers a failure and a change of the acting owner.
    const StartRebuildRequest request{server->incarnation};
    std::ignore = co_await context_.peers.Call(id, request, kIndexCallTimeout);
  }
}

}  // namespace stripeflow
