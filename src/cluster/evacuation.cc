#include "cluster/evacuation.h"

#include <numeric>
#include <thread>

#include "cluster/damaged_files.h"
#include "cluster/drain.h"
#include "cluster/server_paging.h"
#include "config/units.h"
#include "protocol/lost_domains.h"
#include "protocol/peer_messages.h"
#include "protocol/placement.h"
#include "protocol/rebuild_reserve.h"
#include "protocol/shard_map.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 1min;
constexpr Duration kSnapshotTimeout = 3s;
constexpr int kMaxAttemptCount = 3;
constexpr Duration kReturnTimeout = 1min;
constexpr Duration kPollInterval = 200ms;
constexpr std::size_t kConcurrentQueryCount = 256;

// The bytes that each other server receives in an evacuation.
using SpaceDemand = std::map<ServerId, double>;

std::vector<ServerId> ListRemainingServers(const ClusterView& view, const Layout& layout,
                                           ServerId drained) {
  std::vector<ServerId> remaining = layout.servers;
  std::erase_if(remaining, [&](ServerId id) {
    const ServerInfo* info = view.FindServer(id);
    return id == drained || info == nullptr || info->IsActing() || info->shard.is_evacuating;
  });
  return remaining;
}

// A file's records stay within its server set, and its narrower groups need more parity.
SpaceDemand EstimateDemand(const ClusterView& view, const ServerSnapshot& drained,
                           const std::vector<ListedFile>& files,
                           const std::vector<std::uint64_t>& data_sizes) {
  // A spare has no data of its own, so each file also counts as one byte.
  const double total_size =
      std::accumulate(data_sizes.begin(), data_sizes.end(), static_cast<double>(files.size()));
  SpaceDemand demand;
  for (std::size_t index = 0; index < data_sizes.size(); ++index) {
    const Layout& layout = files[index].layout;
    const std::vector<ServerId> remaining = ListRemainingServers(view, layout, drained.info.id);
    const auto get_parity_size = [&](const std::vector<ServerId>& servers) {
      return data_sizes[index] *
             std::max(1.0, layout.stripe_count * GetParityFraction(view, servers));
    };
    // Without a disk of the largest domain, new groups need less parity, but the stored ones stay.
    const double added_parity_size =
        get_parity_size(remaining) - get_parity_size(ListRemainingServers(view, layout, kNoServer));
    const double size = drained.status->space.used_bytes * ((data_sizes[index] + 1) / total_size) +
                        std::max(added_parity_size, 0.0);
    for (const ServerId id : remaining) demand[id] += size / remaining.size();
  }
  return demand;
}

Status CheckFreeSpace(const ClusterSnapshot& snapshot, const SpaceDemand& demand) {
  double pending_size = 0;  // Of other evacuations and rebuilds.
  for (const ServerSnapshot& server : snapshot.servers) {
    if (!server.status.ok()) continue;
    if (server.info.HasAbsentDisk()) pending_size += server.status->rebuild.remaining_bytes;
    if (server.info.shard.is_evacuating) pending_size += server.status->space.used_bytes;
  }
  for (const auto& [id, size] : demand) {
    const ServerSnapshot& server = *snapshot.FindServer(id);
    const auto needed_size = static_cast<std::uint64_t>(size + pending_size / demand.size());
    if (!server.IsServing() || HasRoomForRebuild(server.status->space, needed_size)) continue;
    const SpaceStatus& space = server.status->space;
    return MakeError(
        ENOSPC, "the drain would fill server {}: it gets about {}, and has {} available", id,
        FormatSize(needed_size), FormatSize(space.available_bytes + space.reserved_bytes));
  }
  return {};
}

Status CheckOtherDomainsHaveDisks(const ClusterSnapshot& snapshot, ServerId drained) {
  for (const ServerSnapshot& server : snapshot.servers) {
    if (LacksDisk(server.info) && snapshot.view.MayShareFile(server.info.id, drained) &&
        !snapshot.view.ShareFailureDomain(server.info.id, drained)) {
      return MakeUnhealthyServerError(server);
    }
  }
  return {};
}

