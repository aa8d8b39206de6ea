#include "meta_client/cluster_clock.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

struct FixedClock : Clock {
  TimePoint Now() const override { return TimePoint(1s); }
  std::int64_t GetUnixTimeNs() const override { return Duration(100s).count(); }
};

// Returns whether both clocks have the time of the more exact sample.
bool SampleTwoClocks() {
  const FixedClock local;
  ClusterClock first(local);
  ClusterClock second(local);
  const std::int64_t service_time_ns = Duration(200s).count();
  first.AddSample(service_time_ns, local.Now());
  second.AddSample(service_time_ns - Duration(50ms).count(), local.Now() - 60ms);
  return first.GetUnixTimeNs() == service_time_ns && second.GetUnixTimeNs() == service_time_ns;
}

TEST(ClusterClockDeathTest, TheEventLoopsOfAProcessAgreeDespiteALateReply) {
  // In a child, since the correction lasts for the process.
  EXPECT_EXIT(std::_Exit(SampleTwoClocks() ? 0 : 1), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace stripeflow
