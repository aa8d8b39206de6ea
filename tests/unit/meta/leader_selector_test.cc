#include "etcd/leader_selector.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

class LeaderSelectorTest : public testing::Test {
 protected:
  LeaderSelectorTest() { RunInterval({1, 1, 1}); }

  // Member 0 is the leader. A flush time of 0 stands for a member that does not answer.
  std::optional<std::size_t> RunInterval(const std::vector<double>& flush_milliseconds) {
    now_ += 5s;
    for (std::size_t index = 0; index < totals_.size(); ++index) {
      totals_[index].count += 50;
      totals_[index].seconds += 50 * flush_milliseconds[index] / 1000;
      selector_.AddSample(
          index, flush_milliseconds[index] != 0 ? std::optional(totals_[index]) : std::nullopt);
    }
    return selector_.SelectSuccessor(0, now_);
  }

  LeaderSelector selector_{3};
  std::vector<FlushTotals> totals_{3};
  TimePoint now_;
};

TEST_F(LeaderSelectorTest, TheFastestMemberTakesOverAfterTwoSlowIntervals) {
  EXPECT_EQ(RunInterval({80, 5, 2}), std::nullopt);
  EXPECT_EQ(RunInterval({80, 5, 2}), 2);
}

TEST_F(LeaderSelectorTest, TransfersAreAMinuteApart) {
  int transfer_count = 0;
  for (int count = 0; count < 24; ++count) transfer_count += RunInterval({80, 5, 2}) ? 1 : 0;
  EXPECT_EQ(transfer_count, 2);
}

TEST_F(LeaderSelectorTest, TheLeaderStaysUnlessAMajorityIsMuchFaster) {
  for (const std::vector<double>& flush_milliseconds :
       {std::vector<double>{80, 80, 80}, {80, 2, 60}, {80, 2, 0}, {2, 80, 2}, {5, 0.1, 0.1}}) {
    for (int count = 0; count < 4; ++count) {
      EXPECT_EQ(RunInterval(flush_milliseconds), std::nullopt)
          << testing::PrintToString(flush_milliseconds);
    }
  }
}

TEST_F(LeaderSelectorTest, ARestartedMemberDoesNotCountAsFast) {
  for (int count = 0; count < 4; ++count) {
    totals_[1] = {};
    EXPECT_EQ(RunInterval({80, 2, 2}), std::nullopt);
  }
}

}  // namespace
}  // namespace stripeflow