// Refuses what would leave the shard without its disk and never finish. `data_sizes` is empty if
// the disk is absent already.
Status CheckCluster(const ClusterSnapshot& snapshot, const ServerSnapshot& drained,
                    const std::vector<ListedFile>& files,
                    const std::vector<std::uint64_t>& data_sizes) {
  const ServerId id = drained.info.id;
  if (!drained.info.is_draining) return MakeCancellationError(id);
  for (const ListedFile& file : files) {
    if (CanEvacuate(snapshot.view, file.layout, id)) continue;
    return MakeError(EAGAIN, "file={} has lost another server meanwhile; repeat the drain",
                     file.id);
  }
  SF_RETURN_IF_ERROR(CheckOtherDomainsHaveDisks(snapshot, id));
  if (drained.info.shard.is_rebuilt || !drained.status.ok()) return {};
  return CheckFreeSpace(snapshot, EstimateDemand(snapshot.view, drained, files, data_sizes));
}

Status ScrubServers(ClusterMonitor& monitor, const std::vector<ServerInfo>& servers,
                    const std::function<Status(const RebuildStatus&)>& on_progress) {
  Status interruption;
  const auto on_page = [&](const ScrubReply& reply) {
    if (interruption.ok()) interruption = on_progress(RebuildStatus());
    return reply.next && interruption.ok() ? std::optional(ScrubRequest{*reply.next})
                                           : std::nullopt;
  };
  const Status status = CallPagesOnServers<ScrubRequest>(monitor, servers, on_page);
  SF_RETURN_IF_ERROR(interruption);
  return status.WithContext("the scrub of the drain is incomplete");
}

// The shard is rebuilt from parity, which a checksum error on another disk would prevent. While the
// drained disk serves, such an error can still be repaired.
Status ScrubOtherServers(ClusterMonitor& monitor, const ClusterView& view, ServerId drained,
                         const std::function<Status(const RebuildStatus&)>& on_progress) {
  std::vector<ServerInfo> servers = view.servers;
  std::erase_if(
      servers, [&](const ServerInfo& server) { return server.id == drained || LacksDisk(server); });
  return ScrubServers(monitor, servers, on_progress);
}

Result<ClusterSnapshot> TakeSnapshotWithServer(ClusterMonitor& monitor, ServerId server) {
  ClusterSnapshot snapshot = monitor.TakeSnapshot(kSnapshotTimeout);
  if (snapshot.FindServer(server) != nullptr) return snapshot;
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  return MakeError(ENXIO, "server {} is not in the cluster", server);
}

// The rebuild of a dead server continues without the data that it cannot recover, and only that
// disk may have it. Servers remember such losses only in memory, so this scrubs first.
Result<bool> HasDamagedFile(ClusterMonitor& monitor, ServerId drained,
                            const std::vector<ListedFile>& files,
                            const std::function<Status(const RebuildStatus&)>& on_progress) {
  SF_ASSIGN_OR_RETURN(const ClusterSnapshot snapshot, TakeSnapshotWithServer(monitor, drained));
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  SF_RETURN_IF_ERROR(CheckOtherDomainsHaveDisks(snapshot, drained));
  std::vector<ServerInfo> servers = snapshot.view.servers;
  std::erase_if(servers, LacksDisk);
  SF_RETURN_IF_ERROR(ScrubServers(monitor, servers, on_progress));
  const DamagedFiles damaged = ListDamagedFiles(monitor, servers, kPageTimeout);
  SF_RETURN_IF_ERROR(damaged.completeness);
  SF_ASSIGN_OR_RETURN(const ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kCallTimeout));
  for (const ServerInfo& server : servers) {
    const ServerInfo* current = view.FindServer(server.id);
    if (current == nullptr || current->incarnation == server.incarnation) continue;
    return MakeError(EAGAIN, "server {} has restarted during the scrub; repeat the drain",
                     server.id);
  }
  return std::ranges::any_of(files, [&](const ListedFile& file) {
    return std::ranges::binary_search(damaged.files, file.id, {}, &ListedFile::id);
  });
}

