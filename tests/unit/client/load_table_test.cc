#include "client/connections/load_table.h"

#include <gtest/gtest.h>

namespace stripeflow::client {
namespace {

class CountingClock : public Clock {
 public:
  TimePoint Now() const override {
    ++read_count;
    return time;
  }
  std::int64_t GetUnixTimeNs() const override { return 0; }

  TimePoint time{1s};
  mutable int read_count = 0;
};

TEST(LoadTableTest, ChecksOfAHealthyServerDoNotReadTheClock) {
  CountingClock clock;
  LoadTable loads(clock);
  loads.AddReport(1, {});
  clock.read_count = 0;
  EXPECT_FALSE(loads.IsSlow(1));
  EXPECT_FALSE(loads.IsStalled(1));
  EXPECT_EQ(clock.read_count, 0);
}

TEST(LoadTableTest, SlowAndStalledServersExpire) {
  CountingClock clock;
  LoadTable loads(clock);
  loads.AddReport(1, {.rate_kib_per_s = 1, .peer_rate_kib_per_s = 100});
  loads.MarkStalled(1);
  EXPECT_TRUE(loads.IsSlow(1));
  EXPECT_TRUE(loads.IsStalled(1));
  clock.time += 31s;
  EXPECT_FALSE(loads.IsSlow(1));
  EXPECT_FALSE(loads.IsStalled(1));
}

}  // namespace
}  // namespace stripeflow::client
