#include "server/membership/acting_owners.h"

#include <spdlog/spdlog.h>

#include "protocol/shard_map.h"
#include "server/membership/acting_store.h"
#include "server/storage_server.h"

namespace stripeflow {
namespace {

// Lets a clean restart, or the stop of the whole cluster, pass without a failover.
constexpr Duration kShutDownGracePeriod = 3s;
// After a refusal, the view needs a heartbeat to catch up.
constexpr Duration kRetryDelay = kHeartbeatInterval;

ServerOptions MakeOwnerOptions(const ServerOptions& host, ServerId shard, std::size_t chunk_size) {
  ServerOptions options = host;
  options.server_id = shard;
  options.acting_owner = host.server_id;
  options.lock_id.clear();
  options.metrics_address.clear();
  options.flows.write_pool_size = kMinPoolChunkCount * chunk_size;  // It receives no data.
  return options;
}

// A recalled shard waits for its disk's registration.
Duration GetGracePeriod(const ServerInfo& server, const ClusterSettings& settings) {
  if (server.shard.is_recalled) return settings.GetLeaseDuration();
  const bool may_restart = server.is_shut_down && !server.IsActing() &&
                           !server.shard.is_evacuating && server.unfit_revision == 0;
  return may_restart ? kShutDownGracePeriod : 0s;
}

}  // namespace

struct ActingOwners::Owner {
  Owner(EventLoop& loop, Network& network, const ServerOptions& options, std::uint64_t cluster_id,
        Service& service)
      : store(loop, network, options, cluster_id),
        server(loop, network, store, options,
               StorageServer::Host{&service,
                                   [this](const ClusterView& view) { store.UpdateView(view); },
                                   [this] { return store.IsPartitioned(); },
                                   [this](RedundancyHost* host) { store.SetHost(host); }}) {}

  ActingStore store;
  StorageServer server;
};

ActingOwners::ActingOwners(EventLoop& loop, Network& network, const ServerOptions& options)
    : loop_(loop), network_(network), options_(options), changed_(loop) {}

ActingOwners::~ActingOwners() = default;

void ActingOwners::UpdateView(const ClusterView& view, Service& service) {
  view_ = view;
  changed_.NotifyAll();
  for (const ServerInfo& server : view.servers) {
    if (IsChosen(server.id) && owners_.try_emplace(server.id).second) {
      tasks_.Spawn(RunOwner(server.id, service));
    }
  }
}

Task<> ActingOwners::Stop() {
  is_stopped_ = true;
  changed_.NotifyAll();
  for (const auto& [shard, owner] : owners_) {
    if (owner) owner->server.RequestStop();
  }
  while (std::ranges::any_of(owners_, [](const auto& entry) { return entry.second != nullptr; })) {
    co_await changed_.Wait();
  }
}

void ActingOwners::CollectMetrics(ServerMetrics& metrics) const {
  for (const auto& [shard, owner] : owners_) {
    if (owner) metrics.acting_owners.emplace(shard, owner->server.GetMetrics().redundancy);
  }
}

bool ActingOwners::IsChosen(ServerId shard) const {
  return !is_stopped_ && ChooseActingOwner(view_, shard) == options_.server_id;
}

Task<> ActingOwners::RunOwner(ServerId shard, Service& service) {
  while (true) {
    const bool is_chosen = co_await WaitForGracePeriod(shard);
    if (!is_chosen || is_stopped_) break;
    std::unique_ptr<Owner>& owner = owners_.at(shard);
    owner = std::make_unique<Owner>(loop_, network_,
                                    MakeOwnerOptions(options_, shard, view_.settings.chunk_size),
                                    view_.settings.cluster_id, service);
    const Status status = co_await owner->server.Run();
    spdlog::info("server {}: no longer acts for shard={}{}{}", options_.server_id, shard,
                 status.ok() ? "" : ": ", status.message());
    owner.reset();
    changed_.NotifyAll();
    co_await SleepFor(loop_, kRetryDelay);
  }
  owners_.erase(shard);
}

Task<bool> ActingOwners::WaitForGracePeriod(ServerId shard) {
  const TimePoint start_time = loop_.Now();
  while (IsChosen(shard)) {
    const TimePoint end_time =
        start_time + GetGracePeriod(*view_.FindServer(shard), view_.settings);
    if (loop_.Now() >= end_time) co_return true;
    co_await changed_.WaitUntil(end_time);
  }
  co_return false;
}

}  // namespace stripeflow
