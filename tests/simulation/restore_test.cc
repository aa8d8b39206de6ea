#include <gtest/gtest-spi.h>

#include <random>

#include "meta/restore/witness_set.h"
#include "meta_client/draining.h"
#include "protocol/meta_restore_messages.h"
#include "protocol/migration_messages.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"
#include "store/log/commit_record.h"
#include "support/test_helpers.h"

// Restores of etcd from a backup, with changes of the servers and the files in between.
namespace stripeflow::simulation {
namespace {

constexpr Extent kFirstUnit = {0, kStripeSize};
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
  FileId GetWatermark(ServerId id) {
    return GetServer(id).store()->GetVariable(Variable::kFileIdWatermark);
  }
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
  void SetDraining(ServerId id, bool is_draining) {
    SF_EXPECT_OK(scenario_->Run(
        SetServerDraining(scenario_->control_meta(), id, is_draining, kLongTimeout)));
  }
  void RemoveServer(ServerId id) {
    SetDraining(id, true);
    const RemoveServerRequest request{id};
    SF_EXPECT_OK(scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max())));
    scenario_->RunFor(5s);
  }
  // Enough to make the servers raise their watermarks.
  void DeleteManyFiles() {
    for (std::size_t index = 0; index < 3 * config_.scan_page_size; ++index) {
      scenario_->CreateFile("/temporary");
      SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/temporary", kNoName, kLongTimeout)));
    }
    scenario_->RunFor(5 * config_.lease_duration);
  }

  // Follows the runbook, which drains `absent_servers`.
  void Restore(const std::set<ServerId>& absent_servers = {}) {
    RestoreWithout(absent_servers);
    if (absent_servers.empty()) return;
    const auto is_finished = [&] {
      return scenario_->GetView().restore_state == RestoreState::kFinished;
    };
    ASSERT_TRUE(scenario_->RunUntil(is_finished, 1min, "expected the end of the restore"));
    for (const ServerId id : absent_servers) {
      const ClusterView view = scenario_->GetView();
      if (view.FindServer(id) != nullptr && !view.FindServer(id)->shard.is_rebuilt)
        SetDraining(id, true);
    }
  }
  // Leaves `absent_servers` stopped.
  void RestoreWithout(const std::set<ServerId>& absent_servers) {
    for (Node* node : scenario_->ListNodes()) node->Kill();
    scenario_->RestoreEtcd(backup_);
    scenario_->Run(scenario_->AcceptRestore());
    for (const auto& server : scenario_->servers()) {
      if (!absent_servers.contains(server->id())) server->Start();
    }
    for (const auto& client : scenario_->clients()) client->Start();
  }

  // Replaces the paused server 0, and restores etcd once `is_due` holds. Returns whether the old
  // process serves again.
  bool DoesReplacedProcessReturn(const std::function<bool()>& is_due,
                                 bool kills_replacement = true) {
    ServerNode& old_server = GetServer(0);
    old_server.SetPaused(true);
    scenario_->ReplaceServer(0);
    EXPECT_TRUE(scenario_->RunUntil(is_due, 5min, "expected the replacement"));
    if (kills_replacement) GetServer(0).Kill();
    scenario_->RestoreEtcd(backup_);
    scenario_->Run(scenario_->AcceptRestore());
    old_server.SetPaused(false);
    scenario_->RunFor(1min);
    return old_server.is_running() && old_server.GetStatus().state == ServerState::kHealthy;
  }

  // Overwrites the file during a failover of server 1 that no snapshot shows.
  void WriteDuringUnsavedFailover() {
    scenario_->RunFor(5s);
    const std::string snapshot = GetServer(0).drive().contents().membership_snapshot;
    GetServer(1).Kill();
    scenario_->Write(*file_, {0, 2 * kWholeFile.size});
    SetSnapshots(snapshot);
  }
  void SetSnapshots(const std::string& snapshot) {
    for (const auto& server : scenario_->servers())
      server->drive().contents().membership_snapshot = snapshot;
  }

  // Overwrites kFirstUnit, and rolls the disk of the home of `unit_index` back to before that.
  ServerNode& RollBackOverwrite(std::uint64_t unit_index = 0) {
    scenario_->RunFor(5s);
    ServerNode& server = scenario_->GetHome(*file_, unit_index * kStripeSize);
    const simulator::DriveContents old_disk = server.drive().contents();
    scenario_->Write(*file_, kFirstUnit);
    server.ReplaceDrive(old_disk);
    return server;
  }
  Status ReadFirstUnit() {
    return scenario_->Run(scenario_->client().Read(*file_, {kFirstUnit}, 1min)).status();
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

TEST_F(RestoreTest, FileIdsAndGenerationsRiseAlthoughTheClockStepsBack) {
  const auto set_clock_offset = [&](Duration offset) {
    for (const auto& meta : scenario_->metas()) meta->SetClockOffset(offset);
  };
  Start();
  const MemoryDatabase first_backup = backup_;
  FileId last_id = 0;
  for (const int year_count : {2, 1, 0}) {
    set_clock_offset(std::chrono::years(year_count));
    backup_ = first_backup;
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    TrackedFile& file = scenario_->CreateFile(fmt::format("/file-{}", year_count));
    ASSERT_GT(file.handle.id, std::exchange(last_id, file.handle.id));
    scenario_->Write(file, kWholeFile);
    ExpectIntact(file);
  }
  ExpectIntact(*file_);
}

TEST_F(RestoreTest, NewFilesAreAboveAWatermarkFromATimeWithAFastClock) {
  Start();
  for (const auto& meta : scenario_->metas()) meta->SetClockOffset(std::chrono::years(1));
  RestartServer(0);  // The services reserve new ids after a change of the membership.
  DeleteManyFiles();
  ASSERT_GT(GetWatermark(0), file_->handle.id);
  for (const auto& meta : scenario_->metas()) meta->SetClockOffset(0s);
  Restore();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  TrackedFile& file = scenario_->CreateFile("/new");
  scenario_->Write(file, kWholeFile);
  ExpectIntact(file);
}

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

TEST_F(RestoreTest, ATruncateThatWasLostWithEtcdFailsAndBlocksNoLaterCall) {
  for (const bool is_superseded : {false, true}) {
    SCOPED_TRACE(is_superseded);
    Start();
    scenario_->history.allowances().has_lost_data = true;
    for (const auto& server : scenario_->servers()) {
      for (const auto& meta : scenario_->metas())
        scenario_->fabric().Partition(server->host(), meta->host());
    }
    const auto truncate = scenario_->Start(scenario_->client().Truncate(*file_, 0, kLongTimeout));
    scenario_->RunFor(200ms);
    scenario_->clients()[0]->SetPaused(true);
    scenario_->RestoreEtcd(backup_);
    scenario_->Run(scenario_->AcceptRestore());
    scenario_->fabric().HealAll();
    scenario_->RunFor(5 * config_.lease_duration);
    if (is_superseded) {
      SF_EXPECT_OK(
          scenario_->Run(scenario_->client(1).Truncate(*file_, kWholeFile.size, kLongTimeout)));
    }
    scenario_->clients()[0]->SetPaused(false);
    EXPECT_EQ(scenario_->Wait(truncate).code(), EIO);
    EXPECT_EQ(scenario_->GetSize(*file_), kWholeFile.size);
    EXPECT_EQ(scenario_->Read(*file_, kWholeFile).size(), kWholeFile.size);
  }
}

// A known issue: the client waits for a truncate that no server has any more.
TEST_F(RestoreTest, ATruncateThatOnlyALostDiskHadAppliedBlocksNoLaterCall) {
  Start();
  scenario_->history.allowances().has_lost_data = true;
  for (const ServerId id : {0, 2, 3, 4}) {
    for (const auto& meta : scenario_->metas())
      scenario_->fabric().Partition(GetServer(id).host(), meta->host());
  }
  ASSERT_EQ(GetStatus(scenario_->Run(scenario_->client().Truncate(*file_, 0, 200ms))).code(),
            ETIMEDOUT);
  GetServer(1).ReplaceDrive({});
  scenario_->RestoreEtcd(backup_);
  scenario_->Run(scenario_->AcceptRestore());
  scenario_->fabric().HealAll();
  GetServer(1).Start();
  scenario_->RunFor(5 * config_.lease_duration);
  ExpectIntactDuringAndAfterRepair();
  const Status status =
      scenario_->Run(scenario_->client().Read(*file_, {kWholeFile}, 30s)).status();
  test::ExpectKnownFailure(status.code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

// A known issue: the watermark stays below the ids that a newer backup may have.
TEST_F(RestoreTest, TheServersDropTheTombstonesOfLaterDeletions) {
  Start();
  Restore();
  ExpectIntactDuringAndAfterRepair();
  const FileId first_id = scenario_->CreateFile("/temporary").id();
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/temporary", kNoName, kLongTimeout)));
  DeleteManyFiles();
  test::ExpectKnownFailure(GetWatermark(0) > first_id, /*failure=*/false, /*success=*/true);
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

TEST_F(RestoreTest, ADeletedFileStaysDeletedWhenAllItsDisksAreReplaced) {
  for (const auto& [redundancy, drops_tombstone] :
       {std::pair(Redundancy::kParity, false), std::pair(Redundancy::kParity, true),
        std::pair(Redundancy::kNone, true)}) {
    SCOPED_TRACE(fmt::format("redundancy={} drops_tombstone={}", static_cast<int>(redundancy),
                             drops_tombstone));
    config_.redundancy = redundancy;
    Start();
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
    scenario_->RunFor(5s);
    if (drops_tombstone) DeleteManyFiles();
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    for (const auto& server : scenario_->servers()) {
      server->options().accepts_data_loss = redundancy == Redundancy::kNone;
      scenario_->RepairDisk(*server, {});
      const SizeRequest request{file_->id()};
      const auto reply = scenario_->Run(scenario_->CallServer(*server, request, TimePoint::max()));
      EXPECT_EQ(reply.status().code(), ESTALE) << "server=" << server->id();
    }
  }
}

TEST_F(RestoreTest, ADeletedFileStaysDeletedWhenItsServersAreRetired) {
  config_.server_count = 6;
  for (const ServerId retired_count : {3, 2}) {
    SCOPED_TRACE(fmt::format("retired_count={}", retired_count));
    scenario_.emplace(config_);
    for (const ServerId id : {3, 4, 5}) SetDraining(id, true);
    TrackedFile& deleted_file = scenario_->CreateFile("/deleted");
    scenario_->Write(deleted_file, kWholeFile);
    for (const ServerId id : {3, 4, 5}) SetDraining(id, false);
    file_ = &scenario_->CreateFile();
    scenario_->Write(*file_, kWholeFile);
    backup_ = scenario_->BackUpEtcd();
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/deleted", kNoName, kLongTimeout)));
    for (ServerId id = 0; id < retired_count; ++id) {
      scenario_->Run(scenario_->SetEvacuating(id, true));
      WaitForRebuild(id);
      RemoveServer(id);
    }
    // This gives the client a view with the retired servers.
    ExpectIntact(*file_);
    const auto write_deleted_file = [&](std::uint64_t offset) {
      return scenario_->Run(
          scenario_->client().Write(deleted_file, {{offset, kStripeSize}}, kLongTimeout));
    };
    EXPECT_EQ(write_deleted_file(0).code(), ESTALE);
    GetServer(2).Kill();
    GetServer(2).drive().contents() = {};
    Restore({0, 1, 2});
    if (retired_count == 2) {
      GetServer(2).Start();
      const auto is_healthy = [&] {
        return GetServer(2).GetStatus().state == ServerState::kHealthy;
      };
      EXPECT_TRUE(scenario_->RunUntil(is_healthy, 5min, "expected the repair of server=2"));
    }
    ExpectIntact(*file_);
    const auto size = scenario_->Run(scenario_->client().GetSize(deleted_file, kLongTimeout));
    EXPECT_EQ(size.status().code(), ESTALE);
    for (std::uint64_t offset = 0; offset < 3 * kStripeSize; offset += kStripeSize) {
      const auto data =
          scenario_->Run(scenario_->client().Read(deleted_file, {{offset, 1}}, kLongTimeout));
      EXPECT_EQ(data.status().code(), ESTALE) << "offset=" << offset;
      EXPECT_EQ(write_deleted_file(offset).code(), ESTALE) << "offset=" << offset;
      const Status extension = scenario_->Run(
          scenario_->client().Extend(deleted_file, kWholeFile.end() + offset + 1, kLongTimeout));
      EXPECT_EQ(extension.code(), ESTALE) << "offset=" << offset;
    }
  }
}

TEST_F(RestoreTest, DisksThatWereReplacedSinceTheBackupAreNoLoss) {
  Start();
  scenario_->RepairDisk(GetServer(1), {});
  scenario_->RepairDisk(GetServer(2), {});
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, ADiskThatHasJustBecomeHealthyIsNoLoss) {
  Start();
  GetServer(1).ReplaceDrive({});
  GetServer(1).Start();
  // Otherwise the repair ends while the server still waits for the watches of its predecessor.
  scenario_->fabric().Partition(GetServer(1).host(), GetServer(3).host());
  const auto is_serving = [&] { return GetServer(1).GetStatus().state != ServerState::kStarting; };
  ASSERT_TRUE(scenario_->RunUntil(is_serving, 1min, "expected a start"));
  scenario_->RunFor(1s);
  scenario_->fabric().HealAll();
  const TimePoint deadline = scenario_->simulator.Now() + 1min;
  while (GetServer(1).GetStatus().state != ServerState::kHealthy) {
    ASSERT_LT(scenario_->simulator.Now(), deadline);
    scenario_->RunFor(1ms);
  }
  GetServer(2).ReplaceDrive({});
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, ADiskWithoutASnapshotDoesNotReplaceTheReportOfALateServer) {
  config_.server_count = 2;
  config_.has_failover = false;
  Start();
  scenario_->RepairDisk(GetServer(0), {});
  GetServer(1).ReplaceDrive({});
  GetServer(1).Start();
  ASSERT_TRUE(scenario_->RunUntil([&] { return GetServer(1).GetStatus().incarnation > 1; }, 1min,
                                  "expected a registration"));
  GetServer(1).Kill();
  GetServer(1).drive().contents().membership_snapshot.clear();
  RestoreWithout({0});
  scenario_->RunFor(5 * config_.lease_duration);
  GetServer(0).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectIntact(*file_);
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
  RemoveServer(removed_server);
  Restore({removed_server, lost_server});
  WaitForRebuild(lost_server);
  const auto is_repaired = [&] {
    return std::ranges::none_of(scenario_->GetView().servers, &ServerInfo::needs_repair);
  };
  EXPECT_TRUE(scenario_->RunUntil(is_repaired, 1min, "expected the repairs to end"));
}

TEST_F(RestoreTest, ACallOnADeletedFileDoesNotWaitForARemovedServer) {
  Start();
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
  RemoveServer(0);
  Restore({0});
  EXPECT_EQ(GetStatus(scenario_->Run(scenario_->client().Truncate(*file_, 0, kLongTimeout))).code(),
            ESTALE);
}

TEST_F(RestoreTest, ADeletedFileWithOneDiskLeftBlocksNoRepair) {
  Start();
  for (const ServerId id : {3, 4}) SetDraining(id, true);
  scenario_->CreateFile("/narrow");
  backup_ = scenario_->BackUpEtcd();
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/narrow", kNoName, kLongTimeout)));
  for (const ServerId id : {0, 1}) {
    scenario_->Run(scenario_->SetEvacuating(id, true));
    WaitForRebuild(id);
  }
  scenario_->RunFor(5s);
  Restore();
  scenario_->RunFor(1min);
  EXPECT_EQ(GetServer(2).GetStatus().state, ServerState::kHealthy);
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
  WriteDuringUnsavedFailover();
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

TEST_F(RestoreTest, LostDisksHideNoWriteOfAFailoverThatHasJustBegun) {
  for (const auto& [server_count, lost_count] : {std::pair(3, 2), {4, 2}, {6, 2}, {5, 3}}) {
    SCOPED_TRACE(fmt::format("server_count={} lost_count={}", server_count, lost_count));
    config_.server_count = server_count;
    Start();
    scenario_->RunFor(5s);
    ServerNode& home = scenario_->GetHome(*file_, 0);
    std::map<ServerId, LogPosition> positions;
    for (const auto& server : scenario_->servers())
      positions[server->id()] = server->store()->GetMaxMemberPosition(home.id());
    home.Kill();
    scenario_->Write(*file_, kFirstUnit);
    std::vector<ServerId> peers(file_->handle.layout.servers.begin() + 1,
                                file_->handle.layout.servers.end());
    const auto has_record = [&](ServerId id) {
      return GetServer(id).GetStatus().handoff.delegated_bytes != 0 ||
             GetServer(id).store()->GetMaxMemberPosition(home.id()) != positions[id];
    };
    const auto others = std::ranges::partition(peers, has_record);
    peers.erase(std::max(others.begin(), peers.begin() + lost_count), peers.end());
    scenario_->history.allowances().has_lost_data = true;
    for (const ServerId id : peers) GetServer(id).ReplaceDrive({});
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    scenario_->Write(*file_, {2 * kWholeFile.size, 1});  // The size marks may be lost.
    EXPECT_EQ(ReadFirstUnit().code(), EIO);
  }
}

TEST_F(RestoreTest, AnOldDiskFromAfterTheLastSnapshotIsRefusedWithoutParity) {
  config_.redundancy = Redundancy::kNone;
  for (const int server_count : {2, 5}) {
    config_.server_count = server_count;
    Start();
    const ServerNode& home = RollBackOverwrite();
    Restore();
    scenario_->RunFor(1min);
    EXPECT_EQ(home.exit_status().value_or(Status()).code(), EMEDIUMTYPE);
  }
}

TEST_F(RestoreTest, AnOldDiskWaitsForEachAbsentServer) {
  config_.server_count = 4;
  for (const auto& [redundancy, has_failover] : {std::pair(Redundancy::kParity, true),
                                                 {Redundancy::kParity, false},
                                                 {Redundancy::kNone, false}}) {
    config_.redundancy = redundancy;
    config_.has_failover = has_failover;
    for (std::uint64_t index = 1; index < config_.server_count; ++index) {
      SCOPED_TRACE(fmt::format("redundancy={} has_failover={} index={}",
                               static_cast<int>(redundancy), has_failover, index));
      Start();
      const ServerNode& home = RollBackOverwrite();
      ServerNode& absent_server = scenario_->GetHome(*file_, index * kStripeSize);
      RestoreWithout({absent_server.id()});
      EXPECT_EQ(ReadFirstUnit().code(), ETIMEDOUT);
      absent_server.Start();
      if (redundancy == Redundancy::kParity) {
        ExpectIntactDuringAndAfterRepair();
      } else {
        scenario_->RunFor(1min);
        EXPECT_EQ(home.exit_status().value_or(Status()).code(), EMEDIUMTYPE);
      }
    }
  }
}

// A known issue. See journal/rollback-limits.md.
TEST_F(RestoreTest, AWriteIsNotLostSilentlyWithEtcdAndBothOfItsDisks) {
  config_.server_count = 2;
  Start();
  scenario_->RunFor(5s);
  const std::array old_disks = {GetServer(0).drive().contents(), GetServer(1).drive().contents()};
  scenario_->Write(*file_, kFirstUnit);
  for (const ServerId id : {0, 1}) GetServer(id).ReplaceDrive(old_disks[id]);
  Restore();
  scenario_->Read(*file_, kFirstUnit);
  // The scenario reports the history's violation when it ends.
  EXPECT_NONFATAL_FAILURE(scenario_.reset(), "offset=0 holds");
}

TEST_F(RestoreTest, AnAbsentHomeIsNotComputedFromAnOldDisk) {
  config_.server_count = 3;
  for (const std::uint64_t index : {1, 2}) {
    Start();
    ServerNode& home = scenario_->GetHome(*file_, 0);
    RollBackOverwrite(index);
    RestoreWithout({home.id()});
    EXPECT_EQ(ReadFirstUnit().code(), ETIMEDOUT);
    home.Start();
    ExpectIntactDuringAndAfterRepair();
  }
}

TEST_F(RestoreTest, WithoutParityAnAbsentServerBlocksOnlyItsOwnBytes) {
  config_.redundancy = Redundancy::kNone;
  Start();
  Restore({scenario_->GetHome(*file_, kStripeSize).id()});
  EXPECT_EQ(scenario_->Read(*file_, {0, kStripeSize}).size(), kStripeSize);
}

TEST_F(RestoreTest, WithoutFailoverAnAbsentServerBlocksOnlyItsOwnBytes) {
  config_.has_failover = false;
  Start();
  ServerNode& absent_server = scenario_->GetHome(*file_, kStripeSize);
  Restore({absent_server.id()});
  EXPECT_EQ(scenario_->Read(*file_, {0, kStripeSize}).size(), kStripeSize);
  absent_server.Start();
  ExpectIntactDuringAndAfterRepair();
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
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, ADrainThatTimedOutTakesNoEffectAfterItsCancellation) {
  int timeout_count = 0;
  // The services pause at each step of the call, until it has time to succeed.
  for (Duration delay = 0s;; delay += 100us) {
    Start();
    const auto drain =
        scenario_->Start(SetServerDraining(scenario_->control_meta(), 0, true, 200ms));
    scenario_->RunFor(delay);
    for (const auto& meta : scenario_->metas()) meta->SetPaused(true);
    if (scenario_->Wait(drain).code() != ETIMEDOUT) break;
    scenario_->metas()[++timeout_count % 2]->SetPaused(false);
    SetDraining(0, false);
    for (const auto& meta : scenario_->metas()) meta->SetPaused(false);
    scenario_->RunFor(5s);
    ASSERT_FALSE(scenario_->GetView().FindServer(0)->is_draining) << "delay_us=" << delay / 1us;
  }
  EXPECT_GT(timeout_count, 1);
}

TEST_F(RestoreTest, ACancellationOfADrainWaitsForServersThatAreDown) {
  Start();
  scenario_->Run(scenario_->SetEvacuating(0, true));
  WaitForRebuild(0);
  backup_ = scenario_->BackUpEtcd();
  for (const auto& server : scenario_->servers()) server->Kill();
  scenario_->RunFor(2 * config_.lease_duration);
  const auto start_servers = [&]() -> Task<> {
    co_await SleepFor(scenario_->control_loop(), 1min);
    for (const auto& server : scenario_->servers()) server->Start();
  };
  TaskScope tasks;
  tasks.Spawn(start_servers());
  scenario_->Run(scenario_->SetEvacuating(0, false));
  tasks.CancelAll();
  Restore();
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, AReplacedProcessDoesNotReturnOnceItsReplacementWasHealthy) {
  Start();
  EXPECT_FALSE(DoesReplacedProcessReturn(
      [&] { return GetServer(0).GetStatus().state == ServerState::kHealthy; }));
}

TEST_F(RestoreTest, AReplacedProcessDoesNotReturnOnceItsReplacementHasServed) {
  Start();
  EXPECT_FALSE(DoesReplacedProcessReturn(
      [&] { return GetServer(0).GetStatus().state != ServerState::kStarting; }));
}

TEST_F(RestoreTest, AReplacedProcessDoesNotReturnOnceItsReplacementHasRegistered) {
  config_.has_failover = false;
  Start();
  EXPECT_FALSE(DoesReplacedProcessReturn([&] { return GetServer(0).GetStatus().incarnation > 1; },
                                         /*kills_replacement=*/false));
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(RestoreTest, AReplacedDiskDoesNotEndTheRestoreOfTwoDomains) {
  config_.server_count = 2;
  config_.redundancy = Redundancy::kNone;
  Start();
  scenario_->RunFor(5s);
  const simulator::DriveContents old_disk = GetServer(1).drive().contents();
  scenario_->history.allowances().has_lost_data = true;
  GetServer(1).options().accepts_data_loss = true;
  scenario_->RepairDisk(GetServer(1), {});
  GetServer(1).options().accepts_data_loss = false;
  scenario_->Write(*file_, kWholeFile);
  GetServer(1).ReplaceDrive(old_disk);
  RestoreWithout({0});
  scenario_->RunFor(1min);
  EXPECT_EQ(GetServer(1).GetStatus().state, ServerState::kStarting);
  GetServer(0).Start();
  scenario_->RunFor(1min);
  EXPECT_EQ(GetServer(1).exit_status().value_or(Status()).code(), EMEDIUMTYPE);
}

TEST_F(RestoreTest, TheRestoreOfTwoDomainsEndsOnceTheLossOfOneIsAccepted) {
  config_.server_count = 2;
  Start();
  scenario_->RunFor(5s);
  GetServer(1).ReplaceDrive({});
  Restore();
  scenario_->RunFor(1min);
  EXPECT_EQ(scenario_->GetView().restore_state, RestoreState::kPending);
  GetServer(1).options().accepts_data_loss = true;
  RestartServer(1);
  ExpectIntact(*file_);
  SF_EXPECT_OK(AuditProtection(*scenario_));
}

TEST_F(RestoreTest, ServersWithoutDomainNamesDoNotFormOneMissingDomain) {
  config_.server_count = 5;
  Start();
  for (const ServerId id : {0, 1, 2}) {
    GetServer(id).options().failure_domain = fmt::format("host{}", id);
    RestartServer(id);
  }
  SetDraining(3, true);
  scenario_->RunFor(5s);
  for (const ServerId id : {0, 1, 2}) GetServer(id).Kill();
  // Only the two servers without a name save the cancellation.
  scenario_->Run(scenario_->SetEvacuating(3, false));
  RestoreWithout({3, 4});
  scenario_->RunFor(1min);
  EXPECT_EQ(scenario_->GetView().restore_state, RestoreState::kPending);
  GetServer(3).Start();
  GetServer(4).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_FALSE(scenario_->GetView().FindServer(3)->is_draining);
}

TEST_F(RestoreTest, OneOfTwoDomainsSavesTheCancellationOfADrain) {
  config_.server_count = 4;
  config_.domain_count = 2;
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    SetDraining(0, true);
    scenario_->RunFor(5s);
    backup_ = scenario_->BackUpEtcd();
    for (const ServerId id : {1, 2, 3}) GetServer(id).Kill();
    scenario_->RunFor(2 * config_.lease_duration);
    SetDraining(0, false);
    const WaitForSnapshotsRequest request{.view_revision = scenario_->GetView().revision,
                                          .awaits_down_servers = true};
    const auto wait_for_snapshots = [&] {
      const TimePoint deadline = scenario_->simulator.Now() + 1min;
      return scenario_->Run(scenario_->control_meta().Call(request, deadline)).status();
    };
    EXPECT_EQ(wait_for_snapshots().code(), ETIMEDOUT);
    GetServer(2).Start();
    SF_EXPECT_OK(wait_for_snapshots());
    RestoreWithout({0, 2});
    scenario_->RunFor(1min);
    GetServer(2).Start();
    scenario_->RunFor(1min);
    const ClusterView view = scenario_->GetView();
    EXPECT_EQ(view.restore_state, RestoreState::kFinished);
    EXPECT_FALSE(view.FindServer(0)->is_draining);
  }
}

TEST_F(RestoreTest, TruncatesThatSpanScanPagesAreNotSentAgain) {
  constexpr Revision kTruncateCount = 80;
  config_.server_count = 3;
  Start();
  // About 13 fit a page. They hide nothing.
  Truncate truncate{.size = kWholeFile.size};
  for (ServerId id = 0; id < kMaxServerSetSize; ++id)
    truncate.boundaries.push_back({id, 1, kWholeFile.size});
  while (++truncate.revision <= kTruncateCount) {
    ++truncate.size;
    const Record record = UpdateFile{file_->id(), {.truncates = {truncate}}};
    for (const auto& server : scenario_->servers())
      SF_EXPECT_OK(
          scenario_->Run(CommitRecord(scenario_->control_meta().loop(), *server->store(), record)));
  }
  Restore();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_LT(GetServer(0).GetStatus().disk.flush_count, kTruncateCount / 2);
}

TEST_F(RestoreTest, AReplacementThatMissesTheRestoreRegistersAgain) {
  for (const bool has_failover : {false, true}) {
    config_.has_failover = has_failover;
    Start();
    scenario_->RunFor(5s);
    const std::string snapshot = GetServer(1).drive().contents().membership_snapshot;
    GetServer(0).ReplaceDrive({});
    GetServer(0).Start();
    ASSERT_TRUE(scenario_->RunUntil([&] { return GetServer(0).GetStatus().incarnation > 1; }, 1min,
                                    "expected a registration"));
    GetServer(0).SetPaused(true);
    scenario_->RestoreEtcd(backup_);
    scenario_->RunFor(1s);
    SetSnapshots(snapshot);
    scenario_->Run(scenario_->AcceptRestore());
    scenario_->RunFor(5 * config_.lease_duration);
    GetServer(0).SetPaused(false);
    ExpectIntactDuringAndAfterRepair();
    EXPECT_EQ(GetServer(0).exit_status().value_or(Status()).message(), "");
  }
}

// A known issue.
TEST_F(RestoreTest, AReplacedProcessDoesNotReturnIfItsReplacementDiedBeforeItServed) {
  config_.has_failover = false;
  Start();
  const bool has_returned =
      DoesReplacedProcessReturn([&] { return scenario_->GetView().FindServer(0)->incarnation > 1; },
                                /*kills_replacement=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_returned), "has_returned");
}

// The first restore uses a backup that lacks `newer_file_`, and the second one a backup that has
// it.
class SecondRestoreTest : public RestoreTest {
 protected:
  void RestoreOlderBackup() {
    newer_file_ = &scenario_->CreateFile("/newer");
    scenario_->Write(*newer_file_, kWholeFile);
    const MemoryDatabase newer_backup = scenario_->BackUpEtcd();
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    backup_ = newer_backup;
  }
  void ReplaceDisks(const std::set<ServerId>& ids) {
    for (const ServerId id : ids) {
      GetServer(id).options().accepts_data_loss = config_.redundancy == Redundancy::kNone;
      scenario_->RepairDisk(GetServer(id), {});
    }
  }

  // Reads each stripe unit of `newer_file_`, whose bytes the history checks. Only the units of
  // `lost_homes` may fail, and only with `error_code`.
  void ExpectReadableExcept(const std::set<ServerId>& lost_homes, int error_code = EIO) {
    for (std::uint64_t offset = 0; offset < kWholeFile.size / 2; offset += kStripeSize) {
      const Status status =
          scenario_->Run(scenario_->client().Read(*newer_file_, {{offset, kStripeSize}}, 20s))
              .status();
      const ServerId home = scenario_->GetHome(*newer_file_, offset).id();
      EXPECT_TRUE(status.ok() || (status.code() == error_code && lost_homes.contains(home)))
          << "home=" << home << ": " << status.message();
    }
  }

  void ExpectStaleHandle(TrackedFile& file) {
    CheckedClient& client = scenario_->client();
    EXPECT_EQ(scenario_->Run(client.Write(file, {{0, 1}}, kLongTimeout)).code(), ESTALE);
    EXPECT_EQ(scenario_->Run(client.Extend(file, 2 * kWholeFile.size, kLongTimeout)).code(),
              ESTALE);
    EXPECT_EQ(scenario_->Run(client.Read(file, {{0, 1}}, kLongTimeout)).status().code(), ESTALE);
  }

  TrackedFile* newer_file_ = nullptr;
};

TEST_F(SecondRestoreTest, AFileWithOneOfTwoReplacedDisksIsRepaired) {
  Start();
  SetDraining(0, true);
  RestoreOlderBackup();
  ReplaceDisks({0, 3});
  Restore();
  ExpectIntact(*newer_file_);
  ExpectIntactDuringAndAfterRepair();
  SF_EXPECT_OK(AuditProtection(*scenario_));
  ReplaceDisks({1, 2});
  Restore();
  ExpectIntact(*newer_file_);
}

TEST_F(SecondRestoreTest, ALossBeyondParityDamagesOnlyItsOwnBytesOfTheNewerFile) {
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    RestoreOlderBackup();
    scenario_->history.allowances().has_lost_data = true;
    std::set<ServerId> lost_homes = {newer_file_->handle.layout.servers[1]};
    if (redundancy == Redundancy::kParity) lost_homes.insert(newer_file_->handle.layout.servers[2]);
    ReplaceDisks(lost_homes);
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    ExpectReadableExcept(lost_homes);
    if (redundancy == Redundancy::kParity) ExpectIntact(*file_);
  }
}

// The fragments are unconfirmed and in no group, like those of a failed write.
TEST_F(SecondRestoreTest, CorruptDataWhoseParityWasOnAReplacedDiskIsNoFailedWrite) {
  config_.server_count = 2;
  Start();
  RestoreOlderBackup();
  ReplaceDisks({1});
  scenario_->history.allowances().has_lost_data = true;
  scenario_->FlipBitOfEachRecord(GetServer(0));
  // As if the server had not run long enough to raise the bound.
  AppendVariable(*GetServer(0).store(), Variable::kConfirmedVersion, 1);
  scenario_->Run(GetServer(0).store()->WaitForPendingAppends());
  Restore();
  ExpectReadableExcept({0, 1});
}

TEST_F(SecondRestoreTest, AnOpenFileThatTheBackupLacksReadsNoHoles) {
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    RestoreOlderBackup();
    scenario_->history.allowances().has_lost_data = true;
    ReplaceDisks({1, 2});
    newer_file_->possible_names.insert(kNoName);
    ExpectReadableExcept({0, 1, 2, 3, 4}, ESTALE);
  }
}

TEST_F(SecondRestoreTest, ReplacedDisksRefuseAFileThatWasDeletedBeforeTheBackup) {
  config_.server_count = 3;
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
    DeleteManyFiles();
    backup_ = scenario_->BackUpEtcd();
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    ReplaceDisks({0, 1, 2});
    ExpectStaleHandle(*file_);
  }
}

TEST_F(SecondRestoreTest, AnOpenFileThatTheBackupLacksRefusesCalls) {
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    RestoreOlderBackup();
    newer_file_->possible_names.insert(kNoName);
    ExpectStaleHandle(*newer_file_);
  }
}

class EarlyEmptyDiskTest : public SecondRestoreTest {
 protected:
  // The rebuilt servers `ids` start on empty disks before the first of two restores is accepted.
  void RestoreWithEarlyServers(const std::vector<ServerId>& ids, int new_server_count = 0,
                               bool restarts_services = false) {
    config_.rebuild_delay = 0s;
    Start();
    for (const ServerId id : ids) LoseServer(id);
    // The backup then has the block of ids that `newer_file_` uses.
    scenario_->CreateFile("/older");
    backup_ = scenario_->BackUpEtcd();
    newer_file_ = &scenario_->CreateFile("/newer");
    scenario_->Write(*newer_file_, kWholeFile);
    scenario_->RunFor(1min);
    const MemoryDatabase newer_backup = scenario_->BackUpEtcd();
    for (Node* node : scenario_->ListNodes()) node->Kill();
    scenario_->RestoreEtcd(backup_);
    for (const ServerId id : ids) {
      GetServer(id).ReplaceDrive({});
      GetServer(id).Start();
    }
    for (int index = 0; index < new_server_count; ++index) scenario_->AddServer();
    scenario_->RunFor(5 * config_.lease_duration);
    if (restarts_services) {
      scenario_->RestoreEtcd(scenario_->BackUpEtcd());
      scenario_->RunFor(5 * config_.lease_duration);
    }
    for (const ServerId id : ids) EXPECT_LE(GetWatermark(id), newer_file_->id()) << "server=" << id;
    backup_ = scenario_->BackUpEtcd();
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    backup_ = newer_backup;
    Restore();
  }
};

TEST_F(EarlyEmptyDiskTest, OneDeletesNoNewerFile) {
  RestoreWithEarlyServers({3});
  ExpectIntact(*newer_file_);
}

TEST_F(EarlyEmptyDiskTest, NewServersDeleteNoNewerFile) {
  RestoreWithEarlyServers({3}, /*new_server_count=*/6);
  ExpectIntact(*newer_file_);
}

TEST_F(EarlyEmptyDiskTest, NewServersDeleteNoNewerFileAfterARestartOfTheServices) {
  RestoreWithEarlyServers({3}, /*new_server_count=*/6, /*restarts_services=*/true);
  ExpectIntact(*newer_file_);
}

class RaisedFloorTest : public SecondRestoreTest {
 protected:
  RaisedFloorTest() { config_.redundancy = Redundancy::kNone; }

  // `newer_file_` is on the first `file_server_count` servers. The others have been down since the
  // backup. It names no witnesses, like one of release 0.4.0, so they confirm it, and the floor
  // rises. `empty_servers` start with them.
  void RestoreAfterRiseOfFloor(const std::vector<ServerId>& empty_servers,
                               ServerId file_server_count = 2) {
    config_.has_failover = false;
    Start();
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
    for (ServerId id = file_server_count; id < config_.server_count; ++id) {
      SetDraining(id, true);
      GetServer(id).RequestStop();
    }
    scenario_->RunFor(1min);
    scenario_->CreateFile("/older");
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/older", kNoName, kLongTimeout)));
    backup_ = scenario_->BackUpEtcd();
    SF_EXPECT_OK(backup_.Apply({.deletions = {{meta::kWitnessesKey}}}).status());
    newer_file_ = &scenario_->CreateFile("/newer");
    scenario_->Write(*newer_file_, kWholeFile);
    const MemoryDatabase newer_backup = scenario_->BackUpEtcd();
    for (Node* node : scenario_->ListNodes()) node->Kill();
    scenario_->RestoreEtcd(backup_);
    for (ServerId id = file_server_count; id < config_.server_count; ++id) GetServer(id).Start();
    for (const ServerId id : empty_servers) {
      GetServer(id).ReplaceDrive({});
      GetServer(id).options().accepts_data_loss = true;
      GetServer(id).Start();
    }
    scenario_->RunFor(1min);
    const FileIdFloorRequest request{.must_be_current = true};
    const auto reply = scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max()));
    ASSERT_GT(test::GetValue(reply).floor, newer_file_->id());
    scenario_->RunFor(1min);
    for (const ServerId id : empty_servers) EXPECT_GT(GetWatermark(id), newer_file_->id());
    backup_ = scenario_->BackUpEtcd();
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    backup_ = newer_backup;
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
  }
};

TEST_F(RaisedFloorTest, ItDeletesNoNewerFile) {
  RestoreAfterRiseOfFloor({});
  ExpectIntact(*newer_file_);
}

TEST_F(RaisedFloorTest, AnEmptyDiskDeletesNoNewerFile) {
  RestoreAfterRiseOfFloor({1});
  const auto state = scenario_->Run(GetServer(0).store()->GetFileState(newer_file_->id()));
  EXPECT_FALSE(test::GetValue(state).is_deleted);
  scenario_->history.allowances().has_lost_data = true;
  scenario_->Write(*newer_file_, {2 * kWholeFile.size, 1});  // The size mark may be lost.
  ExpectReadableExcept({1});
}

TEST_F(RaisedFloorTest, AnEmptyDiskIsRepairedForTheNewerFile) {
  config_.redundancy = Redundancy::kParity;
  config_.server_count = 7;
  RestoreAfterRiseOfFloor({1}, /*file_server_count=*/3);
  ExpectIntact(*newer_file_);
  SF_EXPECT_OK(AuditProtection(*scenario_));
}

TEST_F(RaisedFloorTest, TwoEmptyDisksLeaveTheBytesOfTheOthersReadable) {
  config_.redundancy = Redundancy::kParity;
  config_.server_count = 9;
  RestoreAfterRiseOfFloor({1, 2}, /*file_server_count=*/4);
  scenario_->history.allowances().has_lost_data = true;
  scenario_->Write(*newer_file_, {2 * kWholeFile.size, 1});  // The size marks may be lost.
  ExpectReadableExcept({1, 2});
}

TEST_F(SecondRestoreTest, ReplacedDisksDoNotConfirmARolledBackEtcd) {
  config_.server_count = 3;
  config_.redundancy = Redundancy::kNone;
  Start();
  newer_file_ = &scenario_->CreateFile("/newer");
  for (Node* node : scenario_->ListNodes()) node->Kill();
  scenario_->RestoreEtcd(backup_);
  for (const ServerId id : {1, 2}) {
    GetServer(id).ReplaceDrive({});
    GetServer(id).options().accepts_data_loss = true;
    GetServer(id).Start();
  }
  scenario_->RunFor(1min);
  ASSERT_TRUE(scenario_->GetView().FindServer(1)->is_live);
  EXPECT_LE(GetWatermark(1), newer_file_->id());
}

TEST_F(SecondRestoreTest, ServersThatJoinedAConfirmedEtcdConfirmItWithoutTheFirstOne) {
  config_.server_count = 1;
  config_.redundancy = Redundancy::kNone;
  Start();
  for (int index = 0; index < 5; ++index) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (const ServerId id : {0, 5}) GetServer(id).Kill();
  scenario_->RestoreEtcd(scenario_->BackUpEtcd());  // Restarts the services.
  GetServer(5).ReplaceDrive({});
  GetServer(5).options().accepts_data_loss = true;
  GetServer(5).Start();
  scenario_->RunFor(1min);
  EXPECT_GT(GetWatermark(5), file_->id());
}

TEST_F(EarlyEmptyDiskTest, AMajorityDeletesNoNewerFile) {
  config_.server_count = 5;
  RestoreWithEarlyServers({2, 3, 4});
  ExpectIntact(*newer_file_);
}

class ReclaimTest : public SecondRestoreTest {
 protected:
  void ReleaseRetainedFiles() {
    const ReleaseRetainedFilesRequest request;
    SF_EXPECT_OK(scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max())));
  }
  // Releases the retained files, and truncates a file. Returns whether the truncate has waited for
  // the rise of the watermark of server 0, which takes a time that grows with the namespace.
  bool DoesTruncateWaitForWatermark() {
    for (int index = 0; index < 2000; ++index) scenario_->CreateFile(fmt::format("/{}", index));
    GetServer(0).drive().options().bytes_per_second = 16 * kKiB;
    ReleaseRetainedFiles();
    scenario_->RunFor(3s);
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(*file_, 0, kLongTimeout)));
    return GetWatermark(0) > newer_file_->id();
  }
};

