#pragma once

#include "meta_client/meta_client.h"
#include "protocol/rebalance_messages.h"

namespace stripeflow {

// Returns the registered mounts, of all hosts or at least of `host`. It first forgets those whose
// exit this process can establish.
Task<Result<std::vector<RegisteredMount>>> ListRunningMounts(MetaClient& meta,
                                                             std::optional<std::string> host,
                                                             TimePoint deadline);

}  // namespace stripeflow
