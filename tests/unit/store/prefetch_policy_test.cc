#include <gtest/gtest.h>

#include <algorithm>

#include "store/prefetch_policy.h"

namespace stripeflow {
namespace {

class PrefetchPolicyTest : public testing::Test {
 protected:
  static constexpr std::size_t kRecordSize = 64 * kKiB;

  // Reads records for `duration` from a disk of 100 MiB/s, on which an operation takes at least
  // `operation_time`. Returns the delivered MiB/s.
  double MeasureRate(Duration duration, Duration operation_time, double used_fraction) {
    double delivered_size = 0;
    for (const TimePoint end = now_ + duration; now_ < end;) {
      const std::size_t size = std::max<std::size_t>(kRecordSize, policy_.GetMinReadSize());
      now_ += std::max<Duration>(operation_time, Duration(10ms) * size / kMiB);
      policy_.RecordDiskRead(size, now_);
      const double used_size = kRecordSize + used_fraction * (size - kRecordSize);
      policy_.RecordDelivery(static_cast<std::uint64_t>(used_size));
      delivered_size += used_size;
    }
    return delivered_size / kMiB / (duration / 1s);
  }

  PrefetchPolicy policy_;
  TimePoint now_{1000s};
};

TEST_F(PrefetchPolicyTest, PrefetchesWhereOperationsAreScarce) {
  EXPECT_GT(MeasureRate(1min, 2500us, 1), 99);
  EXPECT_GT(MeasureRate(1min, 2500us, 0.5), 54);
}

TEST_F(PrefetchPolicyTest, WastesLittleWhereBandwidthIsScarce) {
  EXPECT_GT(MeasureRate(1min, 100us, 0), 98);
  EXPECT_GT(MeasureRate(1min, 100us, 0.85), 99);
}

TEST_F(PrefetchPolicyTest, APartlyIdleDiskDoesNotSpanGaps) {
  MeasureRate(2s, 100us, 0);
  for (int index = 0; index < 1200; ++index) {
    policy_.RecordDiskRead(kRecordSize - 2 * kBlockSize, now_ += 790us);
    ASSERT_FALSE(policy_.IsSpanningGaps());
  }
}

TEST_F(PrefetchPolicyTest, FollowsAChangeOfTheWorkload) {
  EXPECT_GT(MeasureRate(1min, 2500us, 1), 99);
  EXPECT_GT(MeasureRate(10s, 2500us, 0), 22);
  EXPECT_GT(MeasureRate(5min, 2500us, 1), 90);
}

}  // namespace
}  // namespace stripeflow
