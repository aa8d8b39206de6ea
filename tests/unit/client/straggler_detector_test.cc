#include "client/straggler_detector.h"

#include <gtest/gtest.h>

namespace stripeflow::client {
namespace {

constexpr ServerId kServerCount = 16;
constexpr std::uint64_t kFlowSize = 64 * kKiB;

class ManualClock final : public Clock {
 public:
  TimePoint Now() const override { return now_; }
  std::int64_t GetUnixTimeNs() const override { return 0; }
  void Advance(Duration duration) { now_ += duration; }

 private:
  TimePoint now_{1s};
};

class StragglerDetectorTest : public testing::Test {
 protected:
  void Report(ServerId server, Duration delay, std::uint32_t mib_per_s) {
    detector_.AddReport(server, {static_cast<std::uint32_t>(delay / 1us), mib_per_s * 1024});
  }
  void ReportAll(Duration delay, std::uint32_t mib_per_s) {
    for (ServerId server = 0; server < kServerCount; ++server) Report(server, delay, mib_per_s);
  }
  // Repeats the reports until any slow ones are confirmed: `delay` and `mib_per_s` from server 3,
  // `other_delay` and `other_mib_per_s` from the others.
  void ReportForLong(Duration delay, std::uint32_t mib_per_s, Duration other_delay = 200ms,
                     std::uint32_t other_mib_per_s = 100) {
    for (Duration time{}; time <= StragglerDetector::kMaxConfirmationTime; time += 250ms) {
      clock_.Advance(250ms);
      ReportAll(other_delay, other_mib_per_s);
      Report(3, delay, mib_per_s);
      detector_.IsSlow(3);
    }
  }
  std::vector<ServerId> ListSlowServers() {
    std::vector<ServerId> servers;
    for (ServerId server = 0; server < kServerCount; ++server) {
      if (detector_.IsSlow(server)) servers.push_back(server);
    }
    return servers;
  }

  ManualClock clock_;
  StragglerDetector detector_{clock_};
};

TEST_F(StragglerDetectorTest, EquallyBusyServersAreNotSlow) {
  ReportForLong(160s, 100, 160s);
  EXPECT_TRUE(ListSlowServers().empty());
}

TEST_F(StragglerDetectorTest, LongQueueAtFullRateIsNotSlow) {
  ReportForLong(4s, 80, 20ms);
  EXPECT_TRUE(ListSlowServers().empty());
}

TEST_F(StragglerDetectorTest, LowRateWithoutAQueueIsNotSlow) {
  ReportForLong(100ms, 10);
  EXPECT_TRUE(ListSlowServers().empty());
}

TEST_F(StragglerDetectorTest, SlowReportsAreConfirmedAfterTheMedianDelay) {
  for (Duration time{}; time <= 3s; time += 250ms) {
    ReportAll(3s, 100);
    for (const ServerId server : {1, 5, 9}) Report(server, 30s, 10);
    const std::vector<ServerId> expected = {1, 5, 9};
    EXPECT_EQ(ListSlowServers(), time < 3s ? std::vector<ServerId>() : expected);
    clock_.Advance(250ms);
  }
}

TEST_F(StragglerDetectorTest, IntermittentLowRateIsNotSlow) {
  for (int round = 0; round < 40; ++round) {
    clock_.Advance(250ms);
    ReportAll(1s, 100);
    Report(3, 4s, round % 4 == 0 ? 70 : 20);
    EXPECT_FALSE(detector_.IsSlow(3));
  }
}

TEST_F(StragglerDetectorTest, SingleServerIsNeverSlow) {
  Report(0, 100s, 1);
  EXPECT_FALSE(detector_.IsSlow(0));
}

TEST_F(StragglerDetectorTest, UnsaturatedPeersNeedAFarLongerQueue) {
  ReportForLong(60ms, 10, 0ms, 0);
  EXPECT_FALSE(detector_.IsSlow(3));
  ReportForLong(500ms, 10, 0ms, 0);
  EXPECT_TRUE(detector_.IsSlow(3));
}

TEST_F(StragglerDetectorTest, SlowServerKeepsWorkWhileItsQueueIsShort) {
  ReportForLong(400ms, 10);
  for (int round = 0; round < 20; ++round) {
    Report(3, 400ms, 10);
    EXPECT_TRUE(detector_.ShouldBypass(3, kFlowSize));
    clock_.Advance(1s);
    Report(3, 50ms, 10);
    EXPECT_FALSE(detector_.ShouldBypass(3, kFlowSize));
    EXPECT_TRUE(detector_.IsSlow(3));
  }
}

TEST_F(StragglerDetectorTest, RecoveryNeedsAClearlyHigherRate) {
  ReportForLong(1s, 10);
  ASSERT_TRUE(detector_.IsSlow(3));
  Report(3, 1s, 55);
  EXPECT_TRUE(detector_.IsSlow(3));
  Report(3, 1s, 80);
  EXPECT_FALSE(detector_.IsSlow(3));
}

TEST_F(StragglerDetectorTest, OldReportsOfOtherServersOnlyRaiseSuspicion) {
  ReportAll(0ms, 0);
  clock_.Advance(1s);
  Report(3, 2s, 100);
  EXPECT_TRUE(detector_.IsSuspect(3));
  EXPECT_FALSE(detector_.IsSlow(3));
  for (ServerId server = 4; server < 9; ++server) Report(server, 2s, 100);
  EXPECT_FALSE(detector_.IsSuspect(3));
  EXPECT_FALSE(detector_.IsSlow(3));
}

TEST_F(StragglerDetectorTest, OldReportExpires) {
  ReportForLong(1s, 10);
  ASSERT_TRUE(detector_.IsSlow(3));
  clock_.Advance(StragglerDetector::kSlowDuration);
  EXPECT_FALSE(detector_.IsSlow(3));
}

}  // namespace
}  // namespace stripeflow::client
