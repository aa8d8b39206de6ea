#include <gtest/gtest.h>

#include <set>

#include "simulation/random_run/random_run.h"

namespace stripeflow::simulation {
namespace {

// The second run of each seed has other addresses and follows other runs, so it also shows that
// neither the heap nor a global variable has an influence.
TEST(ReplayTest, SeedDeterminesTheWholeRun) {
  constexpr std::uint64_t kSeedCount = 20;
  std::vector<RunResult> results;
  std::set<std::uint64_t> trace_hashes;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    results.push_back(RunSeed(seed));
    trace_hashes.insert(results.back().trace_hash);
  }
  EXPECT_EQ(trace_hashes.size(), kSeedCount);
  for (std::uint64_t seed = kSeedCount; seed-- > 0;) {
    const RunResult replay = RunSeed(seed);
    EXPECT_EQ(replay.trace_hash, results[seed].trace_hash) << "seed " << seed;
    EXPECT_EQ(replay.coverage.counts(), results[seed].coverage.counts()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace stripeflow::simulation
