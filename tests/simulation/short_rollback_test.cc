#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"

// Rollbacks to a copy from just before the last acknowledged write.
namespace stripeflow::simulation {
namespace {

constexpr Extent kUnit = {0, kStripeSize};

// Overwrites kUnit, cuts the power of its home, and restores the disk from before the write.
ServerNode& RollBackOverwrite(Scenario& scenario, TrackedFile& file) {
  ServerNode& home = scenario.GetHome(file, 0);
  simulator::DriveContents snapshot = home.drive().contents();
  scenario.Write(file, kUnit);
  home.CutPower();
  home.ReplaceDrive(std::move(snapshot));
  return home;
}

TrackedFile& CreateIdleFile(Scenario& scenario) {
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kUnit);
  scenario.RunFor(3s);
  return file;
}

void ExpectRefusedStart(Scenario& scenario, ServerNode& server) {
  server.Start();
  scenario.RunFor(5 * scenario.config.lease_duration);
  ASSERT_TRUE(server.exit_status());
  EXPECT_EQ(server.exit_status()->code(), EMEDIUMTYPE);
}

void ExpectRefusalOncePeerStarts(Scenario& scenario, ServerNode& server, ServerNode& peer) {
  server.Start();
  scenario.RunFor(5 * scenario.config.lease_duration);
  EXPECT_EQ(server.GetStatus().state, ServerState::kStarting);
  peer.Start();
  scenario.RunFor(5 * scenario.config.lease_duration);
  EXPECT_EQ(server.exit_status().value_or(Status()).code(), EMEDIUMTYPE);
}

// Only a server of its own domain can then relay its requests.
void PartitionFromOtherDomains(Scenario& scenario, ServerNode& server) {
  const std::vector<ServerId> domain = scenario.ListDomain(server.id());
  for (const auto& peer : scenario.servers()) {
    if (std::ranges::count(domain, peer->id()) == 0)
      scenario.fabric().Partition(server.host(), peer->host());
  }
}

TEST(ShortRollbackTest, IsRefusedWithoutParity) {
  Scenario scenario({.server_count = 1, .redundancy = Redundancy::kNone});
  ExpectRefusedStart(scenario, RollBackOverwrite(scenario, CreateIdleFile(scenario)));
}

TEST(ShortRollbackTest, ReadWaitsForTheAbsentServerThatHasTheParity) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.RunFor(3s);
  ServerNode& home = scenario.GetHome(file, 0);
  const simulator::DriveContents snapshot = home.drive().contents();
  scenario.Write(file, kUnit);
  const auto fragments = scenario.Run(home.store()->ListFragments(file.id(), {}, 1));
  ServerNode& holder = *scenario.servers()[fragments->front().entry.fragment.holder_hint];
  holder.CutPower();
  home.ReplaceDrive(snapshot);
  home.Start();
  scenario.RunFor(5 * scenario.config.lease_duration);
  const auto read = scenario.Start(scenario.client().Read(file, {kUnit}, kLongTimeout));
  scenario.RunFor(5 * scenario.config.lease_duration);
  EXPECT_FALSE(*read);
  holder.Start();
  SF_EXPECT_OK(scenario.Wait(read));
}

