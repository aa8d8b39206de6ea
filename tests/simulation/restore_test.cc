#include <gtest/gtest-spi.h>

#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// Restores of etcd from a backup, with changes of the servers and the files in between.
namespace stripeflow::simulation {
namespace {

constexpr Extent kWholeFile = {0, 40 * kStripeSize};

class RestoreTest : public testing::Test {
 protected:
  // Writes a file over all servers, and takes the backup.
  void Start() {
    scenario_.emplace(config_);
    file_ = &scenario_->CreateFile();
    scenario_->Write(*file_, kWholeFile);
    backup_ = scenario_->BackUpEtcd();
  }

  ServerNode& GetServer(ServerId id) { return *scenario_->servers()[id]; }
  void RestartServer(ServerId id) {
    GetServer(id).Kill();
    GetServer(id).Start();
    EXPECT_TRUE(scenario_->RunUntilHealthy());
  }
  void WaitForRebuild(ServerId id) {
    const auto is_rebuilt = [&] {
      const ServerInfo server = *scenario_->GetView().FindServer(id);
      return server.is_live && server.shard.is_rebuilt;
    };
    ASSERT_TRUE(scenario_->RunUntil(is_rebuilt, 5min, "expected a rebuild"));
  }
  void LoseServer(ServerId id) {
    GetServer(id).Kill();
    WaitForRebuild(id);
  }
  // Enough to make the servers raise their watermarks.
  void DeleteManyFiles() {
    for (std::size_t index = 0; index < 3 * config_.scan_page_size; ++index) {
      scenario_->CreateFile("/temporary");
      SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/temporary", kNoName, kLongTimeout)));
    }
    scenario_->RunFor(5 * config_.lease_duration);
  }

  // Follows the runbook, but leaves `absent_servers` stopped.
  void Restore(const std::set<ServerId>& absent_servers = {}) {
    for (Node* node : scenario_->ListNodes()) node->Kill();
    scenario_->RestoreEtcd(backup_);
    scenario_->Run(scenario_->AcceptRestore());
    for (const auto& server : scenario_->servers()) {
      if (!absent_servers.contains(server->id())) server->Start();
    }
    for (const auto& client : scenario_->clients()) client->Start();
  }

  // Replaces the paused server 0, and restores etcd once `is_due` holds. The replacement then stays
  // down. Returns whether the old process serves again.
  bool DoesReplacedProcessReturn(const std::function<bool()>& is_due) {
    ServerNode& old_server = GetServer(0);
    old_server.SetPaused(true);
    scenario_->ReplaceServer(0);
    EXPECT_TRUE(scenario_->RunUntil(is_due, 5min, "expected the replacement"));
    GetServer(0).Kill();
    scenario_->RestoreEtcd(backup_);
    scenario_->Run(scenario_->AcceptRestore());
    old_server.SetPaused(false);
    scenario_->RunFor(1min);
    return old_server.is_running() && old_server.GetStatus().state == ServerState::kHealthy;
  }

  // The history checks the size and the bytes.
  void ExpectIntact(TrackedFile& file) {
    const std::uint64_t size = scenario_->GetSize(file, 1);
    EXPECT_EQ(scenario_->Read(file, {0, size + 1}, 1).size(), size);
  }
  void ExpectIntactDuringAndAfterRepair() {
    ExpectIntact(*file_);
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    ExpectIntact(*file_);
  }

