#include <gtest/gtest-spi.h>

#include "protocol/peer_messages.h"
#include "simulation/scenario.h"
#include "store/log/commit_record.h"
#include "support/test_helpers.h"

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

class CutOffHomeTest : public testing::Test {
 protected:
  CutOffHomeTest() {
    scenario_.Write(file_, kUnit);
    scenario_.Read(file_, kUnit);
    PartitionFromMetadataServices();
  }
  ~CutOffHomeTest() override { scenario_.fabric().HealAll(); }

  void PartitionFromMetadataServices() {
    for (const auto& meta : scenario_.metas()) {
      scenario_.fabric().Partition(home_.host(), meta->host());
    }
  }
  void PartitionFromPeers() {
    for (const auto& peer : scenario_.servers()) {
      if (peer.get() != &home_) scenario_.fabric().Partition(home_.host(), peer->host());
    }
  }
  Status ReadAfterDeletion(Duration delay = 2 * kHeartbeatInterval) {
    SF_EXPECT_OK(scenario_.Run(scenario_.client(1).Move("/file", kNoName, kLongTimeout)));
    scenario_.RunFor(delay);
    return scenario_.Run(scenario_.client().Read(file_, {kUnit}, 1s)).status();
  }

  Scenario scenario_{{.lease_duration = 20s}};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& home_ = scenario_.GetHome(file_, 0);
};

TEST_F(CutOffHomeTest, LearnsOfADeletionThroughAPeer) {
  EXPECT_EQ(ReadAfterDeletion().code(), ESTALE);
}

// The queued request and the renewal of the lease precede the commit of the tombstone.
TEST_F(CutOffHomeTest, ServesNoDeletedFileAfterAPauseOfALease) {
  scenario_.fabric().HealAll();
  home_.SetPaused(true);
  SF_EXPECT_OK(scenario_.Run(scenario_.client(1).Move("/file", kNoName, kLongTimeout)));
  scenario_.RunFor(scenario_.config.lease_duration);
  home_.drive().options().min_latency = home_.drive().options().max_latency = 3s;
  const auto read = scenario_.Start(scenario_.client().Read(file_, {kUnit}, kLongTimeout));
  home_.SetPaused(false);
  scenario_.RunFor(100ms);
  const SizeRequest request{file_.id()};
  EXPECT_FALSE(scenario_.Run(scenario_.CallServer(home_, request, TimePoint::max())).ok());
  EXPECT_EQ(scenario_.Wait(read).code(), ESTALE);
}

TEST_F(CutOffHomeTest, ServesNoDeletedFileAfterALeaseWithoutAPeer) {
  PartitionFromPeers();
  EXPECT_FALSE(ReadAfterDeletion(scenario_.config.lease_duration).ok());
}

TEST_F(CutOffHomeTest, ServesNoDeletedFileWithinALeaseWithoutAPeer) {
  PartitionFromPeers();
  test::ExpectKnownFailure(ReadAfterDeletion().ok(), /*failure=*/true, /*success=*/false);
}

}  // namespace
}  // namespace stripeflow::simulation
