#pragma once

#include <cstdint>

namespace stripeflow {

// A cluster has as many placement pools as can each have this many domains and servers.
struct PoolLimits {
  // Parity then takes 1/30 of the data, which is close to the 1/32 of the widest groups.
  std::uint32_t min_domain_count = 31;
  // Twice the default stripe count.
  std::uint32_t min_server_count = 128;
};

}  // namespace stripeflow
