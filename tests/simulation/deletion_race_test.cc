#include <gtest/gtest-spi.h>

#include "protocol/peer_messages.h"
#include "simulation/scenario.h"
#include "store/commit_record.h"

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
  scenario.ResetPublishedPosition(home.id(), 0);
  home.Start();
  scenario.RunFor(scenario.config.lease_duration / 2);  // The wait for the peers' positions.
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

// The deletion commits at each moment of a scan, also between its listings of files and of members.
TEST(DeletionRaceTest, ScanReportsEitherTheMembersOrTheDeletion) {
  for (Duration delay = 0us; delay < 3ms; delay += 20us) {
    Scenario scenario({.server_count = 2});
    TrackedFile& file = scenario.CreateFile();
    scenario.Write(file, kUnit);
    ServerNode& holder = scenario.GetHome(file, kStripeSize);
    const auto delete_file = [&]() -> Task<Result<Commit>> {
      co_await SleepFor(scenario.control_loop(), delay);
      const Record deletion = UpdateFile{file.id(), {.is_deleted = true}};
      co_return co_await CommitRecord(scenario.control_loop(), *holder.store(), deletion);
    };
    const auto deletion = scenario.Start(delete_file());
    const ScanRequest request{.requester = {scenario.GetHome(file, 0).id(), 2}, .is_stale = true};
    scenario.RunFor(1ms);
    const auto reply =
        scenario.Run(scenario.CallServer(holder, request, scenario.simulator.Now() + 1s));
    SF_EXPECT_OK(scenario.Wait(deletion));
    const ScannedFile& scanned = reply->files.at(0);
    EXPECT_TRUE(scanned.state.is_deleted || !scanned.members.empty()) << delay / 1us;
  }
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

// A known issue: the home answers until its lease ends.
TEST(DeletionRaceTest, AHomeThatIsCutOffFromTheMetadataServicesServesNoDeletedFile) {
  Scenario scenario({.lease_duration = 20s});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kUnit);
  scenario.Read(file, kUnit);
  for (const auto& meta : scenario.metas()) {
    scenario.fabric().Partition(scenario.GetHome(file, 0).host(), meta->host());
  }
  SF_EXPECT_OK(scenario.Run(scenario.client(1).Move("/file", kNoName, kLongTimeout)));
  scenario.RunFor(4 * kHeartbeatInterval);
  const bool is_served = scenario.Run(scenario.client().Read(file, {kUnit}, 1s)).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_served), "is_served");
  scenario.fabric().HealAll();
}

}  // namespace
}  // namespace stripeflow::simulation