// The disk of a rebuilt or returning server may still restore a damaged file, but only together
// with the records that the move would leave behind.
Status ScrubBeforeMove(ClusterMonitor& monitor, const ClusterView& view, ServerId drained,
                       const std::vector<ListedFile>& files,
                       const std::function<Status(const RebuildStatus&)>& on_progress) {
  const auto other = std::ranges::find_if(view.servers, [&](const ServerInfo& server) {
    return server.id != drained && !server.shard.is_retired &&
           (server.shard.is_rebuilt || server.needs_repair);
  });
  if (other == view.servers.end()) return ScrubOtherServers(monitor, view, drained, on_progress);
  SF_ASSIGN_OR_RETURN(const bool may_need_disk,
                      HasDamagedFile(monitor, drained, files, on_progress));
  if (!may_need_disk) return {};
  return MakeError(EIO,
                   "a damaged file may need the disks of both server {} and server {}; make the "
                   "latter healthy, or replace the files that \"stripeflow damaged\" lists",
                   drained, other->id);
}

// Whether a server has been rebuilt since `scrubbed_view`, other than by a drain.
Result<bool> HasNewlyRebuiltServer(ClusterMonitor& monitor, const ClusterView& scrubbed_view) {
  SF_ASSIGN_OR_RETURN(const ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kCallTimeout));
  return std::ranges::any_of(view.servers, [&](const ServerInfo& server) {
    const ServerInfo* earlier = scrubbed_view.FindServer(server.id);
    return server.shard.is_rebuilt && !server.shard.is_evacuating && !server.shard.is_retired &&
           earlier != nullptr && !earlier->shard.is_rebuilt;
  });
}

// The request is conditional on the view that was checked, so concurrent drains see each other.
// Returns the view from before the scrub, if one ran while the disk of `server` served.
Result<std::optional<ClusterView>> StartEvacuation(
    ClusterMonitor& monitor, ServerId server, const std::vector<ListedFile>& files,
    const std::function<Status(const RebuildStatus&)>& on_progress) {
  std::vector<std::uint64_t> data_sizes;
  for (std::optional<ClusterView> scrubbed_view;;) {
    SF_ASSIGN_OR_RETURN(const ClusterSnapshot snapshot, TakeSnapshotWithServer(monitor, server));
    SF_RETURN_IF_ERROR(snapshot.metadata_status);
    const ServerSnapshot& drained = *snapshot.FindServer(server);
    if (drained.info.shard.is_evacuating) return scrubbed_view;
    if (data_sizes.empty() && drained.info.HasLiveDisk() && drained.IsServing()) {
      SF_ASSIGN_OR_RETURN(data_sizes, QueryDataSizes(monitor, drained.info, files, kCallTimeout));
    }
    SF_RETURN_IF_ERROR(CheckCluster(snapshot, drained, files, data_sizes));
    if (drained.info.HasLiveDisk() && !scrubbed_view) {
      SF_RETURN_IF_ERROR(ScrubBeforeMove(monitor, snapshot.view, server, files, on_progress));
      scrubbed_view = snapshot.view;
      continue;
    }
    const SetDrainingRequest request{
        .server = server, .evacuates = true, .expected_view_revision = snapshot.view.revision};
    Status status = monitor.CallMeta(request, kCallTimeout).status();
    if (status.ok()) return scrubbed_view;
    if (status.code() != kPreconditionError) return status;
  }
}

// Returns false if the rebuild is blocked by data that only the withdrawn disk can restore.
Result<bool> WaitForRebuild(ClusterMonitor& monitor, ServerId server,
                            const std::function<Status(const RebuildStatus&)>& on_progress) {
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    SF_ASSIGN_OR_RETURN(const ClusterSnapshot snapshot, TakeSnapshotWithServer(monitor, server));
    const ServerSnapshot* drained = snapshot.FindServer(server);
    const ShardState& shard = drained->info.shard;
    if (snapshot.metadata_status.ok() && !shard.is_evacuating) return MakeCancellationError(server);
    if (shard.is_rebuilt && drained->info.IsActing()) return true;
    if (std::ranges::any_of(snapshot.servers, &ServerSnapshot::GetBlockedFile)) return false;
    SF_RETURN_IF_ERROR(
        on_progress(drained->status.ok() ? drained->status->rebuild : RebuildStatus()));
  }
}

