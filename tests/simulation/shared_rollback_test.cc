#include <gtest/gtest-spi.h>

#include "protocol/rollback_messages.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// Rollbacks whose witnesses are absent, or rolled back too.
namespace stripeflow::simulation {
namespace {

constexpr Extent kUnit = {0, kStripeSize};

bool ReportsRollback(Scenario& scenario, ServerNode& server) {
  const auto reply =
      scenario.Run(scenario.CallServer(server, GetRollbackRequest(), TimePoint::max()));
  SF_EXPECT_OK(reply);
  return reply.ok() && reply->is_rolled_back;
}

// All disks but the holder's return to a snapshot from just before a write, and the holder stays
// down. etcd is intact and available throughout.
void ReadAfterRollbackOfSharedArray() {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  SF_EXPECT_OK(scenario.Run(scenario.client().Extend(file, kStripeSize, kLongTimeout)));
  scenario.RunFor(3s);
  std::vector<simulator::DriveContents> snapshots;
  for (const auto& server : scenario.servers()) snapshots.push_back(server->drive().contents());
  scenario.Write(file, kUnit);
  const auto fragments =
      scenario.Run(scenario.GetHome(file, 0).store()->ListFragments(file.id(), {}, 1));
  ServerNode& holder = *scenario.servers()[fragments->front().entry.fragment.holder_hint];
  for (const auto& server : scenario.servers()) {
    server->CutPower();
    if (server.get() == &holder) continue;
    server->ReplaceDrive(snapshots[server->id()]);
    server->Start();
  }
  const auto read = scenario.Start(scenario.client().Read(file, {kUnit}, kLongTimeout));
  scenario.RunFor(5 * scenario.config.lease_duration);
  holder.Start();
  SF_EXPECT_OK(scenario.Wait(read));
}

// See journal/bugs/hidden-rollback-beside-absent-peer.md.
TEST(KnownRollbackIssueTest, ARollbackOfASharedArrayIsDetectedBesideTheAbsentHolder) {
  EXPECT_NONFATAL_FAILURE(ReadAfterRollbackOfSharedArray(), "offset=0 holds zero");
}

// The server that is not rolled back has the write's commit record, but not its parity.
void ReadAfterReturnOfCommitRecord() {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kUnit);
  scenario.RunFor(3s);
  std::vector<simulator::DriveContents> snapshots;
  for (const auto& server : scenario.servers()) snapshots.push_back(server->drive().contents());
  ServerNode& home = scenario.GetHome(file, 0);
  const LogPosition position = home.store()->GetPosition();
  scenario.Write(file, kUnit);
  const auto witness = std::ranges::find_if(scenario.servers(), [&](const auto& server) {
    return server->store()->GetPeerPosition(home.id()) > position &&
           server->store()->GetMaxMemberPosition(home.id()) <= position;
  });
  ASSERT_NE(witness, scenario.servers().end());
  for (const auto& server : scenario.servers()) {
    server->CutPower();
    if (server == *witness) continue;
    server->ReplaceDrive(snapshots[server->id()]);
    server->Start();
  }
  scenario.RunFor(1min);
  EXPECT_FALSE(ReportsRollback(scenario, home));
  (*witness)->Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RunFor(5s);
  EXPECT_TRUE(ReportsRollback(scenario, home));
  scenario.history.allowances().has_lost_data = true;
  std::ignore = scenario.Run(scenario.client().Read(file, {kUnit}, kLongTimeout));
}

// The rollback is reported, but the read succeeds. See
// journal/bugs/skipped-holder-is-never-scanned.md.
TEST(KnownRollbackIssueTest, AWriteWhoseParityIsRolledBackTooGivesEio) {
  EXPECT_NONFATAL_FAILURE(ReadAfterReturnOfCommitRecord(), "offset=0 holds write");
}

TEST(LateScanTest, APowerLossDuringWritesIsNoRollback) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario({.server_count = 5, .has_failover = seed % 2 == 0}, seed);
    TrackedFile& file = scenario.CreateFile();
    scenario.Write(file, {0, 8 * kStripeSize});
    const auto write =
        scenario.Start(scenario.client().Write(file, {{100, 64 * kStripeSize}}, kLongTimeout));
    scenario.RunFor(seed * 500us);
    for (const auto& server : scenario.servers()) {
      server->CutPower();
      if (server->id() != 0) server->Start();
    }
    scenario.RunFor(30s);
    scenario.servers()[0]->Start();
    std::ignore = scenario.Wait(write);  // Without failover, it outlasts its version.
    ASSERT_TRUE(scenario.RunUntilHealthy());
    scenario.RunFor(5s);
    for (const auto& server : scenario.servers())
      EXPECT_FALSE(ReportsRollback(scenario, *server)) << "seed=" << seed;
  }
}