  ClusterConfig config_ = {.server_count = 5};
  std::optional<Scenario> scenario_;
  TrackedFile* file_ = nullptr;
  MemoryDatabase backup_;
};

TEST_F(RestoreTest, AnActingOwnerReusesNoIncarnation) {
  Start();
  for (int count = 0; count < 2; ++count) RestartServer(1);
  scenario_->Write(*file_, kWholeFile);
  Restore({1});
  scenario_->Write(*file_, kWholeFile);
  ExpectIntact(*file_);
  GetServer(1).Start();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, WritesOfAFailoverSurvive) {
  Start();
  GetServer(1).Kill();
  scenario_->Write(*file_, {0, 2 * kWholeFile.size});
  scenario_->RunFor(5s);
  Restore();
  ExpectIntactDuringAndAfterRepair();
  SF_EXPECT_OK(AuditProtection(*scenario_));
}

TEST_F(RestoreTest, AnEmptyDiskGetsTheWritesOfLaterIncarnations) {
  Start();
  for (int count = 0; count < 2; ++count) RestartServer(1);
  scenario_->Write(*file_, {0, 2 * kWholeFile.size});
  GetServer(1).ReplaceDrive({});
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, AServerThatHasReturnedIsRebuiltAgain) {
  config_.rebuild_delay = 0s;
  Start();
  LoseServer(1);
  backup_ = scenario_->BackUpEtcd();
  RestartServer(1);
  for (std::uint64_t offset = 0; offset < 2 * kWholeFile.size; offset += kStripeSize)
    scenario_->Write(*file_, {offset, kStripeSize});
  scenario_->RunFor(5 * config_.version_lifetime);
  Restore({1});
  scenario_->RunFor(1min);
  WaitForRebuild(1);
  for (const ServerId id : {2, 3, 4, 0}) {
    GetServer(id).ReplaceDrive({});
    GetServer(id).Start();
    scenario_->RunFor(1min);
    ExpectIntact(*file_);
  }
}

TEST_F(RestoreTest, ServersThatWereRebuiltSinceTheBackupAreNotNeeded) {
  config_.rebuild_delay = 0s;
  Start();
  LoseServer(1);
  LoseServer(2);
  scenario_->Write(*file_, kWholeFile);
  Restore({1, 2});
  ExpectIntact(*file_);
  scenario_->Write(*file_, kWholeFile);
  ExpectIntact(*file_);
}

TEST_F(RestoreTest, AnAbsentServerLearnsOfATruncate) {
  Start();
  GetServer(1).Kill();
  for (const std::uint64_t size : {std::uint64_t{0}, kWholeFile.size})
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(*file_, size, kLongTimeout)));
  scenario_->RunFor(5s);
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, ATruncateThatOnlyALateServerHasAppliedReachesTheOthers) {
  Start();
  const Layout& layout = file_->handle.layout;
  TruncateRequest request{.file = file_->id(), .size = kWholeFile.size};
  request.versions.assign(layout.servers.size(), MakeStamp(2, 0));
  scenario_->RunFor(5s);
  for (const auto& server : scenario_->servers()) server->SetPaused(server->id() != 1);
  SF_EXPECT_OK(scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max())));
  scenario_->RunFor(2 * kHeartbeatInterval);
  Restore({1});
  ExpectIntact(*file_);
  scenario_->RunFor(1min);
  RestartServer(1);
  ExpectIntact(*file_);
}

TEST_F(RestoreTest, AnAbsentServerLearnsOfADeletionBelowTheWatermarks) {
  Start();
  // The repair gives server 1 the size mark, so it could answer a read alone.
  scenario_->RepairDisk(GetServer(1), {});
  backup_ = scenario_->BackUpEtcd();
  GetServer(1).Kill();
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
  DeleteManyFiles();
  Restore();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  const SizeRequest request{file_->id()};
  const auto reply = scenario_->Run(scenario_->CallServer(GetServer(1), request, TimePoint::max()));
  EXPECT_EQ(reply.status().code(), ESTALE);
}

TEST_F(RestoreTest, DisksThatWereReplacedSinceTheBackupAreNoLoss) {
  Start();
  scenario_->RepairDisk(GetServer(1), {});
  scenario_->RepairDisk(GetServer(2), {});
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, AnOldDiskFromAfterTheBackupIsRefusedWithoutParity) {
  config_.redundancy = Redundancy::kNone;
  Start();
  const simulator::DriveContents old_disk = GetServer(1).drive().contents();
  scenario_->Write(*file_, kWholeFile);
  scenario_->RunFor(2min);
  GetServer(1).ReplaceDrive(old_disk);
  Restore();
  scenario_->RunFor(1min);
  EXPECT_EQ(GetServer(1).exit_status().value_or(Status()).code(), EMEDIUMTYPE);
}

TEST_F(RestoreTest, ADeletedFileOnARemovedServerBlocksNoRebuild) {
  config_.rebuild_delay = 0s;
  Start();
  const ServerId removed_server = file_->handle.layout.servers[0];
  const ServerId lost_server = file_->handle.layout.servers[1];
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
  MetaClient& meta = scenario_->control_meta();
  SF_EXPECT_OK(scenario_->Run(meta.Call(SetDrainingRequest{removed_server}, TimePoint::max())));
  SF_EXPECT_OK(scenario_->Run(meta.Call(RemoveServerRequest{removed_server}, TimePoint::max())));
  scenario_->RunFor(5s);
  Restore({removed_server, lost_server});
  WaitForRebuild(lost_server);
  const auto is_repaired = [&] {
    return std::ranges::none_of(scenario_->GetView().servers, &ServerInfo::needs_repair);
  };
  EXPECT_TRUE(scenario_->RunUntil(is_repaired, 1min, "expected the repairs to end"));
}

