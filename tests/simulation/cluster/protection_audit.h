#pragma once

#include "simulation/cluster/cluster.h"

namespace stripeflow::simulation {

// Checks the indexes for what the loss of any `parity_count` domains would take (I13): every
// visible byte of an acknowledged write must be in a group whose rows and members all exist. The
// cluster must be healthy and idle, with parity.
Status AuditProtection(Cluster& cluster);

}  // namespace stripeflow::simulation
