#pragma once

#include <map>
#include <vector>

#include "base/async.h"
#include "meta_client/meta_client.h"

namespace stripeflow::client {

class ServerPool;

// Reports servers that renew their leases but do not answer this client, so that their shards move.
//
// Silence alone may be the client's own fault, as with a backlog on a slow link, packet loss or a
// lack of descriptors. So a server must also answer on no new connection, while new connections to
// the other servers keep working. And parity must cover the silent domains, or no failover helps.
class ReachabilityCheck {
 public:
  ReachabilityCheck(ServerPool& pool, MetaClient& meta) : pool_(pool), meta_(meta) {}

  // Call after each refresh of the view, which silent servers cause about once a second.
  void Update(const ClusterView& view);

 private:
  Task<> RunCheck();
  // Tries a new connection to each silent server, and one to a server that has answered. Returns
  // whether the latter has worked. The former continue in `trials`.
  Task<bool> RunTrialRound(TaskScope& trials);
  // Returns whether `server` answers a probe on a new connection.
  Task<bool> RunTrial(ServerId server);
  bool IsSuspected(const ServerInfo& server) const;
  // Whether the live `server` has not answered since the start of the check.
  bool IsSilent(const ServerInfo& server) const;
  // The silent servers whose failover could end the wait for a suspected one.
  std::vector<ServerInfo> ListReportableServers() const;
  Task<> Report(ReportUnreachableRequest request);

  ServerPool& pool_;
  MetaClient& meta_;
  // At the start of the check, of every live server that has answered no trial since.
  std::map<ServerId, std::uint64_t> reply_counts_;
  TaskScope reports_;
  TaskScope check_;
};

}  // namespace stripeflow::client
