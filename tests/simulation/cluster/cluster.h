#pragma once

#include <memory>
#include <vector>

#include "net/channel.h"
#include "simulation/cluster/client_node.h"
#include "simulation/cluster/meta_node.h"
#include "simulation/cluster/server_node.h"

namespace stripeflow::simulation {

// The production metadata services, storage servers and clients, in one simulator.
class Cluster : public Environment {
 public:
  template <typename T>
  using NodeList = std::vector<std::unique_ptr<T>>;

  // Starts every node. The servers are not registered yet.
  Cluster(std::uint64_t seed, const ClusterConfig& cluster_config);

  const NodeList<MetaNode>& metas() const { return metas_; }
  const NodeList<ServerNode>& servers() const { return servers_; }  // By server id.
  const NodeList<ServerNode>& replaced_servers() const { return replaced_servers_; }
  const NodeList<ClientNode>& clients() const { return clients_; }
  std::vector<Node*> ListNodes() const;
  // The loop of a process that no fault affects.
  EventLoop& control_loop() { return control_process_.loop(); }
  MetaClient& control_meta() { return *control_meta_; }

  // The servers that are configured to be in the failure domain of server `id`.
  std::vector<ServerId> ListDomain(ServerId id) const;
  void AddServer();
  // Starts server `id` on a new host with an empty drive. The old process is left as it is.
  void ReplaceServer(ServerId id);
  // Whether every server has a lease, and has finished its catch-up, rebuild and re-protection.
  bool IsHealthy() const;
  // Runs until `is_done`, which is checked every few milliseconds. Returns false at the first
  // violation. After `timeout` it reports the violation that `goal` was not reached.
  bool RunUntil(const Function<bool()>& is_done, Duration timeout, std::string_view goal);
  bool RunUntilHealthy();
  // Until the configured domains are in force, and all data is placed by them.
  bool RunUntilDomainsAreProtected();
  // Sends one request with the cluster key, from a host that no fault affects.
  template <typename Request>
  Task<Result<typename Request::Reply>> CallServer(ServerNode& server, Request request,
                                                   TimePoint deadline) {
    const Credentials credentials = {.secret = cluster_key};
    Channel channel(control_loop(), control_process_.network(), credentials,
                    server.options().listen_address);
    co_return co_await channel.Call(request, deadline);
  }
  // The current view, from a host that no fault affects. It runs the simulator.
  ClusterView GetView();
  // Starts or cancels a drain that moves the server's shard. It retries until that succeeds.
  Task<> SetEvacuating(ServerId id, bool is_evacuating);
  MemoryDatabase BackUpEtcd() const { return metas_[0]->database(); }
  // Lowers the position that etcd has for the server, as if only peers that do not answer had a
  // later one. A rollback to `position` then looks like a crash.
  void ResetPublishedPosition(ServerId id, LogPosition position);
  // Raises the position that etcd has for the server.
  void PublishPosition(ServerPosition published);
  // Returns the default value for a missing key.
  template <typename T>
  T ReadEtcdValue(const std::string& key) const {
    const RangeResult range = metas_[0]->database().Apply({.reads = {{key}}})->ranges[0];
    return range.entries.empty() ? T() : *meta::DecodeValue<T>(range.entries[0]);
  }
  // Restarts the metadata services on `backup`.
  void RestoreEtcd(const MemoryDatabase& backup);
  // Like `stripeflow etcd accept-restore`.
  Task<> AcceptRestore();
  // Has every server verify and repair all its records, like `stripeflow scrub`.
  Task<Status> Scrub(TimePoint deadline);
  // Stops early at a violation.
  void RunFor(Duration duration);
  // Runs `task` of a client. Aborts if it does not finish, since every call has a deadline.
  template <typename T>
  T Run(Task<T> task) {
    return simulator.RunTask(std::move(task));
  }

 private:
  simulator::Process control_process_;
  NodeList<MetaNode> metas_;
  NodeList<ServerNode> servers_;
  NodeList<ServerNode> replaced_servers_;
  NodeList<ClientNode> clients_;
  std::optional<MetaClient> control_meta_;
};

}  // namespace stripeflow::simulation
