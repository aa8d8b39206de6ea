#include <gtest/gtest-spi.h>

#include <algorithm>

#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"
#include "store/log/commit_record.h"

// Rollbacks to a copy that is not older than the server's published position. They look like a
// crash, so only the peers can reveal what was lost.
namespace stripeflow::simulation {
namespace {

constexpr Extent kRange = {0, 64 * kKiB};

bool HasStablePositionPassed(ServerNode& server, LogPosition position) {
  return server.store()->GetVariable(Variable::kStablePosition) > position;
}

// The cluster must have exactly one group.
ServerNode& FindHolder(Scenario& scenario) {
  const std::vector<FileRecords> all_records = ListAllRecords(scenario);
  const auto holder = std::ranges::find_if(
      all_records, [](const FileRecords& records) { return !records.groups.empty(); });
  SF_CHECK(holder != all_records.end());
  return *scenario.servers()[holder->server];
}

std::vector<simulator::DriveContents> TakeSnapshots(Scenario& scenario) {
  std::vector<simulator::DriveContents> snapshots;
  for (const auto& server : scenario.servers()) snapshots.push_back(server->drive().contents());
  return snapshots;
}

TEST(UndetectedRollbackTest, WriteBeforeALongMetadataOutageComesBack) {
  Scenario scenario({.meta_count = 1});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& server = scenario.GetHome(file, 0);
  const simulator::DriveContents snapshot = server.drive().contents();
  scenario.Write(file, {0, kStripeSize});
  scenario.metas()[0]->SetPaused(true);
  scenario.ResetPublishedPosition(server.id(), 0);
  server.CutPower();
  server.ReplaceDrive(snapshot);
  scenario.RunFor(3 * scenario.config.version_lifetime);
  scenario.metas()[0]->SetPaused(false);
  scenario.RunFor(scenario.config.version_lifetime);
  server.Start();
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

// Restarts the holder on `contents`. Returns the disk of the next holder from before it got the
// parity, unless the reconciler has chosen the same server again.
std::optional<simulator::DriveContents> MoveParity(Scenario& scenario,
                                                   simulator::DriveContents contents) {
  ServerNode& old_holder = FindHolder(scenario);
  const std::vector<simulator::DriveContents> snapshots = TakeSnapshots(scenario);
  scenario.RepairDisk(old_holder, std::move(contents));
  ServerNode& holder = FindHolder(scenario);
  if (&holder == &old_holder) return std::nullopt;
  return snapshots[holder.id()];
}

// A file of one fragment has no recent record except the parity that a repair has built.
TEST(UndetectedRollbackTest, ParityFromARepairIsBuiltAgain) {
  int audit_count = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario({.server_count = 8}, seed);
    scenario.Write(scenario.CreateFile(), {0, kStripeSize});
    // Gives every server the file's size mark, so that no later scan adds a record.
    for (const auto& server : scenario.servers()) scenario.RepairDisk(*server, {});
    scenario.RunFor(3 * scenario.config.version_lifetime);
    const auto stale_snapshot = MoveParity(scenario, {});
    if (!stale_snapshot) continue;
    scenario.RunFor(3 * scenario.config.version_lifetime);
    const auto recent_snapshot = MoveParity(scenario, *stale_snapshot);
    if (!recent_snapshot) continue;
    scenario.ResetPublishedPosition(FindHolder(scenario).id(), 0);
    scenario.RepairDisk(FindHolder(scenario), *recent_snapshot);
    SF_EXPECT_OK(AuditProtection(scenario));
    ++audit_count;
  }
  EXPECT_GT(audit_count, 0);
}

// The old range has lost its parity in a way that no crash can cause, so it shows which ranges the
// repair has looked at.
TEST(UndetectedRollbackTest, OnlyTheRecentRangesOfAFileAreReconciled) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, kStripeSize});
  ServerNode& old_holder = FindHolder(scenario);
  const GroupId group =
      scenario.Run(old_holder.store()->ListGroups(file.id(), 0, 1))->front().group.id;
  SF_EXPECT_OK(scenario.Run(
      CommitRecord(scenario.control_loop(), *old_holder.store(), FreeGroup{file.id(), group})));
  scenario.RunFor(3 * scenario.config.version_lifetime);

  const std::vector<simulator::DriveContents> snapshots = TakeSnapshots(scenario);
  const Extent recent_range = {kGiB, 100};
  scenario.Write(file, recent_range);
  ServerNode& holder = FindHolder(scenario);
  scenario.ResetPublishedPosition(holder.id(), 0);
  scenario.RepairDisk(holder, snapshots[holder.id()]);
  EXPECT_EQ(MeasureSpaceUsage(scenario).parity_bytes, recent_range.size);
}

