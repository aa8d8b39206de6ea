#pragma once

#include "cluster/diagnosis.h"

namespace stripeflow {

// Adds warnings for the files that a loss would leave unwritable, or without room for their
// rebuild. It examines only the oldest files of a large namespace. `timeout` is for each call.
void CheckServerSets(ClusterMonitor& monitor, const ClusterSnapshot& snapshot, Duration timeout,
                     std::vector<Finding>& findings);

}  // namespace stripeflow
