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

// Reads 64 KiB records for a minute from a disk of 100 MiB/s, on which an operation takes at least
// `operation_time`. Returns the mean size of a read.
double MeasureReadSize(Duration operation_time, bool is_prefetch_used) {
  constexpr std::size_t kRecordSize = 64 * kKiB;
  PrefetchPolicy policy;
  double total_size = 0;
  int read_count = 0;
  for (Duration busy_time{}; busy_time < 1min; ++read_count) {
    const std::size_t size = std::max<std::size_t>(kRecordSize, policy.min_read_size());
    busy_time += std::max<Duration>(operation_time, Duration(10ms) * size / kMiB);
    policy.RecordDiskRead(size, TimePoint(busy_time), busy_time);
    policy.RecordDelivery(is_prefetch_used ? size : kRecordSize);
    total_size += static_cast<double>(size);
  }
  return total_size / read_count;
}

TEST(PrefetchPolicyTest, KeepsLargeReadsWhileTheyAreUsed) {
  EXPECT_EQ(MeasureReadSize(100us, true), 512 * kKiB);
}

TEST(PrefetchPolicyTest, StopsUnusedPrefetchThatCostsBandwidth) {
  EXPECT_LT(MeasureReadSize(100us, false), 66 * kKiB);
}

TEST(PrefetchPolicyTest, KeepsUnusedPrefetchThatIsFree) {
  EXPECT_NEAR(MeasureReadSize(2500us, false), 300 * kKiB, 50 * kKiB);
}

}  // namespace
}  // namespace stripeflow
