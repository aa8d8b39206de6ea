#pragma once

#include "cluster/diagnosis.h"

namespace stripeflow {

// Adds a finding for each server that has learned of a rollback of its disk only after it served.
void CheckRollbacks(ClusterMonitor& monitor, const ClusterSnapshot& snapshot, Duration timeout,
                    std::vector<Finding>& findings);

}  // namespace stripeflow
