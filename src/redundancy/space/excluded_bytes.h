#pragma once

#include <map>

#include "redundancy/context.h"

namespace stripeflow {

// For each of `peers`, what this server stores, with parity, for the files that do not have that
// peer in their server set. It lists all files of this server. A file of unknown size counts as the
// whole used space.
Task<std::map<ServerId, std::uint64_t>> MeasureExcludedBytes(RedundancyContext& context,
                                                             std::vector<ServerId> peers);

}  // namespace stripeflow
