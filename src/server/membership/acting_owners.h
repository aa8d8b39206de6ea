#pragma once

#include <map>
#include <memory>

#include "base/async.h"
#include "net/service.h"
#include "protocol/meta_membership_messages.h"
#include "server/server_metrics.h"
#include "server/server_options.h"

namespace stripeflow {

// Runs the acting owners that the shard map gives to one server. Each is a StorageServer on an
// ActingStore, with its own incarnation and lease, on the port of that server.
class ActingOwners {
 public:
  // `options` are those of the server with the disk, and must outlive this object.
  ActingOwners(EventLoop& loop, Network& network, const ServerOptions& options);
  ~ActingOwners();

  // `service` is always the same, and exists until Stop.
  void UpdateView(const ClusterView& view, Service& service);
  // Has every acting owner release its shard, and starts no other.
  Task<> Stop();
  void CollectMetrics(ServerMetrics& metrics) const;

 private:
  struct Owner;

  Task<> RunOwner(ServerId shard, Service& service);
  // Returns false as soon as the shard needs no owner from this server.
  Task<bool> WaitForGracePeriod(ServerId shard);
  bool IsChosen(ServerId shard) const;

  EventLoop& loop_;
  Network& network_;
  const ServerOptions& options_;
  ClusterView view_;
  bool is_stopped_ = false;
  std::map<ServerId, std::unique_ptr<Owner>> owners_;  // Null during the grace period.
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace stripeflow
