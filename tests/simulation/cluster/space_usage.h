#pragma once

#include <cstdint>
#include <string>

#include "simulation/cluster/cluster.h"

namespace stripeflow::simulation {

// The records in all stores of a cluster, read from their indexes.
struct SpaceUsage {
  std::uint64_t fragment_bytes = 0;   // Stored at their homes.
  std::uint64_t visible_bytes = 0;    // The part that is neither overwritten nor truncated.
  std::uint64_t delegated_bytes = 0;  // Stored for other homes.
  std::uint64_t absent_bytes = 0;     // Known to their homes, but remote or missing.
  std::uint64_t parity_bytes = 0;
  bool operator==(const SpaceUsage&) const = default;

  std::string Describe() const;
};

// Every server must be running. It advances the simulation.
SpaceUsage MeasureSpaceUsage(Cluster& cluster);

}  // namespace stripeflow::simulation
