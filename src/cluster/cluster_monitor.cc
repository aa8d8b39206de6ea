#include "cluster/cluster_monitor.h"

#include <algorithm>
#include <thread>

#include "net/tcp_network.h"

namespace stripeflow {
namespace {

constexpr Duration kRetryInterval = 100ms;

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

bool ServerSnapshot::IsSlow() const {
  return status.ok() && (status->writes.load.IsSlow() || status->reads.load.IsSlow());
}

const ServerSnapshot* ClusterSnapshot::FindServer(ServerId id) const {
  for (const std::vector<ServerSnapshot>* list : {&servers, &retired_servers}) {
    const auto server = std::ranges::lower_bound(
        *list, id, {}, [](const ServerSnapshot& entry) { return entry.info.id; });
    if (server != list->end() && server->info.id == id) return &*server;
  }
  return nullptr;
}

const ServerStatus* ClusterSnapshot::FindEarlierStatus(const ServerSnapshot& later) const {
  const ServerSnapshot* server = FindServer(later.info.id);
  const bool is_same_process = server != nullptr && server->status.ok() && later.status.ok() &&
                               server->status->incarnation == later.status->incarnation &&
                               server->status->uptime_us < later.status->uptime_us;
  return is_same_process ? &*server->status : nullptr;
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
  ClusterSnapshot snapshot{
      .settings = view_.settings, .metadata_status = view.status(), .view = view_};
  for (ServerSnapshot& server : loop_->RunTask(WhenAll(std::move(queries)))) {
    (server.info.shard.is_retired ? snapshot.retired_servers : snapshot.servers)
        .push_back(std::move(server));
  }
  return snapshot;
}

Status ClusterMonitor::ProbeMeta(const std::string& address, Duration timeout) {
  Channel channel(*loop_, *network_, credentials_, address);
  const TimePoint deadline = loop_->Now() + timeout;
  while (true) {
    Status status = loop_->RunTask(channel.Call(GetClusterViewRequest(), deadline)).status();
    if (status.code() != kMetaUnavailableError || loop_->Now() + 2 * kRetryInterval > deadline) {
      return status;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Task<ServerSnapshot> ClusterMonitor::QueryServer(ServerInfo info, TimePoint deadline) {
  const StatusRequest request;
  Result<ServerStatus> status = co_await GetChannel(info).Call(request, deadline);
  ServerSnapshot snapshot{std::move(info), std::move(status)};
  co_return snapshot;
}

}  // namespace stripeflow
