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
  ReportAll(160s, 100);
  EXPECT_TRUE(ListSlowServers().empty());
}

TEST_F(StragglerDetectorTest, LongQueueAtFullRateIsNotSlow) {
  ReportAll(20ms, 100);
  Report(3, 2s, 95);
  EXPECT_TRUE(ListSlowServers().empty());
}

TEST_F(StragglerDetectorTest, LowRateWithoutAQueueIsNotSlow) {
  ReportAll(200ms, 100);
  Report(3, 100ms, 10);
  EXPECT_TRUE(ListSlowServers().empty());
}

TEST_F(StragglerDetectorTest, OneReportOfEachServerSuffices) {
  ReportAll(200ms, 100);
  for (const ServerId server : {1, 5, 9}) Report(server, 500ms, 10);
  EXPECT_EQ(ListSlowServers(), (std::vector<ServerId>{1, 5, 9}));
}

TEST_F(StragglerDetectorTest, SingleServerIsNeverSlow) {
  Report(0, 100s, 1);
  EXPECT_FALSE(detector_.IsSlow(0));
}

TEST_F(StragglerDetectorTest, UnsaturatedPeersNeedAFarLongerQueue) {
  ReportAll(0ms, 0);
  Report(3, 60ms, 10);
  EXPECT_FALSE(detector_.IsSlow(3));
  Report(3, 500ms, 10);
  EXPECT_TRUE(detector_.IsSlow(3));
}

TEST_F(StragglerDetectorTest, SlowServerKeepsWorkWhileItsQueueIsShort) {
  ReportAll(200ms, 100);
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
  ReportAll(200ms, 100);
  Report(3, 1s, 10);
  ASSERT_TRUE(detector_.IsSlow(3));
  Report(3, 1s, 60);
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
  ReportAll(200ms, 100);
  Report(3, 1s, 10);
  ASSERT_TRUE(detector_.IsSlow(3));
  clock_.Advance(StragglerDetector::kSlowDuration);
  EXPECT_FALSE(detector_.IsSlow(3));
}

}  // namespace
}  // namespace stripeflow::client
