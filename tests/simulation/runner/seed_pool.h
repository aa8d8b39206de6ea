#pragma once

#include <cstdint>

#include "base/function.h"
#include "simulation/random_run/random_run.h"

namespace stripeflow::simulation {

// Runs each seed in its own child process, `job_count` at a time, so that an abort, a sanitizer
// report or an endless loop is that seed's violation. `on_result` returns false to start no more.
void RunSeeds(std::uint64_t first_seed, std::uint64_t seed_count, Focus focus, unsigned job_count,
              const Function<bool(std::uint64_t seed, const RunResult&)>& on_result);

}  // namespace stripeflow::simulation
