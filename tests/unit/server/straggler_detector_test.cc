#include "server/health/straggler_detector.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

constexpr std::uint64_t kChunkSize = 64 * kKiB;
constexpr std::uint64_t kPeerRate = 100 * kMiB;
constexpr Duration kStep = 100ms;
constexpr StragglerDetector::BufferUsage kAtDisk{.used_count = 100};
constexpr StragglerDetector::BufferUsage kInTransit{.used_count = 100, .in_transit_count = 90};
constexpr StragglerDetector::BufferUsage kIdle{100, 100, 100};

class ManualClock final : public Clock {
 public:
  TimePoint Now() const override { return now_; }
  std::int64_t GetUnixTimeNs() const override { return 0; }
  void Advance(Duration duration) { now_ += duration; }

 private:
  TimePoint now_{60min};
};

class StragglerDetectorTest : public testing::Test {
 protected:
  // Serves `percent` of the peers' rate with a constant backlog. Returns the time for which the
  // server was not slow.
  Duration Serve(int percent, Duration duration) {
    Duration healthy_time{};
    for (Duration time{}; time < duration; time += kStep) {
      clock_.Advance(kStep);
      const std::uint64_t size = kPeerRate * percent / 100 / (1s / kStep);
      meter_.AddBacklog(size);
      meter_.CompleteBacklog(size);
      if (size > 0) detector_.RecordFlowLatency(flow_latency_);
      detector_.Update(buffers_, /*client_count=*/100);
      if (!IsSlow()) healthy_time += kStep;
    }
    return healthy_time;
  }
  void SetBacklog(std::uint64_t size) {
    meter_.AddBacklog(size);
    meter_.CancelBacklog(std::exchange(backlog_size_, size));
  }
  void StartSlow() {
    SetBacklog(100 * kMiB);
    Serve(10, 2s);
    ASSERT_TRUE(IsSlow());
  }
  bool IsSlow() const { return detector_.GetReport().IsSlow(); }

  ManualClock clock_;
  std::optional<Load> peer_load_ = Load{500ms, kPeerRate};
  Duration flow_latency_ = 1s;
  StragglerDetector::BufferUsage buffers_ = kAtDisk;
  std::uint64_t backlog_size_ = 0;
  LoadMeter meter_{clock_, kChunkSize};
  StragglerDetector detector_{clock_, meter_, [this] { return peer_load_; }};
};

TEST_F(StragglerDetectorTest, RateIgnoresIdleTime) {
  for (int round = 0; round < 10; ++round) {
    meter_.AddBacklog(kMiB);
    clock_.Advance(10ms);
    meter_.CompleteBacklog(kMiB);
    clock_.Advance(1s);
  }
  EXPECT_NEAR(meter_.GetRate(), 100.0 * kMiB, 1);
  EXPECT_EQ(meter_.GetLoad().delay, Duration::zero());
}

TEST_F(StragglerDetectorTest, RateIsSteadyBetweenRareLargeCompletions) {
  meter_.AddBacklog(100 * kMiB);
  for (int step = 1; step <= 100; ++step) {
    clock_.Advance(kStep);
    if (step % 20 == 0) meter_.CompleteBacklog(2 * kMiB);
    if (step >= 20) {
      EXPECT_NEAR(meter_.GetRate(), kMiB, 1);
    }
  }
}

TEST_F(StragglerDetectorTest, DropToATenthIsDetectedWithinASecond) {
  SetBacklog(100 * kMiB);
  ASSERT_EQ(Serve(100, 5s), 5s);
  EXPECT_LT(Serve(10, 20s), 1s);
  EXPECT_TRUE(detector_.IsBacklogExcessive());
  EXPECT_FALSE(detector_.IsLimitedByLink());
}

TEST_F(StragglerDetectorTest, StallIsDetectedButAShortOneIsNot) {
  SetBacklog(100 * kMiB);
  Serve(100, 5s);
  EXPECT_EQ(Serve(0, 700ms) + Serve(100, 2s), 2700ms);
  EXPECT_LE(Serve(0, 5s), 1s);
}

