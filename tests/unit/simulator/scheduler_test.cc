#include <gtest/gtest.h>

#include "base/async.h"
#include "simulator/simulator.h"

namespace stripeflow::simulator {
namespace {

Task<int> ReturnAfter(EventLoop& loop, Duration delay, int value) {
  co_await SleepFor(loop, delay);
  co_return value;
}

TEST(SchedulerTest, RunTaskAdvancesVirtualTime) {
  Simulator simulator(1);
  Process process(simulator, "host");
  const TimePoint start = simulator.Now();
  EXPECT_EQ(simulator.RunTask(ReturnAfter(process.loop(), 30min, 7)), 7);
  EXPECT_GE(simulator.Now() - start, 30min);
}

TEST(SchedulerTest, PausedProcessRunsItsTimersAfterResume) {
  Simulator simulator(1);
  Process process(simulator, "host");
  bool has_run = false;
  process.loop().StartTimer(simulator.Now() + 1s, [&] { has_run = true; });
  process.Pause();
  simulator.RunFor(5s);
  EXPECT_FALSE(has_run);
  process.Resume();
  EXPECT_TRUE(simulator.RunUntil([&] { return has_run; }, 1ms));
}

TEST(SchedulerTest, DestroyedProcessRunsNothing) {
  Simulator simulator(1);
  int run_count = 0;
  {
    Process process(simulator, "host");
    process.loop().Defer([&] { ++run_count; });
    process.loop().StartTimer(simulator.Now() + 1s, [&] { ++run_count; });
  }
  simulator.RunFor(5s);
  EXPECT_EQ(run_count, 0);
}

}  // namespace
}  // namespace stripeflow::simulator