TEST_F(ReclaimTest, ItDelaysNoTruncate) {
  Start();
  RestoreOlderBackup();
  EXPECT_FALSE(DoesTruncateWaitForWatermark());
}

TEST_F(ReclaimTest, ItDelaysNoTruncateAfterALossBeyondTheRedundancy) {
  config_.redundancy = Redundancy::kNone;
  Start();
  RestoreOlderBackup();
  scenario_->history.allowances().has_lost_data = true;
  ReplaceDisks({1});
  EXPECT_FALSE(DoesTruncateWaitForWatermark());
}

TEST_F(ReclaimTest, AnOpenFileWithoutRecordsRefusesWrites) {
  for (const Redundancy redundancy : {Redundancy::kParity, Redundancy::kNone}) {
    config_.redundancy = redundancy;
    Start();
    TrackedFile& empty_file = scenario_->CreateFile("/empty");
    empty_file.possible_names.insert(kNoName);
    Restore();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    TrackedFile& later_file = scenario_->CreateFile("/later");
    GetServer(1).Kill();
    ReleaseRetainedFiles();
    RestartServer(1);
    scenario_->RunFor(5s);
    for (std::uint64_t index = 0; index < config_.server_count; ++index) {
      const Status status = scenario_->Run(
          scenario_->client().Write(empty_file, {{index * kStripeSize, 1}}, kLongTimeout));
      EXPECT_EQ(status.code(), ESTALE) << "index=" << index;
    }
    scenario_->Write(later_file, kWholeFile);
    ExpectIntact(later_file);
  }
}

