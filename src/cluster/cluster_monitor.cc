#include "cluster/cluster_monitor.h"

#include <algorithm>

#include "net/tcp_network.h"

namespace stripeflow {
namespace {

constexpr std::uint64_t kSlowDelayFactor = 4;
constexpr std::uint64_t kSlowRateFactor = 2;
// Shorter delays are scheduling noise.
constexpr std::uint64_t kMinSlowDelayUs = 50'000;

void MarkSlowInDirection(std::vector<ServerSnapshot>& servers, FlowStatus ServerStatus::*flows) {
  std::vector<std::uint64_t> delays;
  std::vector<std::uint64_t> rates;
  for (const ServerSnapshot& server : servers) {
    if (!server.status.ok()) continue;
    delays.push_back((*server.status.*flows).load.queue_delay_us);
    rates.push_back((*server.status.*flows).load.rate_kib_per_s);
  }
  if (delays.empty()) return;
  // With two servers, both medians are the better one's.
  std::ranges::sort(delays);
  std::ranges::sort(rates, std::greater());
  const std::uint64_t median_delay = delays[(delays.size() - 1) / 2];
  const std::uint64_t median_rate = rates[(rates.size() - 1) / 2];
  for (ServerSnapshot& server : servers) {
    if (!server.status.ok()) continue;
    const LoadReport& load = (*server.status.*flows).load;
    // A rate of 0 means that the median server has never had a backlog.
    server.is_slow |=
        load.queue_delay_us > std::max(kSlowDelayFactor * median_delay, kMinSlowDelayUs) &&
        (median_rate == 0 || load.rate_kib_per_s * kSlowRateFactor < median_rate);
  }
}

}  // namespace

std::string_view ServerSnapshot::GetState() const {
  if (!status.ok()) return "unreachable";
  if (status->state != ServerState::kHealthy) return GetStateName(status->state);
  if (!info.is_live || info.incarnation != status->incarnation) {
    return GetStateName(ServerState::kStarting);
  }
  const bool is_repaired = !info.needs_repair && !info.is_degraded;
  return GetStateName(is_repaired ? ServerState::kHealthy : ServerState::kRebuilding);
}

bool ServerSnapshot::IsServing() const {
  return status.ok() && info.is_live && info.incarnation == status->incarnation &&
         (status->state == ServerState::kHealthy || status->state == ServerState::kRebuilding);
}

const ServerSnapshot* ClusterSnapshot::FindServer(ServerId id) const {
  const auto server = std::ranges::lower_bound(
      servers, id, {}, [](const ServerSnapshot& entry) { return entry.info.id; });
  return server != servers.end() && server->info.id == id ? &*server : nullptr;
}

void MarkSlowServers(std::vector<ServerSnapshot>& servers) {
  MarkSlowInDirection(servers, &ServerStatus::writes);
  MarkSlowInDirection(servers, &ServerStatus::reads);
}

Result<std::unique_ptr<ClusterMonitor>> ClusterMonitor::Create(const std::string& config_path) {
  SF_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(config_path));
  SF_ASSIGN_OR_RETURN(const SecretKey key, ReadKeyFile(config.key_file));
  SF_ASSIGN_OR_RETURN(auto loop, EpollLoop::Create());
  return std::unique_ptr<ClusterMonitor>(
      new ClusterMonitor(std::move(config), key, std::move(loop)));
}

ClusterMonitor::ClusterMonitor(ClientConfig config, const SecretKey& key,
                               std::unique_ptr<EpollLoop> loop)
    : config_(std::move(config)),
      credentials_{.secret = key},
      loop_(std::move(loop)),
      network_(CreateTcpNetwork(*loop_)),
      meta_(*loop_, *network_, credentials_, config_.meta_addresses) {}

ClusterSnapshot ClusterMonitor::TakeSnapshot(Duration timeout) {
  const Result<ClusterView> view = CallMeta(GetClusterViewRequest(), timeout);
  if (view.ok()) view_ = *view;
  std::vector<Task<ServerSnapshot>> queries;
  queries.reserve(view_.servers.size());
  for (const ServerInfo& info : view_.servers) {
    queries.push_back(QueryServer(info, loop_->Now() + timeout));
  }
  ClusterSnapshot snapshot{view_.settings, loop_->RunTask(WhenAll(std::move(queries))),
                           view.status()};
  MarkSlowServers(snapshot.servers);
  return snapshot;
}

Status ClusterMonitor::ProbeMeta(const std::string& address, Duration timeout) {
  Channel channel(*loop_, *network_, credentials_, address);
  return loop_->RunTask(channel.Call(GetClusterViewRequest(), loop_->Now() + timeout)).status();
}

Channel& ClusterMonitor::GetChannel(const ServerInfo& server) {
  Channel& channel =
      channels_.try_emplace(server.id, *loop_, *network_, credentials_, server.address, server.id)
          .first->second;
  channel.SetAddress(server.address);
  return channel;
}

Task<ServerSnapshot> ClusterMonitor::QueryServer(ServerInfo info, TimePoint deadline) {
  const StatusRequest request;
  Result<ServerStatus> status = co_await GetChannel(info).Call(request, deadline);
  ServerSnapshot snapshot{std::move(info), std::move(status)};
  co_return snapshot;
}

}  // namespace stripeflow
