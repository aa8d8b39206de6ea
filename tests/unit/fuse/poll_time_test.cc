#include "fuse/connection/poll_time.h"

#include <gtest/gtest.h>

#include <set>

namespace stripeflow::mount {
namespace {

TEST(PollTimeTest, RequestsShareTheirPollsAndShortOnesHaveNone) {
  std::set<TimePoint> poll_times;
  for (TimePoint start_time; start_time < TimePoint(10 * kInterruptPollInterval);
       start_time += 1ms) {
    const TimePoint first_time = GetNextPollTime(start_time, start_time);
    EXPECT_GE(first_time - start_time, kInterruptPollInterval);
    EXPECT_LE(first_time - start_time, 2 * kInterruptPollInterval);
    EXPECT_EQ(GetNextPollTime(start_time, first_time) - first_time, kInterruptPollInterval);
    poll_times.insert(first_time);
  }
  EXPECT_EQ(poll_times.size(), 10);
}

}  // namespace
}  // namespace stripeflow::mount