TEST_F(StragglerDetectorTest, LongQueueAtANormalRateIsNotSlow) {
  SetBacklog(10 * kGiB);
  peer_load_->delay = {};
  EXPECT_EQ(Serve(60, 1min), 1min);
}

TEST_F(StragglerDetectorTest, LowRateIsNotSlowWhileThePeersHaveLongQueuesToo) {
  SetBacklog(100 * kMiB);
  peer_load_->delay = 8s;
  EXPECT_EQ(Serve(10, 1min), 1min);
}

TEST_F(StragglerDetectorTest, ServerWithoutPeersIsNeverSlow) {
  SetBacklog(100 * kMiB);
  peer_load_.reset();
  EXPECT_EQ(Serve(1, 1min), 1min);
}

TEST_F(StragglerDetectorTest, ModeratelyLowRateNeedsALongConfirmation) {
  SetBacklog(100 * kMiB);
  EXPECT_EQ(Serve(35, 4s) + Serve(80, 1s) + Serve(35, 4s), 9s);
  Serve(35, 2s);
  EXPECT_TRUE(IsSlow());
}

TEST_F(StragglerDetectorTest, CreditsOfPausedClientsAreNoEvidence) {
  SetBacklog(10 * kMiB);
  buffers_ = kIdle;
  EXPECT_EQ(Serve(0, 10s), 10s);
  flow_latency_ = 2ms;
  EXPECT_EQ(Serve(1, 10s), 10s);
}

TEST_F(StragglerDetectorTest, SlowServerKeepsWhatItCanServeWithinThePeersDelay) {
  StartSlow();
  SetBacklog(4 * kMiB);
  EXPECT_FALSE(detector_.IsBacklogExcessive());
  SetBacklog(2 * kMiB);
  EXPECT_TRUE(detector_.DecideBypass(kChunkSize)) << "the backlog is above a third of the limit";
  SetBacklog(1536 * kKiB);
  EXPECT_FALSE(detector_.DecideBypass(2560 * kKiB + kChunkSize));
  EXPECT_TRUE(detector_.DecideBypass(4608 * kKiB));
}

TEST_F(StragglerDetectorTest, IdleSlowDiskKeepsAFlowOfUpToTwiceThePeersDelay) {
  StartSlow();
  SetBacklog(0);
  EXPECT_FALSE(detector_.DecideBypass(kChunkSize));  // No trial is due after it.
  EXPECT_FALSE(detector_.DecideBypass(8 * kMiB));
  EXPECT_TRUE(detector_.DecideBypass(12 * kMiB));
}

TEST_F(StragglerDetectorTest, SlowLinkKeepsOnlyAShortQueue) {
  buffers_ = kInTransit;
  StartSlow();
  EXPECT_TRUE(detector_.IsLimitedByLink());
  // An eighth of the peers' 500 ms is 640 KiB at this rate.
  SetBacklog(768 * kKiB);
  EXPECT_TRUE(detector_.DecideBypass(kChunkSize));
  SetBacklog(512 * kKiB);
  EXPECT_FALSE(detector_.DecideBypass(kChunkSize));
}

TEST_F(StragglerDetectorTest, IdleSlowServerAdmitsAnOccasionalLargeFlow) {
  peer_load_->delay = {};
  StartSlow();
  SetBacklog(0);
  int admitted_count = 0;
  for (int step = 0; step < 100; ++step) {
    clock_.Advance(kStep);
    if (!detector_.DecideBypass(kMiB)) ++admitted_count;
  }
  EXPECT_EQ(admitted_count, 5);
}

TEST_F(StragglerDetectorTest, RecoveryNeedsAClearlyHigherRate) {
  StartSlow();
  for (int second = 0; second < 20; ++second) {
    EXPECT_TRUE(detector_.DecideBypass(kChunkSize));
    EXPECT_EQ(Serve(60, 1s), 0s);
  }
  Serve(90, 1500ms);
  EXPECT_FALSE(IsSlow());
}

TEST_F(StragglerDetectorTest, SlowStateEndsWhenNothingIsBypassed) {
  StartSlow();
  clock_.Advance(5s);
  EXPECT_FALSE(IsSlow());
}

}  // namespace
}  // namespace stripeflow
