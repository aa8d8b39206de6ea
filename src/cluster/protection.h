#pragma once

#include <string>

#include "cluster/cluster_monitor.h"

namespace stripeflow {

struct Protection {
  // Why the loss of one more failure domain could lose data. Empty if it could not.
  std::string exposure;
  // How many more domains may be lost at once. It is 0 exactly if there is an `exposure`.
  std::size_t tolerated_loss_count = 0;
  std::size_t domain_count = 0;  // On one host, each disk counts.
  double parity_fraction = 0;    // Of a write over all servers.
};

Protection AssessProtection(const ClusterSnapshot& snapshot);

}  // namespace stripeflow
