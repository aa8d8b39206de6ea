#include "simulation/scenario.h"

// A handled signal ends a call of the mount that has reported no progress for a second.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 24;
// Each server gets one chunk, which takes 4 s.
constexpr std::uint64_t kLinkRate = kServerCount * kStripeSize / 4;

class CallProgressTest : public testing::Test {
 protected:
  auto StartWrite(const EngineFilePtr& file, ByteView data, TimePoint* progress_time) {
    return scenario_.Start(scenario_.client().engine().Write(file, {{0, data}}, GetDeadline(),
                                                             BufferAccess::kShared, progress_time));
  }
  TimePoint GetDeadline() { return scenario_.simulator.Now() + kLongTimeout; }
  void LimitLink() { scenario_.fabric().SetBandwidth(scenario_.clients()[0]->host(), kLinkRate); }

  // Returns the longest time without progress until the call has returned.
  Duration MeasureStall(const std::shared_ptr<std::optional<Status>>& status) {
    Duration longest_stall{};
    const TimePoint start_time = progress_time_ = scenario_.simulator.Now();
    EXPECT_TRUE(scenario_.simulator.RunUntil([&] {
      longest_stall = std::max(longest_stall, scenario_.simulator.Now() - progress_time_);
      return status->has_value();
    }));
    SF_EXPECT_OK(scenario_.Wait(status));
    EXPECT_GT(scenario_.simulator.Now() - start_time, 3s);
    return longest_stall;
  }

  ByteVector data_ = ByteVector(kServerCount * kStripeSize, std::byte{1});
  TimePoint progress_time_;
  Scenario scenario_{{.server_count = kServerCount, .has_failover = false}};
  const TrackedFile& tracked_file_ = scenario_.CreateFile();
  const EngineFilePtr file_ = *ClientEngine::OpenFile(tracked_file_.handle);
};

TEST_F(CallProgressTest, AFencedWriteOfOneSliceReportsProgressOnASlowLink) {
  SF_EXPECT_OK(scenario_.Wait(StartWrite(file_, data_, nullptr)));
  LimitLink();
  const EngineFilePtr fenced = ClientEngine::AddFence(file_, [] { return true; });
  EXPECT_LT(MeasureStall(StartWrite(fenced, data_, &progress_time_)) / 1ms, 1000);
}

TEST_F(CallProgressTest, AReadOfOneSliceReportsProgressOnASlowLink) {
  SF_EXPECT_OK(scenario_.Wait(StartWrite(file_, data_, nullptr)));
  LimitLink();
  const auto read = scenario_.Start(scenario_.client().engine().Read(
      file_, {{0, data_}}, GetDeadline(), BufferAccess::kShared, &progress_time_));
  EXPECT_LT(MeasureStall(read) / 1ms, 1000);
}

TEST_F(CallProgressTest, AWriteThatWaitsForAPausedServerReportsNone) {
  SF_EXPECT_OK(scenario_.Wait(StartWrite(file_, data_, nullptr)));
  scenario_.GetHome(tracked_file_, 0).SetPaused(true);
  const TimePoint start_time = progress_time_ = scenario_.simulator.Now();
  const auto write = StartWrite(file_, data_, &progress_time_);
  scenario_.simulator.RunFor(10s);
  EXPECT_LT((progress_time_ - start_time) / 1ms, 2000);
  scenario_.GetHome(tracked_file_, 0).SetPaused(false);
  SF_EXPECT_OK(scenario_.Wait(write));
}

}  // namespace
}  // namespace stripeflow::simulation
