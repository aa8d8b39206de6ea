#include "simulation/scenario.h"

// A file is unlinked while its home catches up. The home must not take what the other servers have
// dropped with the file for data that never existed.
namespace stripeflow::simulation {
namespace {

constexpr Extent kUnit = {0, kStripeSize};

// The peers apply the deletion after the home has replayed the file events, and before its scan.
TEST(DeletionRaceTest, AfterAnUndetectedRollback) {
  Scenario scenario({.lease_duration = 20s});
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  const simulator::DriveContents snapshot = home.drive().contents();
  scenario.Write(file, kUnit);
  scenario.Read(file, kUnit);  // Caches the size, so later reads go only to the home.
  for (const auto& server : scenario.servers()) {
    if (server.get() != &home) scenario.fabric().Partition(home.host(), server->host());
  }
  home.ReplaceDrive(snapshot);
  home.Start();
  const auto read = scenario.Start(scenario.client().Read(file, {kUnit}, kLongTimeout));
  scenario.RunFor(2 * kHeartbeatInterval);
  for (const auto& meta : scenario.metas()) scenario.fabric().Partition(home.host(), meta->host());
  SF_EXPECT_OK(scenario.Run(scenario.client(1).Move("/file", kNoName, kLongTimeout)));
  scenario.RunFor(2 * kHeartbeatInterval);
  for (const auto& server : scenario.servers()) scenario.fabric().Heal(home.host(), server->host());
  scenario.RunFor(2 * kHeartbeatInterval);
  scenario.fabric().HealAll();
  EXPECT_EQ(scenario.Wait(read).code(), ESTALE);
}

// The listing of the files to mark as damaged lacks the file.
TEST(DeletionRaceTest, AfterTheLossOfBothCopies) {
  Scenario scenario({.server_count = 2, .lease_duration = 20s});
  scenario.history.allowances().has_lost_data = true;
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  ServerNode& holder = scenario.GetHome(file, kStripeSize);
  scenario.Write(file, kUnit);
  scenario.Read(file, kUnit);
  scenario.fabric().Partition(home.host(), holder.host());
  for (ServerNode* server : {&home, &holder}) {
    server->ReplaceDrive({});
    server->Start();
  }
  const auto read = scenario.Start(scenario.client().Read(file, {kUnit}, kLongTimeout));
  scenario.RunFor(2500ms);
  SF_EXPECT_OK(scenario.Run(scenario.client(1).Move("/file", kNoName, kLongTimeout)));
  scenario.fabric().HealAll();
  EXPECT_EQ(scenario.Wait(read).code(), ESTALE);
}

}  // namespace
}  // namespace stripeflow::simulation
