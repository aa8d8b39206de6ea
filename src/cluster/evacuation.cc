#include "cluster/evacuation.h"

#include <thread>

#include "config/units.h"
#include "protocol/placement.h"
#include "protocol/rebuild_reserve.h"
#include "protocol/shard_map.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 1min;
constexpr Duration kSnapshotTimeout = 3s;
constexpr Duration kPollInterval = 200ms;

// Refuses what would leave the shard without its disk and never finish.
Status CheckCluster(const ClusterSnapshot& snapshot, const ServerSnapshot& drained) {
  const ServerId id = drained.info.id;
  if (drained.info.shard.is_rebuilt) return {};
  std::vector<SpaceStatus> spaces;
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.info.id == id) continue;
    if (LacksDisk(server.info) && !snapshot.view.AreLostTogether(server.info.id, id)) {
      return MakeError(EHOSTDOWN, "server {} is {}; restart or replace it first", server.info.id,
                       server.GetState());
    }
    if (server.IsServing()) spaces.push_back(server.status->space);
  }
  const SpaceStatus total = SumSpace(spaces);
  const std::uint64_t used_bytes = drained.status.ok() ? drained.status->space.used_bytes : 0;
  if (HasRoomForRebuild(total, used_bytes)) return {};
  return MakeError(ENOSPC, "server {} uses {}, and the others have only {} available", id,
                   FormatSize(used_bytes),
                   FormatSize(total.available_bytes + total.reserved_bytes));
}

}  // namespace

bool CanEvacuate(const ClusterView& view, const Layout& layout, ServerId server) {
  const auto keeps_disk = [&](ServerId id) {
    const ServerInfo* info = view.FindServer(id);
    return id != server && info != nullptr && !info->IsActing() && !info->shard.is_evacuating;
  };
  std::vector<ServerId> remaining = layout.servers;
  std::erase_if(remaining, std::not_fn(keeps_disk));
  return view.has_failover && Placement(view, layout).CountDomains(remaining) >= 2;
}

Status EvacuateServer(ClusterMonitor& monitor, ServerId server,
                      const std::function<Status(const RebuildStatus&)>& on_progress) {
  for (bool is_requested = false;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterSnapshot snapshot = monitor.TakeSnapshot(kSnapshotTimeout);
    if (!is_requested) SF_RETURN_IF_ERROR(snapshot.metadata_status);
    const ServerSnapshot* drained = snapshot.FindServer(server);
    if (drained == nullptr) return MakeError(ENXIO, "server {} is not in the cluster", server);
    const ShardState& shard = drained->info.shard;
    if (!std::exchange(is_requested, true)) {
      SF_RETURN_IF_ERROR(CheckCluster(snapshot, *drained));
      const SetDrainingRequest request{.server = server, .evacuates = true};
      SF_RETURN_IF_ERROR(monitor.CallMeta(request, kCallTimeout));
    } else if (snapshot.metadata_status.ok() && !shard.is_evacuating) {
      return MakeError(ECANCELED, "the drain of server {} was cancelled", server);
    } else if (shard.is_rebuilt && drained->info.IsActing()) {
      return {};
    }
    SF_RETURN_IF_ERROR(
        on_progress(drained->status.ok() ? drained->status->rebuild : RebuildStatus()));
  }
}

}  // namespace stripeflow
