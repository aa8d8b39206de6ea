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

TEST(RestartTest, AnotherProcessCountSharesSeeks) {
  EXPECT_GT(SimulateRestart({.disk = DiskModel::kSeeking, .reader_count = 192}).mib_per_second, 35);
}

TEST(RestartTest, AnotherProcessCountWastesLittleOnFlash) {
  EXPECT_GT(SimulateRestart({.disk = DiskModel::kFlash, .reader_count = 192}).mib_per_second, 97);
}

TEST(RestartTest, RandomReadsKeepTheOperationRateAndDoNotStarve) {
  const RestartResult result = SimulateRestart({.is_random = true});
  EXPECT_GT(result.mib_per_second, 25);
  EXPECT_LT(result.max_latency, 2s);
}

}  // namespace
}  // namespace stripeflow::store_test