// `reclaim --delete` sends no deletion to a server without a record of the file.
TEST_F(SecondRestoreTest, AReclaimedFileReadsNoHoles) {
  config_.redundancy = Redundancy::kNone;
  for (const bool is_server_down : {false, true}) {
    Start();
    RestoreOlderBackup();
    scenario_->history.allowances().has_lost_data = true;
    ServerNode& home = scenario_->GetHome(*newer_file_, 0);
    ReplaceDisks({home.id()});
    newer_file_->possible_names.insert(kNoName);
    const auto read_unit = [&] {
      return scenario_->Run(scenario_->client().Read(*newer_file_, {{0, kStripeSize}}, 1min))
          .status()
          .code();
    };
    EXPECT_EQ(read_unit(), ESTALE);
    home.drive().options().max_latency = 200ms;
    if (is_server_down) home.Kill();
    const ReleaseRetainedFilesRequest request;
    SF_EXPECT_OK(scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max())));
    if (is_server_down) home.Start();
    for (int count = 0; count < 300; ++count) {
      ASSERT_EQ(read_unit(), ESTALE);
      scenario_->RunFor(10ms);
    }
  }
}

TEST_F(SecondRestoreTest, AnAbsentServerBesideAReplacedDiskReadsNoHoles) {
  Start();
  RestoreOlderBackup();
  ReplaceDisks({1});
  Restore({2});
  ExpectIntact(*file_);
  ExpectReadableExcept({0, 1, 2, 3, 4}, ETIMEDOUT);
  GetServer(2).Start();
  ExpectIntact(*newer_file_);
  ExpectIntactDuringAndAfterRepair();
}