// Takes the withdrawn disk back into service. The server keeps draining.
Status ReturnShard(ClusterMonitor& monitor, ServerId server,
                   const std::function<Status(const RebuildStatus&)>& on_progress) {
  // Only a cancellation ends the evacuation.
  for (const bool is_draining : {false, true}) {
    SF_RETURN_IF_ERROR(SetDraining(monitor, server, is_draining, kCallTimeout));
  }
  const TimePoint deadline = monitor.loop().Now() + kReturnTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    SF_ASSIGN_OR_RETURN(const ClusterSnapshot snapshot, TakeSnapshotWithServer(monitor, server));
    const ServerInfo& info = snapshot.FindServer(server)->info;
    if (info.HasLiveDisk() && !info.needs_repair) return {};
    if (info.IsActing() && monitor.loop().Now() > deadline) {
      return MakeError(EIO,
                       "some data cannot be rebuilt without the disk of server {}, which does not "
                       "return; \"stripeflow doctor\" names the file",
                       server);
    }
    SF_RETURN_IF_ERROR(on_progress(RebuildStatus()));
  }
}

}  // namespace

Result<std::vector<std::uint64_t>> QueryDataSizes(ClusterMonitor& monitor, const ServerInfo& server,
                                                  const std::vector<ListedFile>& files,
                                                  Duration timeout) {
  std::vector<std::uint64_t> sizes;
  while (sizes.size() < files.size()) {
    std::vector<SizeRequest> requests(std::min(kConcurrentQueryCount, files.size() - sizes.size()));
    std::vector<Task<Result<SizeReply>>> calls;
    for (SizeRequest& request : requests) {
      request.file = files[sizes.size() + calls.size()].id;
      calls.push_back(CallWithRetries(monitor, server, request, timeout));
    }
    for (const Result<SizeReply>& reply : monitor.loop().RunTask(WhenAll(std::move(calls)))) {
      if (reply.status().code() != ESTALE) SF_RETURN_IF_ERROR(reply);
      sizes.push_back(reply.ok() ? reply->data_size.value_or(0) : 0);
    }
  }
  return sizes;
}

bool CanEvacuate(const ClusterView& view, const Layout& layout, ServerId server) {
  const std::vector<ServerId> remaining = ListRemainingServers(view, layout, server);
  return view.has_failover && Placement(view, layout).CountDomains(remaining) > GetLossBudget(view);
}

Status EvacuateServer(ClusterMonitor& monitor, ServerId server,
                      const std::vector<ListedFile>& files,
                      const std::function<Status(const RebuildStatus&)>& on_progress) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    SF_ASSIGN_OR_RETURN(const auto scrubbed_view,
                        StartEvacuation(monitor, server, files, on_progress));
    SF_ASSIGN_OR_RETURN(const bool is_rebuilt, WaitForRebuild(monitor, server, on_progress));
    if (is_rebuilt) {
      if (scrubbed_view) {
        SF_ASSIGN_OR_RETURN(const bool needs_scrub, HasNewlyRebuiltServer(monitor, *scrubbed_view));
        if (!needs_scrub) return {};
      }
      SF_ASSIGN_OR_RETURN(const bool may_need_disk,
                          HasDamagedFile(monitor, server, files, on_progress));
      if (!may_need_disk) return {};
    }
    SF_RETURN_IF_ERROR(ReturnShard(monitor, server, on_progress));
  }
  return MakeError(
      EIO, "unreadable data on other disks has blocked the move of server {} in attempt_count={}",
      server, kMaxAttemptCount);
}

}  // namespace stripeflow
