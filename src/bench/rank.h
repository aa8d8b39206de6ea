#pragma once

#include "base/result.h"
#include "bench/bench_options.h"
#include "bench/shared_state.h"

namespace stripeflow {

struct RankTask {
  const BenchOptions& options;
  const Checkpoint& checkpoint;
  Phase phase = Phase::kWrite;
  std::uint32_t rank = 0;
  // Whether a second thread generates or verifies one buffer while the other is transferred. There
  // is still at most one call in progress.
  bool uses_second_thread = false;
};

// The body of a rank's process: connects, waits for the start, makes its calls and records them.
// It then blocks until it is killed, so that its exit does not slow the ranks that still run.
[[noreturn]] void RunRank(const RankTask& task, SharedState& shared, RankTimes& times);

}  // namespace stripeflow
