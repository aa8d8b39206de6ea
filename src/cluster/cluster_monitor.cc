#include "cluster/cluster_monitor.h"

#include <algorithm>
#include <thread>

#include "net/tcp_network.h"

namespace stripeflow {
namespace {

constexpr std::uint64_t kSlowRateFactor = 4;
constexpr Duration kLoadSampleInterval = 500ms;

// Over the servers that have measured a rate. Of two, it is the faster one's.
std::uint64_t GetMedianRate(const ClusterSnapshot& snapshot, FlowStatus ServerStatus::*flows) {
  std::vector<std::uint64_t> rates;
  for (const ServerSnapshot& server : snapshot.servers) {
    const std::uint64_t rate = server.status.ok() ? (*server.status.*flows).load.rate_kib_per_s : 0;
    if (rate > 0) rates.push_back(rate);
  }
  std::ranges::sort(rates);
  return rates.empty() ? 0 : rates[rates.size() / 2];
}

// An idle server keeps reporting its last rate, which may be out of date.
bool HasLowRate(const FlowStatus& before, const FlowStatus& now, std::uint64_t median_rate) {
  const std::uint64_t rate = now.load.rate_kib_per_s;
  return now.byte_count > before.byte_count && rate > 0 && rate * kSlowRateFactor < median_rate;
}

bool HasActiveFlows(const ServerSnapshot& server) {
  return server.status.ok() &&
         server.status->writes.active_count + server.status->reads.active_count > 0;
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

const ServerStatus* ClusterSnapshot::FindEarlierStatus(const ServerSnapshot& later) const {
  const ServerSnapshot* server = FindServer(later.info.id);
  const bool is_same_process = server != nullptr && server->status.ok() && later.status.ok() &&
                               server->status->incarnation == later.status->incarnation &&
                               server->status->uptime_us < later.status->uptime_us;
  return is_same_process ? &*server->status : nullptr;
}

void MarkSlowServers(const ClusterSnapshot& previous, ClusterSnapshot& snapshot) {
  const std::uint64_t write_rate = GetMedianRate(snapshot, &ServerStatus::writes);
  const std::uint64_t read_rate = GetMedianRate(snapshot, &ServerStatus::reads);
  for (ServerSnapshot& server : snapshot.servers) {
    const ServerStatus* before = previous.FindEarlierStatus(server);
    if (before == nullptr) continue;
    const ServerStatus& now = *server.status;
    server.is_slow = now.handoff.handed_off_bytes - before->handoff.handed_off_bytes >
                         now.writes.byte_count - before->writes.byte_count ||
                     HasLowRate(before->writes, now.writes, write_rate) ||
                     HasLowRate(before->reads, now.reads, read_rate);
  }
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
  return {view_.settings, loop_->RunTask(WhenAll(std::move(queries))), view.status()};
}

ClusterSnapshot ClusterMonitor::TakeSnapshotWithLoad(Duration timeout) {
  ClusterSnapshot previous = TakeSnapshot(timeout);
  if (std::ranges::none_of(previous.servers, HasActiveFlows)) return previous;
  std::this_thread::sleep_for(kLoadSampleInterval);
  ClusterSnapshot snapshot = TakeSnapshot(timeout);
  MarkSlowServers(previous, snapshot);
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
