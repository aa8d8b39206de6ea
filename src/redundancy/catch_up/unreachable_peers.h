#pragma once

#include <set>

#include "redundancy/context.h"

namespace stripeflow {

// Has one side fail over if some of `unscanned_peers` keep their leases but cannot be reached.
// The set must outlive the task, and may change while it runs.
Task<> ReportUnreachablePeers(RedundancyContext& context,
                              const std::multiset<ServerId>& unscanned_peers);

}  // namespace stripeflow