TEST(ShortRollbackTest, IsRefusedAfterAMetadataOutageAndAPowerLossOfAllServers) {
  Scenario scenario({.meta_count = 1, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  scenario.metas()[0]->Kill();
  ServerNode& home = RollBackOverwrite(scenario, file);
  for (const auto& server : scenario.servers()) {
    server->CutPower();
    if (server.get() != &home) server->Start();
  }
  scenario.metas()[0]->Start();
  ExpectRefusedStart(scenario, home);

  // The first start has copied the position from the peers to etcd.
  for (const auto& server : scenario.servers()) server->Kill();
  ExpectRefusedStart(scenario, home);
}

TEST(ShortRollbackTest, AStartAfterAMetadataOutageWaitsForAPeerWithItsPosition) {
  Scenario scenario({.server_count = 3, .meta_count = 1, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  scenario.metas()[0]->Kill();
  ServerNode& home = RollBackOverwrite(scenario, file);
  for (const auto& server : scenario.servers()) server->CutPower();
  scenario.metas()[0]->Start();
  // The answer of an empty disk proves nothing.
  ServerNode& replaced_peer = scenario.GetHome(file, kStripeSize);
  replaced_peer.ReplaceDrive({});
  replaced_peer.options().accepts_data_loss = true;
  replaced_peer.Start();
  ExpectRefusalOncePeerStarts(scenario, home, scenario.GetHome(file, 2 * kStripeSize));
}

TEST(ShortRollbackTest, ARelayedQueryConfirmsACurrentDisk) {
  for (const Redundancy redundancy : {Redundancy::kNone, Redundancy::kParity}) {
    Scenario scenario({.server_count = 6, .domain_count = 3, .redundancy = redundancy});
    TrackedFile& file = CreateIdleFile(scenario);
    ServerNode& home = scenario.GetHome(file, 0);
    PartitionFromOtherDomains(scenario, home);
    home.Kill();
    home.Start();
    ASSERT_TRUE(scenario.RunUntilHealthy());
    EXPECT_EQ(scenario.Read(file, kUnit).size(), kUnit.size);
  }
}

TEST(ShortRollbackTest, ARelayedQueryDetectsARollbackAfterAMetadataOutage) {
  Scenario scenario({.server_count = 6,
                     .domain_count = 3,
                     .meta_count = 1,
                     .redundancy = Redundancy::kNone,
                     .lease_duration = 10s});
  TrackedFile& file = CreateIdleFile(scenario);
  scenario.metas()[0]->Kill();
  ServerNode& home = RollBackOverwrite(scenario, file);
  scenario.metas()[0]->Start();
  PartitionFromOtherDomains(scenario, home);
  ExpectRefusedStart(scenario, home);
}

// The replacement cannot register before the crashed server is live.
TEST(ShortRollbackTest, APeerThatHasRestartedConfirmsTheDiskBesideALostOne) {
  Scenario scenario(
      {.server_count = 4, .meta_count = 1, .lease_duration = 10s, .has_failover = false});
  TrackedFile& file = CreateIdleFile(scenario);
  ServerNode& server = *scenario.servers()[0];
  scenario.servers()[3]->Kill();
  scenario.RunFor(2 * kHeartbeatInterval);
  scenario.servers()[2]->Kill();
  scenario.servers()[2]->Start();
  scenario.RunFor(2 * kHeartbeatInterval);

  server.Kill();
  scenario.servers()[1]->CutPower();
  scenario.ReplaceServer(1);
  server.Start();
  scenario.servers()[3]->Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  EXPECT_EQ(scenario.Read(file, kUnit).size(), kUnit.size);
}

TEST(ShortRollbackTest, APeerWhoseLeaseHasExpiredConfirmsNoWrite) {
  Scenario scenario({.server_count = 2, .meta_count = 1, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  ServerNode& peer = scenario.GetHome(file, kStripeSize);
  peer.Kill();
  scenario.RunFor(5 * scenario.config.lease_duration);
  scenario.metas()[0]->Kill();
  peer.Start();
  EXPECT_EQ(GetStatus(scenario.Run(scenario.client().Write(file, {kUnit}, 5s))).code(), ETIMEDOUT);
}

TEST(ShortRollbackTest, AnAcceptedLossEndsTheWaitForThePeers) {
  Scenario scenario({.server_count = 3, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  for (const auto& server : scenario.servers()) server->CutPower();
  scenario.GetHome(file, 0).options().accepts_data_loss = true;
  scenario.GetHome(file, 0).Start();
  EXPECT_EQ(scenario.Read(file, kUnit).size(), kUnit.size);
}

TEST(ShortRollbackTest, APausedPeerBlocksNeitherWritesInAMetadataOutageNorARestart) {
  Scenario scenario({.server_count = 6, .meta_count = 1, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  scenario.GetHome(file, kStripeSize).SetPaused(true);
  scenario.metas()[0]->Kill();
  const Duration duration = scenario.MeasureTime([&] {
    for (int count = 0; count < 20; ++count) scenario.Write(file, kUnit);
  });
  EXPECT_LT(duration, 500ms);

  scenario.GetHome(file, 0).Kill();
  scenario.GetHome(file, 0).Start();
  scenario.metas()[0]->Start();
  EXPECT_EQ(scenario.Read(file, kUnit).size(), kUnit.size);
}

TEST(ShortRollbackTest, APeerThatAWriteHasSkippedDoesNotConfirmTheDiskAlone) {
  Scenario scenario({.server_count = 6, .meta_count = 1, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  ServerNode& skipped_peer = scenario.GetHome(file, kStripeSize);
  scenario.metas()[0]->Kill();
  skipped_peer.Kill();
  ServerNode& home = RollBackOverwrite(scenario, file);
  for (const auto& server : scenario.servers()) server->CutPower();
  scenario.metas()[0]->Start();
  // Two domains stay absent at first, and one of them for good.
  for (const std::uint64_t index : {1, 4, 5}) scenario.GetHome(file, index * kStripeSize).Start();
  ExpectRefusalOncePeerStarts(scenario, home, scenario.GetHome(file, 2 * kStripeSize));
}

// That peer could be the only one to answer at the next start.
TEST(ShortRollbackTest, AWriteInAMetadataOutageWaitsForAPeerThatHasJustStopped) {
  Scenario scenario({.server_count = 3, .meta_count = 1, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  scenario.GetHome(file, kStripeSize).SetPaused(true);
  scenario.metas()[0]->Kill();
  const auto write = scenario.Start(scenario.client().Write(file, {kUnit}, kLongTimeout));
  scenario.RunFor(1s);
  EXPECT_FALSE(*write);
  scenario.metas()[0]->Start();
  SF_EXPECT_OK(scenario.Wait(write));
}

TEST(ShortRollbackTest, AServerWithoutPeersWaitsForTheMetadataService) {
  Scenario scenario({.server_count = 1, .meta_count = 1, .redundancy = Redundancy::kNone});
  TrackedFile& file = CreateIdleFile(scenario);
  scenario.metas()[0]->SetPaused(true);
  const auto write = scenario.Start(scenario.client().Write(file, {kUnit}, kLongTimeout));
  scenario.RunFor(3 * scenario.config.lease_duration);
  EXPECT_FALSE(*write);
  scenario.metas()[0]->SetPaused(false);
  EXPECT_TRUE(scenario.simulator.RunUntil([&] {
    EXPECT_NE(scenario.servers()[0]->GetStatus().state, ServerState::kDiskHung);
    return write->has_value();
  }));
  SF_EXPECT_OK(scenario.Wait(write));
}

}  // namespace
}  // namespace stripeflow::simulation