TEST_F(SecondRestoreTest, ASecondEmptyDiskWaitsUntilTheLossIsAccepted) {
  Start();
  RestoreOlderBackup();
  const std::vector<ServerId>& servers = newer_file_->handle.layout.servers;
  ReplaceDisks({servers[1]});
  ServerNode& server = GetServer(servers[2]);
  server.ReplaceDrive({});
  Restore();
  scenario_->RunFor(1min);
  EXPECT_EQ(server.GetStatus().state, ServerState::kStarting);
  scenario_->history.allowances().has_lost_data = true;
  RestartServer(server.id());
  ExpectReadableExcept({servers[1], servers[2]});
  ExpectIntact(*file_);
}

TEST_F(SecondRestoreTest, ARebuiltShardIsRebuiltForTheNewerFile) {
  config_.rebuild_delay = 0s;
  Start();
  RestoreOlderBackup();
  LoseServer(1);
  scenario_->RunFor(5s);
  Restore({1});
  scenario_->RunFor(2min);
  EXPECT_FALSE(scenario_->GetView().FindServer(1)->deferred_loss);
  GetServer(2).ReplaceDrive({});
  GetServer(2).Start();
  scenario_->RunFor(1min);
  EXPECT_EQ(GetServer(2).GetStatus().state, ServerState::kHealthy);
  ExpectIntact(*newer_file_);
}

