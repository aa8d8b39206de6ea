#pragma once

#include "cluster/cluster_monitor.h"
#include "protocol/rebalance_messages.h"

namespace stripeflow {

// Publishes the claims of one rebalance. The first ends any other rebalance, and the calls return
// ECANCELED once another one has done the same.
class ClaimPublisher {
 public:
  explicit ClaimPublisher(ClusterMonitor& monitor) : monitor_(monitor) {}

  // `files` are in increasing order.
  Status PublishClaim(std::vector<FileId> files);
  // Returns the last claim, less the files that mounts have withdrawn.
  Result<FileClaim> FetchClaim();
  // Returns the mounts that have not answered the last claim.
  Result<std::vector<MountProcess>> ListSilentMounts();

 private:
  ClusterMonitor& monitor_;
  std::optional<std::uint64_t> claim_id_;
};

}  // namespace stripeflow