// The first home of a file loses writes in an undetected rollback, and starts while peers have no
// lease. The parameter is `has_failover`.
class RollbackBesideAbsentPeerTest : public testing::TestWithParam<bool> {
 protected:
  RollbackBesideAbsentPeerTest() {
    scenario_.RunFor(3s);
    snapshot_ = home_.drive().contents();
    // Ends with a write in a group of each peer.
    for (std::uint64_t row = 0; extents_by_holder_.size() < kServerCount - 1; ++row) {
      SF_CHECK(row < kMaxRowCount);
      const Extent extent = {row * kServerCount * kStripeSize, kStripeSize};
      scenario_.Write(file_, extent);
      const auto fragments =
          scenario_.Run(home_.store()->ListFragments(file_.id(), {}, kMaxRowCount));
      extents_by_holder_[fragments->back().entry.fragment.holder_hint] = extent;
    }
  }

  void StartOnSnapshotWithout(const std::vector<ServerId>& absent_peers) {
    home_.ReplaceDrive(snapshot_);
    for (const ServerId peer : absent_peers) scenario_.servers()[peer]->Kill();
    scenario_.RunFor(2 * scenario_.config.lease_duration);
    scenario_.ResetPublishedPosition(home_.id(), 0);
    home_.Start();
    scenario_.RunFor(2 * scenario_.config.lease_duration);
  }

  void StartAllServers() {
    for (const auto& server : scenario_.servers()) server->Start();
  }

  static constexpr std::uint32_t kServerCount = 4;
  static constexpr std::size_t kMaxRowCount = 100;
  Scenario scenario_{{.server_count = kServerCount, .has_failover = GetParam()}};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& home_ = scenario_.GetHome(file_, 0);
  const ServerId mirror_ = (home_.id() + 1) % kServerCount;  // It has the copies of the size marks.
  simulator::DriveContents snapshot_;
  std::map<ServerId, Extent> extents_by_holder_;
};

TEST_P(RollbackBesideAbsentPeerTest, SizeQueryWaitsForThePeerWithTheMark) {
  StartOnSnapshotWithout({mirror_});
  const auto query = scenario_.Start(scenario_.client(1).GetSize(file_, kLongTimeout), 1);
  scenario_.RunFor(5s);
  StartAllServers();
  SF_EXPECT_OK(scenario_.Wait(query));
}

TEST_P(RollbackBesideAbsentPeerTest, ReadWaitsForThePeerWithTheGroup) {
  StartOnSnapshotWithout({mirror_});
  const auto read = scenario_.Start(
      scenario_.client().Read(file_, {extents_by_holder_.at(mirror_)}, kLongTimeout));
  scenario_.RunFor(5s);
  EXPECT_FALSE(*read);
  StartAllServers();
  SF_EXPECT_OK(scenario_.Wait(read));
}

TEST_P(RollbackBesideAbsentPeerTest, WritesComeBackFromPeersThatStartLater) {
  StartOnSnapshotWithout({mirror_, (mirror_ + 1) % kServerCount});
  StartAllServers();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  for (const auto& [holder, extent] : extents_by_holder_) {
    EXPECT_EQ(scenario_.Read(file_, extent, 1).size(), extent.size);
  }
  SF_EXPECT_OK(AuditProtection(scenario_));
}

INSTANTIATE_TEST_SUITE_P(, RollbackBesideAbsentPeerTest, testing::Bool(), [](const auto& test) {
  return test.param ? "WithFailover" : "WithoutFailover";
});

void ReadAfterRollbackWithoutTheHolder() {
  Scenario scenario({.has_failover = false});
  TrackedFile& file = scenario.CreateFile();
  SF_EXPECT_OK(scenario.Run(scenario.client().Extend(file, kStripeSize, kLongTimeout)));
  ServerNode& home = scenario.GetHome(file, 0);
  const simulator::DriveContents snapshot = home.drive().contents();
  scenario.Write(file, {0, kStripeSize});
  FindHolder(scenario).Kill();
  home.ReplaceDrive(snapshot);
  scenario.RunFor(2 * scenario.config.lease_duration);
  scenario.ResetPublishedPosition(home.id(), 0);
  home.Start();
  scenario.Read(file, {0, kStripeSize}, 1);
}

// A documented limit. The home sees the same as after a plain crash, when the read must not wait.
TEST(RollbackLimitTest, WithoutAnyRecordOfItsPositionAHomeSkipsAnAbsentPeer) {
  EXPECT_NONFATAL_FAILURE(ReadAfterRollbackWithoutTheHolder(), "offset=0 holds zero");
}

TEST(StablePositionTest, AdvancesOnlyWhileEveryServerPublishesItsPosition) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& server = *scenario.servers()[0];
  const LogPosition position = server.store()->GetPosition();
  scenario.servers()[1]->SetPaused(true);
  scenario.RunFor(5 * scenario.config.version_lifetime);
  EXPECT_FALSE(HasStablePositionPassed(server, position));
  scenario.servers()[1]->SetPaused(false);
  scenario.RunFor(scenario.config.version_lifetime);
  EXPECT_TRUE(HasStablePositionPassed(server, position));

  scenario.RunFor(5 * scenario.config.version_lifetime);
  const std::uint64_t idle_write_count = server.drive().write_count();
  scenario.RunFor(5 * scenario.config.version_lifetime);
  EXPECT_EQ(server.drive().write_count(), idle_write_count);
}

}  // namespace
}  // namespace stripeflow::simulation
