#include "api/helper_threads.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>

namespace stripeflow::internal {
namespace {

struct ManualClock : Clock {
  TimePoint Now() const override { return time; }
  std::int64_t GetUnixTimeNs() const override { return 0; }
  TimePoint time;
};

class HelperThreadsTest : public testing::Test {
 protected:
  static constexpr std::size_t kHelperCount = 3;

  // Lets one sample interval pass, in which this thread is busy.
  void UseCpu() {
    const std::clock_t start_time = std::clock();
    while (std::clock() - start_time < CLOCKS_PER_SEC / 50) continue;
    clock_.time += 20ms;
  }

  ManualClock clock_;
  HelperThreads helpers_{clock_, kHelperCount};
};

TEST_F(HelperThreadsTest, AreActiveOnlyWhileLargeTransfersKeepTheThreadBusy) {
  helpers_.BeginTransfer(3 * kMiB);
  UseCpu();
  EXPECT_FALSE(helpers_.IsActive());
  helpers_.BeginTransfer(1 * kMiB);
  EXPECT_TRUE(helpers_.IsActive());
  clock_.time += 1min;
  EXPECT_FALSE(helpers_.IsActive());
}

TEST_F(HelperThreadsTest, RunEachCallOnceWhetherTheySpinOrSleep) {
  helpers_.BeginTransfer(4 * kMiB);
  UseCpu();
  for (std::size_t round = 0; round < 2000; ++round) {
    if (round % 100 == 0) std::this_thread::sleep_for(2ms);
    std::vector<int> call_counts(round % 20);
    helpers_.Run(call_counts.size(), [&](std::size_t index) { ++call_counts[index]; });
    ASSERT_THAT(call_counts, testing::Each(1)) << "round=" << round;
  }
}

// Each call blocks until every thread has one.
TEST_F(HelperThreadsTest, AllWakeForEnoughCalls) {
  helpers_.BeginTransfer(4 * kMiB);
  UseCpu();
  ASSERT_TRUE(helpers_.IsActive());
  for (const Duration pause : {0us, 300us, 20'000us}) {
    std::this_thread::sleep_for(pause);
    std::latch arrivals(kHelperCount + 1);
    helpers_.Run(kHelperCount + 1, [&](std::size_t) { arrivals.arrive_and_wait(); });
    EXPECT_TRUE(arrivals.try_wait());
  }
}

}  // namespace
}  // namespace stripeflow::internal
