#include <gtest/gtest.h>

#include "unit/store/restart_model.h"

// Times are virtual. Each checkpoint is 16 times as large as the cache.
namespace stripeflow::store_test {
namespace {

TEST(RestartTest, TheWritersProcessCountReadsAtTheBandwidthOfAnArray) {
  const RestartResult result = SimulateRestart({});
  EXPECT_GT(result.mib_per_second, 97);
  EXPECT_LT(result.read_amplification, 1.01);
}

TEST(RestartTest, OtherProcessCountsShareTheOperationsOfAnArray) {
  EXPECT_GT(SimulateRestart({.reader_count = 100}).mib_per_second, 42);
  EXPECT_GT(SimulateRestart({.reader_count = 192}).mib_per_second, 62);
  EXPECT_GT(SimulateRestart({.reader_count = 384, .is_shared_file = true}).mib_per_second, 66);
}

// Ten times the default cache, and more readers than the servers have buffers.
constexpr RestartWorkload kFullFanIn = {.writer_count = 4000,
                                        .reader_count = 4000,
                                        .call_count_per_writer = 10,
                                        .cache_size = 128 * kMiB,
                                        .late_percent = 2};

TEST(RestartTest, ThousandsOfReadersSweepTheLogOfAnArray) {
  for (const bool is_limited_late : {false, true}) {
    RestartWorkload workload = kFullFanIn;
    workload.is_limited_late = is_limited_late;
    const RestartResult result = SimulateRestart(workload);
    EXPECT_GT(result.mib_per_second, 92) << "is_limited_late=" << is_limited_late;
  }
}

// The first writers were done before the last started, so a rank's chunks are close in the log, and
// the sweep passes some before their readers can ask for them.
TEST(RestartTest, ReadersOfWritersThatStartedOverSecondsStillShareOperations) {
  for (const bool is_shared_file : {false, true}) {
    RestartWorkload workload = kFullFanIn;
    workload.start_chunk_count = 30'000;
    workload.max_round_size = 1200;
    workload.max_open_delay = 3s;
    workload.max_network_delay = 300ms;
    workload.is_shared_file = is_shared_file;
    const RestartResult result = SimulateRestart(workload);
    EXPECT_GT(result.mib_per_second, 75) << "is_shared_file=" << is_shared_file;
    EXPECT_LT(result.read_amplification, 1.06) << "is_shared_file=" << is_shared_file;
  }
}

TEST(RestartTest, ThousandsOfReadersInAnotherOrderReadNothingInVainOnFlash) {
  RestartWorkload workload = kFullFanIn;
  workload.disk = DiskKind::kFlash;
  workload.reader_count = 3040;
  const RestartResult result = SimulateRestart(workload);
  EXPECT_GT(result.mib_per_second, 97);
  EXPECT_LT(result.read_amplification, 1.005);
}

TEST(RestartTest, ARewrittenArraySuitsAnyNumberOfReadersAlsoIfOneServerFallsBehind) {
  for (const std::size_t reader_count : {100, 3040, 4000}) {
    RestartWorkload workload = kFullFanIn;
    workload.is_rewritten = true;
    workload.reader_count = reader_count;
    workload.slowest_percent = 90;
    // A reader that ends within a run leaves the rest of it unused.
    workload.call_count_per_writer = reader_count == 3040 ? 28 : 12;
    EXPECT_GT(SimulateRestart(workload).mib_per_second, 80) << "reader_count=" << reader_count;
  }
}

TEST(RestartTest, AnotherProcessCountSharesSeeks) {
  EXPECT_GT(SimulateRestart({.disk = DiskKind::kSeeking, .reader_count = 192}).mib_per_second, 35);
}

TEST(RestartTest, AnotherProcessCountWastesLittleOnFlash) {
  EXPECT_GT(SimulateRestart({.disk = DiskKind::kFlash, .reader_count = 192}).mib_per_second, 97);
}

TEST(RestartTest, RandomReadsKeepTheOperationRateAndDoNotStarve) {
  const RestartResult result = SimulateRestart({.is_random = true});
  EXPECT_GT(result.mib_per_second, 25);
  EXPECT_LT(result.max_latency, 2s);
}

}  // namespace
}  // namespace stripeflow::store_test
