#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

constexpr Extent kRange = {0, 8 * kStripeSize};

// Each round takes milliseconds, unless it waits for a failover or a lost lease.
void ExpectCallsToContinue(Scenario& scenario) {
  for (int round = 0; round < 20; ++round) {
    const Duration time = scenario.MeasureTime([&] {
      TrackedFile& file = scenario.CreateFile();
      scenario.Write(file, kRange);
      SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 100, kLongTimeout)));
      EXPECT_EQ(scenario.Read(file, kRange, 1).size(), 100);
      SF_EXPECT_OK(scenario.Run(scenario.client().Move("/file", kNoName, kLongTimeout)));
    });
    EXPECT_LT(time / 1ms, 2000);
    scenario.RunFor(500ms);
    EXPECT_TRUE(scenario.IsHealthy());
  }
}

TEST(MetadataTest, KillingOrPausingAnyOneServiceStopsNothing) {
  Scenario scenario({.meta_count = 3});
  for (const auto& meta : scenario.metas()) {
    meta->SetPaused(true);
    ExpectCallsToContinue(scenario);
    meta->SetPaused(false);
    scenario.RunFor(1s);
    meta->CutPower();
    ExpectCallsToContinue(scenario);
    meta->Start();
  }
}

TEST(MetadataTest, ServiceThatLosesEtcdStopsNothing) {
  Scenario scenario({.meta_count = 3});
  for (const auto& meta : scenario.metas()) {
    meta->etcd_options().error_probability = 1;
    ExpectCallsToContinue(scenario);
    meta->etcd_options() = {};
  }
}

TEST(MetadataTest, ServerPausedPastItsLeaseNeverAnswersBesideItsReplacement) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& old_server = scenario.GetHome(file, 0);
  // Neither client 0 nor the old server can learn of the replacement.
  for (const auto& meta : scenario.metas()) {
    scenario.fabric().Partition("client0", meta->host());
    scenario.fabric().Partition(old_server.host(), meta->host());
  }
  old_server.SetPaused(true);
  scenario.ReplaceServer(old_server.id());
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.Write(file, kRange, 1);

  old_server.SetPaused(false);
  const std::vector<Extent> first_unit = {{0, kStripeSize}};
  EXPECT_EQ(scenario.Run(scenario.client().Read(file, first_unit, 3s)).status().code(), ETIMEDOUT);
  EXPECT_EQ(scenario.Run(scenario.client().Write(file, first_unit, 3s)).code(), ETIMEDOUT);

  scenario.fabric().HealAll();
  EXPECT_EQ(scenario.Read(file, kRange).size(), kRange.size);
  scenario.RunFor(10s);
  ASSERT_TRUE(old_server.exit_status());
  EXPECT_EQ(old_server.exit_status()->code(), kSupersededError);
}

}  // namespace
}  // namespace stripeflow::simulation
