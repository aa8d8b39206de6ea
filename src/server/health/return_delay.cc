#include "server/health/return_delay.h"

#include "protocol/shard_map.h"
#include "protocol/status_messages.h"

namespace stripeflow {
namespace {

// In lease durations.
constexpr int kMinIdleLeaseCount = 3;
constexpr int kFirstAbsenceLeaseCount = 30;
constexpr int kDecayLeaseCount = 30;
constexpr std::uint32_t kMaxDoublingCount = 4;
constexpr std::uint64_t kMinRoomCapacityDivisor = 16;

// Whether another server has a pending repair, and a random live disk is too full for repairs.
Task<bool> CheckRepairLacksRoom(EventLoop& loop, Network& network, const ServerOptions& options,
                                const ClusterView& view) {
  if (!IsOtherServerRepairing(view, options.server_id)) co_return false;
  const ServerInfo& server = view.servers[loop.GenerateRandom() % view.servers.size()];
  if (!server.HasLiveDisk()) co_return false;
  Channel channel(loop, network, {.secret = options.cluster_key}, server.address, server.id);
  const StatusRequest request;
  const Result<ServerStatus> status =
      co_await channel.Call(request, loop.Now() + kHeartbeatInterval);
  co_return status.ok() && status->space.available_bytes + status->space.reserved_bytes <
                               status->space.capacity_bytes / kMinRoomCapacityDivisor;
}

}  // namespace

std::uint32_t DecayReturnCount(std::uint32_t delayed_return_count, Duration service_time,
                               const ClusterSettings& settings) {
  const std::int64_t step_count = service_time / (kDecayLeaseCount * settings.GetLeaseDuration());
  return delayed_return_count - std::min<std::int64_t>(delayed_return_count, step_count);
}

Task<> WaitBeforeReturn(MetaClient& meta, Network& network, const ServerOptions& options,
                        Health cause, std::uint32_t delayed_return_count) {
  EventLoop& loop = meta.loop();
  const ServerId id = options.server_id;
  const TimePoint start_time = loop.Now();
  const std::uint32_t early_attempt_count = cause == Health::kUnreachable ? 1 : 0;
  const bool is_early_attempt = delayed_return_count < early_attempt_count;
  const std::uint32_t doubling_count =
      is_early_attempt ? 0 : delayed_return_count - early_attempt_count;
  const int absence_lease_count = is_early_attempt ? kMinIdleLeaseCount : kFirstAbsenceLeaseCount;
  TimePoint activity_time = start_time;
  std::uint64_t activity_count = 0;
  while (true) {
    co_await SleepFor(loop, kHeartbeatInterval);
    const auto view = co_await meta.GetView(Duration::zero(), TimePoint::max());
    const ServerInfo* owner = view.ok() ? (*view)->FindServer(id) : nullptr;
    if (owner == nullptr) co_return;
    const bool can_fail_over = CanFailOver(**view, id);
    if (!can_fail_over && !owner->shard.is_rebuilt) co_return;
    // Another process has replaced this one, which the next registration reports.
    if (!owner->IsActing() && owner->is_live) co_return;
    Channel channel(loop, network, {.secret = options.cluster_key}, owner->address, id);
    const Duration lease_duration = (*view)->settings.GetLeaseDuration();
    if (!CanWriteWithout(**view, id) &&
        loop.Now() - start_time > kMinIdleLeaseCount * lease_duration)
      co_return;
    // If the server is still unfit, it could not give the shard up again. But a repair that waits
    // for the room that the shard's copies take would keep it away for ever.
    if (!can_fail_over) {
      const bool lacks_room = co_await CheckRepairLacksRoom(loop, network, options, **view);
      if (!lacks_room) continue;
    }
    // An attempt would interrupt or undo the rebuild.
    if (cause == Health::kDiskFull && owner->shard.is_rebuild_due) continue;
    const StatusRequest request;
    const Result<ServerStatus> status = co_await channel.Call(request, loop.Now() + lease_duration);
    if (!status.ok()) continue;
    const std::uint64_t count = status->reads.completed_count + status->handoff.handed_off_bytes;
    if (std::exchange(activity_count, count) != count || cause == Health::kDiskFull)
      activity_time = loop.Now();
    const Duration unit = lease_duration * (1 << std::min(doubling_count, kMaxDoublingCount));
    if (loop.Now() - activity_time > kMinIdleLeaseCount * unit ||
        loop.Now() - start_time > absence_lease_count * unit) {
      co_return;
    }
  }
}

}  // namespace stripeflow
