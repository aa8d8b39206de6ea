#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

class TruncateRaceTest : public RedundancyTest {
 protected:
  // Writes to one stripe unit after another until `is_stopped`.
  static Task<Status> WriteUntilStopped(CheckedClient& client, TrackedFile& file,
                                        const bool& is_stopped) {
    for (std::uint64_t index = 0; !is_stopped; ++index) {
      std::vector<Extent> extents = {{index % 16 * kStripeSize, 100}};
      SF_CO_RETURN_IF_ERROR(co_await client.Write(file, std::move(extents), kLongTimeout));
    }
    co_return Status();
  }

  static constexpr Extent kFirstWrite = {0, 100};
  static constexpr Extent kSecondWrite = {kStripeSize, 100};
};
SF_INSTANTIATE_REDUNDANCY_TEST(TruncateRaceTest);

TEST_P(TruncateRaceTest, TruncateNeverSparesOneWriteAndCutsALaterOne) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  const std::string& late_host = scenario.GetHome(file, kSecondWrite.offset).host();
  scenario.fabric().Partition("client0", late_host);
  const auto truncate = scenario.Start(scenario.client().Truncate(file, 0, kLongTimeout));
  scenario.RunFor(100ms);
  scenario.Write(file, kFirstWrite, 1);
  scenario.Write(file, kSecondWrite, 1);
  scenario.fabric().Heal("client0", late_host);
  SF_EXPECT_OK(scenario.Wait(truncate));
  const std::uint64_t size = scenario.GetSize(file, 1);
  EXPECT_TRUE(size == 0 || size == kSecondWrite.offset + kSecondWrite.size) << size;
}

TEST_P(TruncateRaceTest, TruncateFinishesWhileTheFileIsWrittenContinuously) {
  bool is_stopped = false;
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  std::vector<std::shared_ptr<std::optional<Status>>> writers(16);
  for (auto& writer : writers) {
    writer = scenario.Start(WriteUntilStopped(scenario.client(1), file, is_stopped), 1);
  }
  // Without a hold, some write falls between the two rounds of every attempt.
  scenario.clients()[0]->SetSchedulingDelay(20ms);
  scenario.RunFor(100ms);
  SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 0, 10s)));
  is_stopped = true;
  for (const auto& writer : writers) SF_EXPECT_OK(scenario.Wait(writer));
  EXPECT_GT(scenario.client(1).statistics().busy_count, 0);
}

TEST_P(TruncateRaceTest, TruncateThatWaitsForAServerDelaysNoWriteToTheOthers) {
  for (const bool has_failover : {false, true}) {
    SCOPED_TRACE(fmt::format("has_failover={}", has_failover));
    config_.has_failover = has_failover;
    Scenario scenario(config_);
    TrackedFile& file = scenario.CreateFile();
    const ServerNode& server = scenario.GetHome(file, kSecondWrite.offset);
    scenario.fabric().Partition("client0", server.host());
    const auto truncate = scenario.Start(scenario.client().Truncate(file, 0, 15s));
    while (!truncate->has_value()) {
      const Duration time = scenario.MeasureTime([&] { scenario.Write(file, kFirstWrite, 1); });
      ASSERT_LT(time / 1ms, 100);
      // After a failover the truncate no longer waits, and may hold writes for its second round.
      if (!scenario.GetView().IsActing(server.id())) {
        ASSERT_EQ(scenario.client(1).statistics().busy_count, 0);
      }
      scenario.RunFor(20ms);
    }
    EXPECT_EQ(scenario.Wait(truncate).code(),
              has_failover && GetParam() == Redundancy::kParity ? 0 : ETIMEDOUT);
  }
}

}  // namespace
}  // namespace stripeflow::simulation
