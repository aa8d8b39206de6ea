#include "simulation/cluster/cluster.h"

#include <algorithm>

#include "protocol/peer_messages.h"
#include "protocol/placement.h"

#include "protocol/meta_restore_messages.h"

namespace stripeflow::simulation {

Cluster::Cluster(std::uint64_t seed, const ClusterConfig& cluster_config)
    : Environment(seed, cluster_config), control_process_(simulator, "control") {
  simulator.fabric().options() = config.fabric;
  simulator.random().Fill(cluster_key);
  const auto database = std::make_shared<MemoryDatabase>();
  for (std::uint32_t index = 0; index < config.meta_count; ++index) {
    metas_.push_back(std::make_unique<MetaNode>(*this, fmt::format("meta{}", index), database));
    meta_addresses.push_back(metas_.back()->GetAddress());
  }
  for (ServerId id = 0; id < config.server_count; ++id) {
    servers_.push_back(std::make_unique<ServerNode>(*this, fmt::format("server{}", id), id));
  }
  for (std::uint32_t index = 0; index < config.client_count; ++index) {
    clients_.push_back(std::make_unique<ClientNode>(*this, fmt::format("client{}", index)));
  }
  control_meta_.emplace(control_loop(), control_process_.network(),
                        Credentials{.secret = cluster_key}, meta_addresses);
  for (Node* node : ListNodes()) node->Start();
}

std::vector<Node*> Cluster::ListNodes() const {
  std::vector<Node*> nodes;
  for (const auto& meta : metas_) nodes.push_back(meta.get());
  for (const auto& server : servers_) nodes.push_back(server.get());
  for (const auto& client : clients_) nodes.push_back(client.get());
  return nodes;
}

std::vector<ServerId> Cluster::ListDomain(ServerId id) const {
  const std::string& name = servers_[id]->options().failure_domain;
  std::vector<ServerId> ids;
  for (const auto& server : servers_) {
    const bool is_member = !name.empty() && server->options().failure_domain == name;
    if (is_member || server->id() == id) ids.push_back(server->id());
  }
  return ids;
}

void Cluster::AddServer() {
  const auto id = static_cast<ServerId>(servers_.size());
  servers_.emplace_back(std::make_unique<ServerNode>(*this, fmt::format("server{}", id), id))
      ->Start();
}

void Cluster::ReplaceServer(ServerId id) {
  replaced_servers_.push_back(std::move(servers_[id]));
  const std::string host = fmt::format("server{}-{}", id, replaced_servers_.size());
  servers_[id] = std::make_unique<ServerNode>(*this, host, id);
  servers_[id]->options().failure_domain = replaced_servers_.back()->options().failure_domain;
  servers_[id]->options().is_replacement = true;
  servers_[id]->Start();
  history.allowances().is_disk_damaged = true;
}

bool Cluster::IsHealthy() const {
  return std::ranges::all_of(servers_, [](const auto& server) {
    return server->GetStatus().state == ServerState::kHealthy;
  });
}

bool Cluster::RunUntil(const Function<bool()>& is_done, Duration timeout, std::string_view goal) {
  const TimePoint deadline = simulator.Now() + timeout;
  while (!history.violation() && !is_done()) {
    if (simulator.Now() >= deadline) {
      std::string states;
      for (const auto& server : servers_) {
        states +=
            fmt::format(" {}={}", server->host(),
                        server->is_running() ? GetStateName(server->GetStatus().state) : "down");
      }
      history.ReportViolation(
          fmt::format("no progress: {} within {} s;{}", goal, timeout / 1s, states));
    }
    simulator.RunFor(20ms);
  }
  return !history.violation();
}

bool Cluster::RunUntilDomainsAreProtected() {
  const auto is_protected = [this] {
    const ClusterView view = GetView();
    return view.are_domains_protected && std::ranges::none_of(servers_, [&](const auto& server) {
             return NeedsDomainChange(view, server->id()) ||
                    view.FindServer(server->id())->has_single_domain_file;
           });
  };
  return RunUntil(is_protected, 10min, "expected the regrouping to end");
}

ClusterView Cluster::GetView() {
  const Result<ClusterView> view =
      Run(control_meta_->Call(GetClusterViewRequest(), TimePoint::max()));
  SF_CHECK(view.ok());
  return *view;
}

Task<> Cluster::SetEvacuating(ServerId id, bool is_evacuating) {
  const SetDrainingRequest request{id, is_evacuating, is_evacuating};
  for (bool is_done = false; !is_done;) {
    const Result<EmptyReply> reply = co_await control_meta_->Call(request, TimePoint::max());
    is_done = reply.status().code() != ETIMEDOUT;
    if (is_done) history.Expect(reply.status(), "drain");
  }
  const GetClusterViewRequest view_request;
  for (bool is_saved = is_evacuating; !is_saved;) {
    const auto view = co_await control_meta_->Call(view_request, TimePoint::max());
    if (!view.ok()) continue;
    const WaitForSnapshotsRequest wait_request{.view_revision = view->revision,
                                               .awaits_down_servers = true};
    is_saved = (co_await control_meta_->Call(wait_request, TimePoint::max())).ok();
  }
}

void Cluster::ResetPublishedPosition(ServerId id, LogPosition position) {
  const std::string key = meta::kServerLeases.GetKey(id);
  auto progress = ReadEtcdValue<ServerProgress>(key);
  Transaction transaction{.deletions = {{meta::kLogPositions.GetKey(id)}}};
  if (std::exchange(progress.position, position) > position) {
    transaction.puts.push_back({key, meta::EncodeValue(progress)});
  }
  SF_CHECK(metas_[0]->database().Apply(transaction).ok());
  servers_[id]->SkipNextPositionQuery();
}

void Cluster::PublishPosition(ServerPosition published) {
  const std::string key = meta::kLogPositions.GetKey(published.server);
  const LogPosition position = std::max(published.position, ReadEtcdValue<LogPosition>(key));
  SF_CHECK(metas_[0]->database().Apply({.puts = {{key, meta::EncodeValue(position)}}}).ok());
}

void Cluster::RestoreEtcd(const MemoryDatabase& backup) {
  const auto database = std::make_shared<MemoryDatabase>(backup);
  for (const auto& meta : metas_) {
    meta->Kill();
    meta->set_database(database);
    meta->Start();
  }
}

Task<> Cluster::AcceptRestore() {
  const AcceptRestoreRequest request;
  const Result<EmptyReply> reply = co_await control_meta_->Call(request, TimePoint::max());
  history.Expect(reply.status(), "accept-restore");
}

Task<Status> Cluster::Scrub(TimePoint deadline) {
  for (const auto& server : servers_) {
    for (std::optional<ScrubCursor> cursor = ScrubCursor(); cursor;) {
      const ScrubRequest request = {*cursor};
      const Result<ScrubReply> reply = co_await CallServer(*server, request, deadline);
      if (reply.status().code() == kRetryError) {
        co_await SleepFor(control_loop(), 100ms);
        continue;
      }
      SF_CO_RETURN_IF_ERROR(reply.status().WithContext(server->host()));
      coverage.Add("server.scrub_repairs", reply->counts.repaired_count);
      cursor = reply->next;
    }
  }
  co_return Status();
}

void Cluster::RunFor(Duration duration) {
  std::ignore = simulator.RunUntil([this] { return history.violation().has_value(); }, duration);
}

bool Cluster::RunUntilHealthy() {
  return RunUntil([this] { return IsHealthy(); }, 5min, "expected healthy servers");
}

}  // namespace stripeflow::simulation
