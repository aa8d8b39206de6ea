#include <gtest/gtest.h>

#include <algorithm>

#include "store/commit_pacer.h"
#include "store/prefetch_policy.h"

namespace stripeflow {
namespace {

class CommitPacerTest : public testing::Test {
 protected:
  // Every tenth commit takes `tail_time`. Each commit has `arrival_count` arrivals, 1 ms apart.
  void RunCommits(std::size_t size, Duration usual_time, Duration tail_time, int arrival_count) {
    for (int commit = 1; commit <= 200; ++commit) {
      for (int arrival = 0; arrival < arrival_count; ++arrival) pacer_.RecordArrival(now_ += 1ms);
      pacer_.StartCommit();
      const Duration time = commit % 10 == 0 ? tail_time : usual_time;
      pacer_.FinishCommit(now_ += time, size, time);
    }
  }
  bool IsNextCommitDelayed() {
    pacer_.RecordArrival(now_);
    return pacer_.GetDueTime() > now_;
  }

  CommitPacer pacer_;
  TimePoint now_{1000s};
};

TEST_F(CommitPacerTest, DoesNotWaitOnADiskWithConstantLatency) {
  RunCommits(64 * kKiB, 15ms, 15ms, 5);
  EXPECT_FALSE(IsNextCommitDelayed());
}

TEST_F(CommitPacerTest, WaitsForABoundedTimeWhereCommitsStall) {
  RunCommits(64 * kKiB, 1ms, 90ms, 5);
  EXPECT_TRUE(IsNextCommitDelayed());
  const TimePoint start = now_;
  while (pacer_.GetDueTime() > now_) pacer_.RecordArrival(now_ += 1ms);
  EXPECT_LE(now_ - start, 25ms);
}

TEST_F(CommitPacerTest, DoesNotDelayASingleWriter) {
  RunCommits(64 * kKiB, 1ms, 90ms, 1);
  EXPECT_FALSE(IsNextCommitDelayed());
}

TEST_F(CommitPacerTest, CommitsShrinkWhenTheDiskSlowsDown) {
  RunCommits(8 * kMiB, 4ms, 4ms, 5);
  EXPECT_TRUE(pacer_.ShouldOverlap());
  EXPECT_EQ(pacer_.GetMaxCommitSize(), 8 * kMiB);
  for (int commit = 0; commit < 3; ++commit) {
    pacer_.FinishCommit(now_, 8 * kMiB, 800ms);
  }
  EXPECT_FALSE(pacer_.ShouldOverlap());
  EXPECT_LT(pacer_.GetMaxCommitSize(), 2 * kMiB);
}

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

TEST_F(PrefetchPolicyTest, FollowsAChangeOfTheWorkload) {
  EXPECT_GT(MeasureRate(1min, 2500us, 1), 99);
  EXPECT_GT(MeasureRate(10s, 2500us, 0), 22);
  EXPECT_GT(MeasureRate(5min, 2500us, 1), 90);
}

}  // namespace
}  // namespace stripeflow
