#include "client/connections/reachability_check.h"

#include "client/connections/server_pool.h"
#include "protocol/lost_domains.h"

namespace stripeflow::client {
namespace {

// After a longer gap, the client may have been paused, and replies may wait in its sockets.
constexpr Duration kMaxUpdateGap = 3 * kHeartbeatInterval;

ServerId GetHostServer(const ServerInfo& server) {
  return server.IsActing() ? server.shard.acting_owner : server.id;
}

}  // namespace

// A request has had no answer for half a lease. Then all servers are probed for almost as long.
void ReachabilityCheck::Update(const ClusterView& view) {
  const TimePoint now = pool_.loop().Now();
  const Duration lease_duration = view.settings.GetLeaseDuration();
  const auto is_suspected = [&](const ServerInfo& server) {
    return server.is_live && pool_.GetSilenceDuration(server.id) >= lease_duration / 2;
  };
  if (now - std::exchange(update_time_, now) > kMaxUpdateGap) reply_counts_.clear();
  if (!view.has_failover || std::ranges::none_of(view.servers, is_suspected)) {
    return reply_counts_.clear();
  }
  if (reply_counts_.empty()) {
    start_time_ = now;
    for (const ServerInfo& server : view.servers) {
      if (server.is_live) reply_counts_[server.id] = pool_.GetLink(server.id).reply_count();
    }
  }
  const std::vector<const ServerInfo*> silent_servers = ListSilentServers(view);
  for (const ServerInfo* server : silent_servers) pool_.GetLink(server->id).StartProbe();
  if (now - start_time_ < lease_duration * 2 / 5) return;
  const std::size_t probed_count = std::exchange(reply_counts_, {}).size();
  std::vector<ServerId> hosts;
  hosts.reserve(silent_servers.size());
  for (const ServerInfo* server : silent_servers) hosts.push_back(GetHostServer(*server));
  if (silent_servers.size() == probed_count || CountLostDomains(view, hosts) > GetLossBudget(view))
    return;
  // A server that gives up its shard also stops its acting owners.
  for (const ServerInfo* server : silent_servers) {
    if (!server->IsActing()) reports_.Spawn(Report({server->id, server->incarnation}));
  }
}

std::vector<const ServerInfo*> ReachabilityCheck::ListSilentServers(const ClusterView& view) const {
  std::vector<const ServerInfo*> servers;
  for (const auto& [id, reply_count] : reply_counts_) {
    const ServerInfo* server = view.FindServer(id);
    if (server != nullptr && server->is_live && pool_.GetLink(id).reply_count() == reply_count) {
      servers.push_back(server);
    }
  }
  return servers;
}

// After a failure, the next check reports again.
Task<> ReachabilityCheck::Report(ReportUnreachableRequest request) {
  std::ignore = co_await meta_.Call(request, pool_.loop().Now() + kMaxUpdateGap);
}

}  // namespace stripeflow::client
