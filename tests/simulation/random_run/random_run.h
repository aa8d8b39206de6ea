#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulation/cluster/coverage.h"
#include "simulation/random_run/run_plan.h"

namespace stripeflow::simulation {

struct RunResult {
  std::optional<std::string> violation;
  std::uint64_t trace_hash = 0;
  Coverage coverage;
};

// Runs a cluster under a workload and faults, all generated from `seed`, and checks every result.
// Once the faults have stopped, it checks that every call succeeds, that the clients agree, that
// the data survives one more lost disk, and that space is reclaimed.
//
// It logs the calls and faults to spdlog's default logger, with their virtual times.
RunResult RunSeed(std::uint64_t seed, Focus focus = Focus::kAny);

}  // namespace stripeflow::simulation
