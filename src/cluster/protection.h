#pragma once

#include <string>

#include "cluster/cluster_monitor.h"

namespace stripeflow {

struct Protection {
  // Why the loss of one more failure domain could lose data. Empty if it could not.
  std::string exposure;
  std::size_t domain_count = 0;  // On one host, each disk counts.
  double parity_fraction = 0;    // Of a write over all servers.
};

Protection AssessProtection(const ClusterSnapshot& snapshot);

}  // namespace stripeflow
