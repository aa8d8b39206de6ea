#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class HomeServiceTest : public MetaFixture {
 protected:
  HomeServiceTest() {
    StartServers(2);
    client_->meta.SelectService(1);
  }

  std::size_t CountCreates(std::size_t service_index) const {
    constexpr std::string_view kSample = "meta_call_latency_seconds_count{call=\"create\"}";
    const std::string metrics = services_[service_index].service->CollectMetrics().Serialize();
    return std::stoul(metrics.substr(metrics.find(kSample) + kSample.size()));
  }
  void CreateFiles(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index)
      ASSERT_TRUE(Create(fmt::format("/{}", file_count_++)).ok());
  }

  std::size_t file_count_ = 0;
};

TEST_F(HomeServiceTest, AClientReturnsToItsServiceAfterARestart) {
  StopService(1);
  CreateFiles(10);
  ASSERT_TRUE(StartService(1, {}).ok());
  simulator_.RunFor(5s);
  CreateFiles(100);
  EXPECT_GE(CountCreates(1), 95);
}

TEST_F(HomeServiceTest, ABusyClientLeavesASlowServiceUntilThatRecovers) {
  bool is_slow = true;
  TaskScope ranks;
  const auto create_files = [this]() -> Task<> {
    while (true) {
      const CreateRequest request{.path = {.path = fmt::format("/{}", file_count_++)}};
      EXPECT_TRUE((co_await client_->meta.Call(request, GetDeadline())).ok());
      co_await SleepFor(client_->process.loop(), 200ms);
    }
  };
  while (ranks.size() < 40) ranks.Spawn(create_files());
  // Returns the service's part of the creates. Its pauses are too short for a failover.
  const auto measure_share = [&](Duration duration) {
    const std::size_t initial_total_count = file_count_;
    const std::size_t initial_count = CountCreates(1);
    for (; duration > 0s; duration -= 101ms) {
      if (is_slow) services_[1].process->Pause();
      simulator_.RunFor(100ms);
      if (is_slow) services_[1].process->Resume();
      simulator_.RunFor(1ms);
    }
    return 100 * (CountCreates(1) - initial_count) / (file_count_ - initial_total_count);
  };
  measure_share(10s);
  EXPECT_LT(measure_share(20s), 25);
  is_slow = false;
  measure_share(20s);
  EXPECT_GT(measure_share(5s), 95);
}

TEST_F(HomeServiceTest, APausedServiceDelaysOnlyOneCall) {
  services_[1].process->Pause();
  CreateFiles(1);
  for (int count = 0; count < 60; ++count) {
    const TimePoint start_time = simulator_.Now();
    CreateFiles(1);
    EXPECT_LT((simulator_.Now() - start_time) / 1ms, 100);
    simulator_.RunFor(1s);
  }
}

TEST_F(HomeServiceTest, ReturnsToAServiceThatFailsRepeatedlyBecomeRare) {
  std::size_t return_count = 0;
  for (int round = 0; round < 40; ++round) {
    StopService(1);
    CreateFiles(1);
    ASSERT_TRUE(StartService(1, {}).ok());
    simulator_.RunFor(3s);
    CreateFiles(10);
    if (CountCreates(1) > 0) ++return_count;
  }
  EXPECT_GE(return_count, 2);
  EXPECT_LE(return_count, 7);
}

}  // namespace
}  // namespace stripeflow::meta