TEST_F(RestoreTest, AFileThatNoRepairHasCoveredGivesNoWrongBytes) {
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    TrackedFile& file = scenario_->CreateFile("/newer");
    scenario_->Write(file, kWholeFile);
    const MemoryDatabase newer_backup = scenario_->BackUpEtcd();
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    scenario_->history.allowances().has_lost_data = true;
    for (const ServerId id : {1, 2, 3}) {
      GetServer(id).options().accepts_data_loss = true;
      scenario_->RepairDisk(GetServer(id), {});
    }
    backup_ = newer_backup;
    Restore();
    file.possible_names.insert(kNoName);
    for (std::uint64_t offset = 0; offset < kWholeFile.size; offset += kStripeSize) {
      const auto bytes =
          scenario_->Run(scenario_->client().Read(file, {{offset, kStripeSize}}, kLongTimeout));
      EXPECT_NE(bytes.status().code(), ETIMEDOUT);
    }
  }
}

TEST_F(RestoreTest, TwoLostDisksLeaveTheBytesOfTheOthersReadable) {
  Start();
  scenario_->history.allowances().has_lost_data = true;
  for (const std::uint64_t index : {1, 2})
    scenario_->GetHome(*file_, index * kStripeSize).ReplaceDrive({});
  Restore();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (const std::uint64_t index : {0, 3, 4}) {
    EXPECT_EQ(scenario_->Read(*file_, {index * kStripeSize, kStripeSize}).size(), kStripeSize);
  }
}

TEST_F(RestoreTest, WritesOfAFailoverThatNoSnapshotShowsSurvive) {
  Start();
  scenario_->RunFor(5s);
  const std::string snapshot = GetServer(0).drive().contents().membership_snapshot;
  GetServer(1).Kill();
  scenario_->Write(*file_, {0, 2 * kWholeFile.size});
  for (const auto& server : scenario_->servers())
    server->drive().contents().membership_snapshot = snapshot;
  Restore({2});
  const std::vector<ServerId>& servers = file_->handle.layout.servers;
  const auto index = static_cast<std::uint64_t>(std::ranges::find(servers, 1) - servers.begin());
  // A read may have to wait for server 2, but must not return the old bytes.
  for (std::uint64_t row = 0; row < 8; ++row) {
    const std::vector<Extent> extents = {
        {(row * servers.size() + index) * kStripeSize, kStripeSize}};
    std::ignore = scenario_->Run(scenario_->client().Read(*file_, extents, 30s));
  }
  GetServer(2).Start();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, WithoutParityAnAbsentServerBlocksOnlyItsOwnBytes) {
  config_.redundancy = Redundancy::kNone;
  Start();
  Restore({scenario_->GetHome(*file_, kStripeSize).id()});
  EXPECT_EQ(scenario_->Read(*file_, {0, kStripeSize}).size(), kStripeSize);
}

TEST_F(RestoreTest, RunningServersAndClientsContinue) {
  Start();
  RestartServer(1);
  scenario_->Write(*file_, kWholeFile);
  scenario_->RestoreEtcd(backup_);
  scenario_->RunFor(2s);
  scenario_->Run(scenario_->AcceptRestore());
  scenario_->RunFor(config_.lease_duration);
  scenario_->Write(*file_, {100, kWholeFile.size});
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, ANewerBackupStillHasItsFiles) {
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    TrackedFile& large_file = scenario_->CreateFile("/large");
    TrackedFile& small_file = scenario_->CreateFile("/small");
    scenario_->Write(large_file, kWholeFile);
    scenario_->Write(small_file, {0, 100});
    const MemoryDatabase newer_backup = scenario_->BackUpEtcd();
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    RestartServer(1);
    DeleteManyFiles();
    backup_ = newer_backup;
    Restore();
    ExpectIntact(large_file);
    ExpectIntact(small_file);
  }
}

TEST_F(RestoreTest, ADrainThatWasCancelledSinceTheBackupStaysCancelled) {
  Start();
  scenario_->Run(scenario_->SetEvacuating(0, true));
  WaitForRebuild(0);
  backup_ = scenario_->BackUpEtcd();
  scenario_->Run(scenario_->SetEvacuating(0, false));
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, AReplacedProcessDoesNotReturnOnceItsReplacementWasHealthy) {
  Start();
  EXPECT_FALSE(DoesReplacedProcessReturn(
      [&] { return GetServer(0).GetStatus().state == ServerState::kHealthy; }));
}

// An expected failure: only the absent replacement has saved a snapshot with itself.
TEST_F(RestoreTest, AReplacedProcessDoesNotReturnOnceItsReplacementHasServed) {
  Start();
  const bool has_returned = DoesReplacedProcessReturn(
      [&] { return GetServer(0).GetStatus().state != ServerState::kStarting; });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_returned), "has_returned");
}

// An expected failure: no server has saved a snapshot with the replacement.
TEST_F(RestoreTest, AReplacedProcessDoesNotReturnOnceItsReplacementHasRegistered) {
  config_.has_failover = false;
  Start();
  const bool has_returned = DoesReplacedProcessReturn(
      [&] { return scenario_->GetView().FindServer(0)->incarnation > 1; });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_returned), "has_returned");
}

}  // namespace
}  // namespace stripeflow::simulation
