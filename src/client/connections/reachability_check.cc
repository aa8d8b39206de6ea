#include "client/connections/reachability_check.h"

#include "client/connections/server_pool.h"
#include "protocol/lost_domains.h"

namespace stripeflow::client {
namespace {

// A client's fault hits all its connections alike, so it hardly spares one kind this many times.
constexpr int kTrialRoundCount = 8;
constexpr Duration kReportTimeout = 10s;

ServerId GetHostServer(const ServerInfo& server) {
  return server.IsActing() ? server.shard.acting_owner : server.id;
}

}  // namespace

void ReachabilityCheck::Update(const ClusterView& view) {
  const auto is_suspected = [this](const ServerInfo& server) { return IsSuspected(server); };
  if (check_.size() == 0 && view.has_failover && std::ranges::any_of(view.servers, is_suspected))
    check_.Spawn(RunCheck());
}

// A request has had no answer for half a lease. Then all servers are probed for almost as long.
Task<> ReachabilityCheck::RunCheck() {
  EventLoop& loop = pool_.loop();
  const Duration phase_duration = pool_.GetSettings().GetLeaseDuration() / 5;
  reply_counts_.clear();
  for (const ServerInfo& server : meta_.cached_view()->servers) {
    if (server.is_live) reply_counts_[server.id] = pool_.GetLink(server.id).reply_count();
  }
  TaskScope trials;
  // The probes of the first phase find most of the servers that answer.
  for (int round = 0; round < 2 * kTrialRoundCount; ++round) {
    const TimePoint end_time = loop.Now() + phase_duration / kTrialRoundCount;
    for (const ServerInfo& server : meta_.cached_view()->servers) {
      if (IsSilent(server)) pool_.GetLink(server.id).StartProbe();
    }
    if (round >= kTrialRoundCount) {
      const bool is_conclusive = co_await RunTrialRound(trials);
      if (!is_conclusive) co_return;
    }
    co_await SleepUntil(loop, end_time);
  }
  // A server that gives up its shard also stops its acting owners.
  for (const ServerInfo& server : ListReportableServers()) {
    if (!server.IsActing()) reports_.Spawn(Report({server.id, server.incarnation}));
  }
}

Task<bool> ReachabilityCheck::RunTrialRound(TaskScope& trials) {
  const std::vector<ServerInfo> silent_servers = ListReportableServers();
  std::vector<ServerId> other_servers;
  for (const ServerInfo& server : meta_.cached_view()->servers) {
    if (server.HasLiveDisk() && reply_counts_.contains(server.id) && !IsSilent(server))
      other_servers.push_back(server.id);
  }
  if (silent_servers.empty() || other_servers.empty()) co_return false;
  // These come first, so that the other trial fails too if they get no descriptor.
  for (const ServerInfo& server : silent_servers) {
    trials.Spawn(RunTrial(server.id), [this, id = server.id](bool is_answered) {
      if (is_answered) reply_counts_.erase(id);
    });
  }
  co_return co_await RunTrial(other_servers[pool_.loop().GenerateRandom() % other_servers.size()]);
}

Task<bool> ReachabilityCheck::RunTrial(ServerId server) {
  const std::unique_ptr<Channel> channel = pool_.GetLink(server).channel().Clone();
  const TimePoint deadline = pool_.loop().Now() + pool_.GetSettings().GetLeaseDuration();
  const PingRequest request;
  co_return (co_await channel->Call(request, deadline)).ok();
}

bool ReachabilityCheck::IsSuspected(const ServerInfo& server) const {
  return server.is_live &&
         pool_.GetSilenceDuration(server.id) >= pool_.GetSettings().GetLeaseDuration() / 2;
}

bool ReachabilityCheck::IsSilent(const ServerInfo& server) const {
  const auto entry = reply_counts_.find(server.id);
  return server.is_live && entry != reply_counts_.end() &&
         pool_.GetLink(server.id).reply_count() == entry->second;
}

std::vector<ServerInfo> ReachabilityCheck::ListReportableServers() const {
  const ClusterView& view = *meta_.cached_view();
  std::vector<ServerInfo> silent_servers;
  for (const ServerInfo& server : view.servers) {
    if (IsSilent(server)) silent_servers.push_back(server);
  }
  std::vector<ServerInfo> servers;
  for (const ServerInfo& server : silent_servers) {
    std::vector<ServerId> hosts;
    bool is_needed = false;
    for (const ServerInfo& other : silent_servers) {
      if (!view.MayShareFile(server.id, other.id)) continue;
      hosts.push_back(GetHostServer(other));
      is_needed = is_needed || IsSuspected(other);
    }
    if (is_needed && CountLostDomains(view, hosts) <= GetLossBudget(view))
      servers.push_back(server);
  }
  return servers;
}

// After a failure, the next check reports again.
Task<> ReachabilityCheck::Report(ReportUnreachableRequest request) {
  std::ignore = co_await meta_.Call(request, pool_.loop().Now() + kReportTimeout);
}

}  // namespace stripeflow::client
