#include "store/commit_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/bytes.h"

namespace stripeflow {
namespace {

// Commits as fast as the pacer allows, to a disk with a quota for each period.
class CommitPacerTest : public testing::Test {
 protected:
  static constexpr Duration kPeriod = 100ms;
  static constexpr std::size_t kCommitSize = 100 * kKiB;

  struct Totals {
    int commit_count = 0;
    std::size_t fill_size = 0;
    Duration wait_time{};
    Duration stall_time{};
  };

  Totals RunCommits(Duration duration) {
    totals_ = {};
    for (const TimePoint end = now_ + duration; now_ < end; ++totals_.commit_count) Commit(1ms);
    return totals_;
  }

  void Commit(Duration latency) {
    pacer_.RecordArrival(now_);
    for (; pacer_.GetDueTime() > now_; totals_.wait_time += 100us) {
      now_ += 100us;
      if (has_concurrent_writers_) pacer_.RecordArrival(now_);
    }
    const TimePoint start = now_;
    pacer_.RecordWrite(kCommitSize);
    pacer_.StartCommit(now_);
    std::size_t size = kCommitSize;
    int operation_count = 2;
    if (zeroed_size_ >= size) {
      zeroed_size_ -= size;
    } else if (is_log_growing_) {
      zeroed_size_ = pacer_.RecordFirstWrite(/*max_fill_size=*/2 * kMiB);
      totals_.fill_size += zeroed_size_;
      size += zeroed_size_;
      operation_count += zeroed_size_ != 0 ? 3 : 2;
    }
    ChargeQuota(std::max(operation_count / operation_quota_, size / byte_quota_));
    totals_.stall_time += now_ - start;
    now_ += latency;
    if (has_concurrent_writers_) pacer_.RecordArrival(now_);
    pacer_.FinishCommit(now_, kCommitSize, now_ - start);
  }

  void ChargeQuota(double fraction) {
    for (; now_ >= period_end_; period_end_ += kPeriod) used_fraction_ = 0;
    for (used_fraction_ += fraction; used_fraction_ > 1; used_fraction_ -= 1) {
      now_ = std::exchange(period_end_, period_end_ + kPeriod);
    }
  }

  double operation_quota_ = 1e9;
  double byte_quota_ = 1e12;
  bool is_log_growing_ = false;
  bool has_concurrent_writers_ = true;
  CommitPacer pacer_;
  TimePoint now_{1000s};
  Totals totals_;

 private:
  TimePoint period_end_ = now_;
  double used_fraction_ = 0;
  std::size_t zeroed_size_ = 0;
};

TEST_F(CommitPacerTest, DoesNotWaitOnADiskWithConstantLatency) {
  for (int commit = 0; commit < 200; ++commit) Commit(15ms);
  EXPECT_EQ(totals_.wait_time, 0s);
}

TEST_F(CommitPacerTest, DoesNotWaitAfterIsolatedLatencySpikes) {
  for (int commit = 1; commit <= 10000; ++commit) Commit(commit % 1000 == 0 ? 500ms : 1ms);
  EXPECT_EQ(totals_.wait_time, 0s);
}

TEST_F(CommitPacerTest, DoesNotWaitBecauseOfSchedulingJitter) {
  for (int commit = 1; commit <= 10000; ++commit) Commit(commit % 10 == 0 ? 4ms : 200us);
  EXPECT_EQ(totals_.wait_time, 0s);
}

TEST_F(CommitPacerTest, UsesAQuotaWithoutStalling) {
  operation_quota_ = 40;
  RunCommits(1s);
  const Totals totals = RunCommits(20s);
  EXPECT_GT(totals.commit_count, 0.9 * 20 * 200);
  EXPECT_LT(totals.stall_time, 1s);
  EXPECT_EQ(totals.fill_size, 0);
}

TEST_F(CommitPacerTest, APauseInTheArrivalsEndsTheWait) {
  operation_quota_ = 10;
  RunCommits(5s);
  const TimePoint paused_due_time = pacer_.GetDueTime();
  EXPECT_LT(paused_due_time, now_ + 8ms);
  pacer_.RecordArrival(now_ + 5ms);
  EXPECT_GT(pacer_.GetDueTime(), paused_due_time);
}

TEST_F(CommitPacerTest, StopsWaitingWhenTheQuotaIsLifted) {
  operation_quota_ = 40;
  RunCommits(5s);
  operation_quota_ = 1e9;
  RunCommits(10s);
  EXPECT_EQ(RunCommits(1s).wait_time, 0s);
}

TEST_F(CommitPacerTest, RarelyDelaysASingleWriter) {
  operation_quota_ = 40;
  has_concurrent_writers_ = false;
  EXPECT_LT(RunCommits(10s).wait_time, 1s);
}

TEST_F(CommitPacerTest, FillsAGrowingLogWithZerosWhereOperationsAreScarce) {
  operation_quota_ = 40;
  is_log_growing_ = true;
  // Without zeros, the quota allows 100 commits a second.
  EXPECT_GT(RunCommits(20s).commit_count, 20 * 150);
}

TEST_F(CommitPacerTest, DoesNotFillWithZerosWhereBandwidthIsScarce) {
  byte_quota_ = 1.8 * kMiB;
  is_log_growing_ = true;
  EXPECT_EQ(RunCommits(1min).fill_size, 0);
}

TEST_F(CommitPacerTest, RarelyFillsWithZerosOnAVerySlowDisk) {
  byte_quota_ = 1.0 * kMiB;
  is_log_growing_ = true;
  const Totals totals = RunCommits(2min);
  EXPECT_LT(totals.fill_size, 0.06 * totals.commit_count * kCommitSize);
}

TEST_F(CommitPacerTest, CommitsShrinkWhenTheDiskSlowsDown) {
  for (int commit = 0; commit < 200; ++commit) pacer_.FinishCommit(now_ += 4ms, 8 * kMiB, 4ms);
  EXPECT_TRUE(pacer_.ShouldOverlap());
  EXPECT_EQ(pacer_.GetMaxCommitSize(), 16 * kMiB);
  EXPECT_EQ(pacer_.GetBatchSize(), 8 * kMiB);
  for (int commit = 0; commit < 3; ++commit) pacer_.FinishCommit(now_ += 800ms, 8 * kMiB, 800ms);
  EXPECT_FALSE(pacer_.ShouldOverlap());
  EXPECT_LT(pacer_.GetMaxCommitSize(), 2 * kMiB);
  EXPECT_EQ(pacer_.GetBatchSize(), pacer_.GetMaxCommitSize());
}

}  // namespace
}  // namespace stripeflow