TEST_F(SecondRestoreTest, ARebuiltShardCountsAsALossOfTheNewerFile) {
  config_.rebuild_delay = 0s;
  for (const bool gets_empty_disk : {false, true}) {
    Start();
    RestoreOlderBackup();
    const std::vector<ServerId>& servers = newer_file_->handle.layout.servers;
    ReplaceDisks({servers[1]});
    LoseServer(servers[2]);
    if (gets_empty_disk) ReplaceDisks({servers[2]});
    scenario_->RunFor(5s);
    scenario_->history.allowances().has_lost_data = true;
    Restore(gets_empty_disk ? std::set<ServerId>() : std::set{servers[2]});
    scenario_->RunFor(2min);
    EXPECT_EQ(GetServer(servers[1]).GetStatus().state, ServerState::kHealthy);
    ExpectReadableExcept({servers[1], servers[2]});
    ExpectIntact(*file_);
  }
}

// Each round adds a file and a backup, loses a disk, and restores any of the backups.
TEST_F(SecondRestoreTest, NoSequenceOfRestoresReturnsWrongBytes) {
  config_.rebuild_delay = 0s;
  for (std::uint32_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Start();
    scenario_->history.allowances().has_lost_data = true;
    std::vector<std::pair<MemoryDatabase, std::vector<TrackedFile*>>> backups = {{backup_, {}}};
    std::vector<TrackedFile*> files;
    for (int round = 0; round < 6 && !HasFailure(); ++round) {
      files.push_back(&scenario_->CreateFile(fmt::format("/file{}", round), 1 + random() % 5));
      scenario_->Write(*files.back(), kWholeFile);
      backups.emplace_back(scenario_->BackUpEtcd(), files);
      const ServerId id = random() % config_.server_count;
      if (random() % 2 == 0) LoseServer(id);
      if (random() % 4 != 0) GetServer(id).ReplaceDrive({});
      GetServer(id).Kill();
      GetServer(id).Start();
      scenario_->RunFor(random() % 8000 * 1ms);
      std::tie(backup_, files) = backups[random() % backups.size()];
      Restore();
      for (TrackedFile* file : files) {
        newer_file_ = file;
        ExpectReadableExcept({0, 1, 2, 3, 4});
      }
      ExpectIntactDuringAndAfterRepair();
    }
  }
}

