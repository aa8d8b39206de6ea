#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace stripeflow {

// Returns the size of the database at which the member at the client address `address` refuses
// writes. etcd 3.4 reports it only among its HTTP metrics. Blocks for up to a few seconds.
Result<std::uint64_t> FetchEtcdQuota(const std::string& address,
                                     const std::string& certificate_directory);

}  // namespace stripeflow
