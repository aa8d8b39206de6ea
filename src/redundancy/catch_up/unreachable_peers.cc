#include "redundancy/catch_up/unreachable_peers.h"

#include "protocol/lost_domains.h"
#include "protocol/shard_map.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// Returns the servers that should fail over if `self` cannot reach `peers`: those, if they are one
// domain and parity covers that beside a loss of `self`, and otherwise `self`. If other servers
// catch up too, it is unknown which side is cut off.
std::vector<ServerId> ChooseUnreachableSide(const ClusterView& view, ServerId self,
                                            std::vector<ServerId> peers) {
  std::vector<ServerId> lost_servers = peers;
  if (LacksDisk(*view.FindServer(self))) lost_servers.push_back(self);
  if (CountLostDomains(view, peers) > 1 ||
      CountLostDomains(view, lost_servers) > GetLossBudget(view)) {
    const auto is_repairing_elsewhere = [&](const ServerInfo& server) {
      return server.needs_repair && server.HasLiveDisk() && view.MayShareFile(self, server.id) &&
             !view.ShareFailureDomain(server.id, self);
    };
    if (std::ranges::any_of(view.servers, is_repairing_elsewhere)) return {};
    peers = {self};
  }
  std::erase_if(peers,
                [&](ServerId id) { return !CanFailOver(view, id) || !CanWriteWithout(view, id); });
  return peers;
}

}  // namespace

Task<> ReportUnreachablePeers(RedundancyContext& context,
                              const std::multiset<ServerId>& unscanned_peers) {
  const std::vector<ServerId> peers(unscanned_peers.begin(), unscanned_peers.end());
  std::vector<ServerId> unreachable_peers;
  const auto check_peer = [&](std::size_t index) -> Task<> {
    const bool is_unreachable = co_await context.peers.CheckUnreachable(peers[index]);
    if (is_unreachable) unreachable_peers.push_back(peers[index]);
  };
  co_await ForEachConcurrently(peers.size(), peers.size(), check_peer);
  std::erase_if(unreachable_peers, [&](ServerId peer) { return !unscanned_peers.contains(peer); });
  const std::vector<ServerId> servers =
      ChooseUnreachableSide(context.peers.view(), context.server_id(), unreachable_peers);
  for (const ServerId server : servers) {
    const ServerInfo* info = context.peers.view().FindServer(server);
    if (info == nullptr) continue;
    const ReportUnreachableRequest request{server, info->incarnation};
    // After a failure, the next round reports again.
    std::ignore = co_await context.meta.Call(request, context.loop.Now() + kMetaCallTimeout);
  }
}

}  // namespace stripeflow