TEST_F(SecondRestoreTest, ADiskThatReturnsAfterItsRebuildIsNoLoss) {
  config_.rebuild_delay = 0s;
  Start();
  RestoreOlderBackup();
  LoseServer(1);
  RestartServer(1);
  ReplaceDisks({2});
  Restore();
  ExpectIntact(*newer_file_);
}

// `newer_file_` is a copy that has replaced `file_` since the first backup, as in a drain.
class RecoveredCopyTest : public SecondRestoreTest {
 protected:
  enum BackupIndex : std::uint8_t { kBeforeDrain, kAfterDrain, kAfterRecovery };

  void StartWithRecoveredCopy() {
    Start();
    backups_ = {backup_};
    newer_file_ = &scenario_->CreateFile("/copy");
    scenario_->Write(*newer_file_, kWholeFile);
    origin_ = {LookUpFile("/copy").entry_revision, {file_->id()}, newer_file_->handle.layout};
    file_->possible_names.insert(kNoName);
    ReplaceOriginal();
    backups_.push_back(scenario_->BackUpEtcd());
    RestoreWithCopy(kBeforeDrain);
    backups_.push_back(scenario_->BackUpEtcd());
  }
  void RestoreBackup(MemoryDatabase backup) {
    scenario_->RunFor(5s);  // The servers save their snapshots.
    backup_ = std::move(backup);
    Restore(absent_servers_);
    scenario_->RunFor(1min);
  }
  // Also does the steps of `reclaim --recover-copies`.
  void RestoreWithCopy(BackupIndex index) {
    RestoreBackup(backups_[index]);
    if (index != kBeforeDrain) return;
    ReplaceOriginal();
    RestoreBackup(scenario_->BackUpEtcd());
  }