// The parameters are `has_failover`, and the time for which the holder stays down.
class SkippedHolderTest : public testing::TestWithParam<std::tuple<bool, Duration>> {
 protected:
  // Writes `extent`, and restarts all servers but its holder on snapshots from before that write.
  void RollBackWrite(Extent extent) {
    scenario_.Write(file_, {0, 3 * kStripeSize});
    scenario_.RunFor(3s);
    std::vector<simulator::DriveContents> snapshots;
    for (const auto& server : scenario_.servers()) snapshots.push_back(server->drive().contents());
    scenario_.Write(file_, extent);
    const auto fragments = scenario_.Run(home_.store()->ListFragments(file_.id(), {}, 2));
    const auto get_version = [](const StoredFragment& stored) {
      return stored.entry.fragment.version;
    };
    const ServerId holder =
        std::ranges::max(*fragments, {}, get_version).entry.fragment.holder_hint;
    for (const auto& server : scenario_.servers()) {
      server->CutPower();
      if (server->id() == holder) continue;
      server->ReplaceDrive(snapshots[server->id()]);
      server->Start();
    }
    scenario_.RunFor(std::get<1>(GetParam()));
  }

  void StartHolder() {
    for (const auto& server : scenario_.servers()) server->Start();
    EXPECT_TRUE(scenario_.RunUntilHealthy());
    scenario_.RunFor(5s);
  }

  Scenario scenario_{{.server_count = 5, .has_failover = std::get<0>(GetParam())}};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& home_ = scenario_.GetHome(file_, 0);
};

TEST_P(SkippedHolderTest, ItsParityRestoresTheWrite) {
  RollBackWrite(kUnit);
  StartHolder();
  EXPECT_EQ(scenario_.Read(file_, kUnit, 1).size(), kUnit.size);
  SF_EXPECT_OK(AuditProtection(scenario_));
  EXPECT_TRUE(ReportsRollback(scenario_, home_));
}

TEST_P(SkippedHolderTest, TheScanOutlastsRestartsOfTheHome) {
  RollBackWrite(kUnit);
  for (int count = 0; count < 2; ++count) {
    home_.CutPower();
    home_.Start();
    scenario_.RunFor(1min);
  }
  StartHolder();
  EXPECT_EQ(scenario_.Read(file_, kUnit, 1).size(), kUnit.size);
  EXPECT_EQ(home_.store()->GetVariable(Variable::kUnscannedPeerMask), 0);
}

TEST_P(SkippedHolderTest, AWriteThatItsParityCannotRestoreGivesEio) {
  const Extent two_units = {0, 2 * kStripeSize};
  scenario_.history.allowances().has_lost_data = true;
  RollBackWrite(two_units);
  StartHolder();
  EXPECT_EQ(scenario_.Run(scenario_.client(1).Read(file_, {kUnit}, kLongTimeout)).status().code(),
            EIO);
  scenario_.Write(file_, two_units);
  EXPECT_EQ(scenario_.Read(file_, two_units, 1).size(), two_units.size);
}

TEST_P(SkippedHolderTest, TheRestoredWriteReplacesNoLaterOne) {
  RollBackWrite(kUnit);
  const auto write = scenario_.Start(scenario_.client().Write(file_, {{100, 200}}, kLongTimeout));
  scenario_.RunFor(5s);
  StartHolder();
  SF_EXPECT_OK(scenario_.Wait(write));
  EXPECT_EQ(scenario_.Read(file_, kUnit, 1).size(), kUnit.size);
}

INSTANTIATE_TEST_SUITE_P(, SkippedHolderTest,
                         testing::Values(std::tuple(false, Duration(1min)),
                                         std::tuple(true, Duration(1min)),
                                         std::tuple(true, Duration(20min))),
                         [](const auto& test) {
                           if (!std::get<0>(test.param)) return "WithoutFailover";
                           return std::get<1>(test.param) == 1min ? "BeforeRebuild"
                                                                  : "AfterRebuild";
                         });

