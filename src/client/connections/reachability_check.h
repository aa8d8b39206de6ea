#pragma once

#include <map>

#include "base/async.h"
#include "meta_client/meta_client.h"

namespace stripeflow::client {

class ServerPool;

// Reports servers that renew their leases but do not answer this client, so that their shards move.
// It reports only if all other failure domains answer: otherwise the fault may be the client's, and
// no failover could help.
class ReachabilityCheck {
 public:
  ReachabilityCheck(ServerPool& pool, MetaClient& meta) : pool_(pool), meta_(meta) {}

  // Call after each refresh of the view, which silent servers cause about once a second.
  void Update(const ClusterView& view);

 private:
  // The servers of `reply_counts_` that have not answered since, and are still live.
  std::vector<const ServerInfo*> ListSilentServers(const ClusterView& view) const;
  Task<> Report(ReportUnreachableRequest request);

  ServerPool& pool_;
  MetaClient& meta_;
  // Of every live server at `start_time_`. Empty unless a check is in progress.
  std::map<ServerId, std::uint64_t> reply_counts_;
  TimePoint start_time_;
  TimePoint update_time_;
  TaskScope reports_;
};

}  // namespace stripeflow::client