  std::vector<MemoryDatabase> backups_;
  std::set<ServerId> absent_servers_;

 private:
  FileInfo LookUpFile(const std::string& path) {
    const LookupRequest request{{.path = path}};
    return *scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max()));
  }
  void ReplaceOriginal() {
    const ReplaceFileRequest request{.original = LookUpFile("/file"),
                                     .copy = newer_file_->id(),
                                     .creates_copy = true,
                                     .origin = origin_};
    SF_EXPECT_OK(scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max())));
  }

  CopyOrigin origin_;
};

TEST_F(RecoveredCopyTest, DisksThatWereRepairedWithTheCopyAreNoLoss) {
  for (const auto& [first_index, second_index] :
       {std::pair(kBeforeDrain, kBeforeDrain), std::pair(kBeforeDrain, kAfterDrain),
        std::pair(kAfterDrain, kAfterRecovery)}) {
    SCOPED_TRACE(fmt::format("first_index={} second_index={}", +first_index, +second_index));
    StartWithRecoveredCopy();
    RestoreWithCopy(first_index);
    ReplaceDisks({1, 2});
    RestoreWithCopy(second_index);
    ExpectIntact(*newer_file_);
  }
}

TEST_F(RecoveredCopyTest, AShardThatWasRebuiltWithTheCopyIsNoLoss) {
  config_.rebuild_delay = 0s;
  StartWithRecoveredCopy();
  ReplaceDisks({1});
  LoseServer(2);
  absent_servers_ = {2};
  RestoreWithCopy(kBeforeDrain);
  ExpectIntact(*newer_file_);
}

TEST_F(RecoveredCopyTest, AnAbsentServerBesideARepairedDiskBlocksNoRead) {
  StartWithRecoveredCopy();
  ReplaceDisks({1});
  absent_servers_ = {2};
  RestoreWithCopy(kBeforeDrain);
  ExpectIntact(*newer_file_);
}

TEST_F(RecoveredCopyTest, DisksThatWereReplacedAgainWithoutTheCopyReadNoHoles) {
  for (const BackupIndex index : {kBeforeDrain, kAfterDrain, kAfterRecovery}) {
    SCOPED_TRACE(+index);
    StartWithRecoveredCopy();
    const std::vector<ServerId>& servers = newer_file_->handle.layout.servers;
    const std::set<ServerId> lost_homes = {servers[1], servers[2]};
    ReplaceDisks(lost_homes);
    RestoreBackup(backups_[kBeforeDrain]);
    scenario_->history.allowances().has_lost_data = true;
    ReplaceDisks(lost_homes);
    RestoreWithCopy(index);
    ExpectReadableExcept(lost_homes);
  }
}

}  // namespace
}  // namespace stripeflow::simulation