// The home also has a file that uses both absent servers. See journal/rollback-limits.md.
TEST(KnownRollbackIssueTest, AFileWithoutTheTwoAbsentServersIsReadAfterAPowerLoss) {
  Scenario scenario({.server_count = 8});
  scenario.Write(scenario.CreateFile(), kUnit);
  TrackedFile& file = scenario.CreateFile("/narrow", /*stripe_count=*/1);
  scenario.Write(file, kUnit);
  int absent_count = 0;
  for (const auto& server : scenario.servers()) {
    server->CutPower();
    if (std::ranges::count(file.handle.layout.servers, server->id()) != 0 || ++absent_count > 2)
      server->Start();
  }
  const int code = scenario.Run(scenario.client().Read(file, {kUnit}, 1min)).status().code();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(code, ETIMEDOUT), "code");
}

// The file has only two live domains and the metadata service is down, so a write's
// position goes to any two peers. Those stop, and its home is rolled back.
class NarrowFileRollback {
 public:
  explicit NarrowFileRollback(Redundancy redundancy)
      : scenario_(
            {.server_count = 6, .meta_count = 1, .redundancy = redundancy, .has_failover = false}) {
    SF_EXPECT_OK(scenario_.Run(scenario_.client().Extend(file_, kStripeSize, kLongTimeout)));
    for (const ServerId id : std::span(file_.handle.layout.servers).subspan(2))
      scenario_.servers()[id]->CutPower();
    scenario_.RunFor(3 * scenario_.config.lease_duration);
    scenario_.Write(file_, {kStripeSize, kStripeSize});
    scenario_.RunFor(3s);
    const simulator::DriveContents snapshot = home_.drive().contents();
    const LogPosition snapshot_position = home_.store()->GetPosition();
    scenario_.metas()[0]->Kill();
    write_ = scenario_.Start(scenario_.client().Write(file_, {kUnit}, kLongTimeout));
    scenario_.RunFor(1s);
    home_.ReplaceDrive(snapshot);
    for (const auto& peer : scenario_.servers()) {
      if (!peer->is_running() || peer->store()->GetPeerPosition(home_.id()) <= snapshot_position)
        continue;
      witnesses_.push_back(peer.get());
      peer->CutPower();
    }
    scenario_.metas()[0]->Start();
    home_.Start();
  }

  Scenario scenario_;
  TrackedFile& file_ = scenario_.CreateFile("/narrow", /*stripe_count=*/1);
  ServerNode& home_ = scenario_.GetHome(file_, 0);
  std::vector<ServerNode*> witnesses_;
  std::shared_ptr<std::optional<Status>> write_;
};

TEST(NarrowFileRollbackTest, WithoutParityAStartWaitsForWitnessesOutsideItsFiles) {
  NarrowFileRollback rollback(Redundancy::kNone);
  ASSERT_TRUE(*rollback.write_ && (*rollback.write_)->ok());
  ASSERT_EQ(rollback.witnesses_.size(), 2);
  rollback.scenario_.RunFor(1min);
  EXPECT_EQ(rollback.home_.GetStatus().state, ServerState::kStarting);
  rollback.witnesses_[0]->Start();
  rollback.scenario_.RunFor(1min);
  EXPECT_EQ(rollback.home_.exit_status().value_or(Status()).code(), EMEDIUMTYPE);
}

// A start does without those peers, so their copies must not acknowledge the write.
TEST(NarrowFileRollbackTest, WithParityNoWriteReliesOnWitnessesOutsideItsFile) {
  NarrowFileRollback rollback(Redundancy::kParity);
  Scenario& scenario = rollback.scenario_;
  const auto read =
      scenario.Start(scenario.client(1).Read(rollback.file_, {kUnit}, kLongTimeout), 1);
  scenario.RunFor(5 * scenario.config.lease_duration);
  for (const auto& server : scenario.servers()) server->Start();
  SF_EXPECT_OK(scenario.Wait(read));
  SF_EXPECT_OK(scenario.Wait(rollback.write_));
  EXPECT_EQ(scenario.Read(rollback.file_, kUnit, 1).size(), kUnit.size);
}

TEST(SlowDomainTest, AWriteDuringAMetadataOutageUsesTheSlowThirdDomain) {
  Scenario scenario({.server_count = 3, .meta_count = 1, .has_failover = false});
  TrackedFile& file = scenario.CreateFile();
  ServerNode& slow_server = scenario.GetHome(file, 2 * kStripeSize);
  slow_server.SetSchedulingDelay(100ms);
  for (int round = 0; round < 20; ++round) scenario.Write(file, {0, 3 * kStripeSize});
  scenario.metas()[0]->Kill();
  SF_EXPECT_OK(
      scenario.Run(scenario.client().Write(file, {kUnit}, scenario.config.lease_duration)));
}

}  // namespace
}  // namespace stripeflow::simulation
