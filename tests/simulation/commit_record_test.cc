#include <numeric>

#include "protocol/commit_messages.h"
#include "protocol/log_position_messages.h"
#include "protocol/peer_messages.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// The last record of a write witnesses the log positions of its other records.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 6;
constexpr Extent kUnit = {0, kStripeSize};
constexpr std::uint64_t kRowSize = kServerCount * kStripeSize;

std::vector<simulator::DriveContents> TakeSnapshots(Scenario& scenario) {
  std::vector<simulator::DriveContents> snapshots;
  for (const auto& server : scenario.servers()) snapshots.push_back(server->drive().contents());
  return snapshots;
}

LogPosition ReadEtcdProgress(const Scenario& scenario, ServerId id) {
  return std::max(scenario.ReadEtcdValue<ServerProgress>(meta::kServerLeases.GetKey(id)).position,
                  scenario.ReadEtcdValue<LogPosition>(meta::kLogPositions.GetKey(id)));
}

class CommitRecordTest : public testing::TestWithParam<Redundancy> {
 protected:
  void CreateCluster(std::uint64_t seed = 1) {
    scenario_.emplace(ClusterConfig{.server_count = kServerCount,
                                    .meta_count = 1,
                                    .redundancy = GetParam(),
                                    .lease_duration = 10s},
                      seed);
    file_ = &scenario_->CreateFile();
    scenario_->Write(*file_, {0, kRowSize});
    scenario_->RunFor(3s);
  }

  // Appends calls of one server, of a few, and of several slices.
  void AppendCalls() {
    for (const std::uint64_t size : {std::uint64_t{100}, 2UL * kStripeSize, 40 * kRowSize}) {
      scenario_->Write(*file_, {size_, size});
      size_ += size;
    }
    std::vector<std::shared_ptr<std::optional<Status>>> batched_writes;
    for (int index = 0; index < 8; ++index, size_ += 1000) {
      batched_writes.push_back(
          scenario_->Start(scenario_->client().Write(*file_, {{size_, 1000}}, kLongTimeout)));
    }
    for (const auto& write : batched_writes) SF_EXPECT_OK(scenario_->Wait(write));
  }

  // The server must either be refused, or return the bytes of all acknowledged writes.
  void ExpectRollbackIsDetected(ServerNode& home, ServerNode& absent) {
    home.Start();
    scenario_->RunFor(3 * scenario_->config.lease_duration);
    if (GetParam() == Redundancy::kNone) {
      EXPECT_EQ(home.exit_status().value_or(Status()).code(), EMEDIUMTYPE);
      return;
    }
    const auto read = scenario_->Start(scenario_->client().Read(*file_, {kUnit}, kLongTimeout));
    scenario_->RunFor(scenario_->config.lease_duration);
    absent.Start();
    SF_EXPECT_OK(scenario_->Wait(read));
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    SF_EXPECT_OK(AuditProtection(*scenario_));
  }

  std::optional<Scenario> scenario_;
  TrackedFile* file_ = nullptr;
  std::uint64_t size_ = kRowSize;
};

SF_INSTANTIATE_REDUNDANCY_TEST(CommitRecordTest);

TEST_P(CommitRecordTest, WritesCauseNoEtcdTransaction) {
  CreateCluster();
  const MemoryDatabase& etcd = scenario_->metas()[0]->database();
  const Revision initial_revision = etcd.GetStatus().revision;
  const Duration duration = scenario_->MeasureTime([&] {
    for (int count = 0; count < 5; ++count) AppendCalls();
  });
  const Revision heartbeat_count = kServerCount * (duration / kHeartbeatInterval + 1);
  EXPECT_LE(etcd.GetStatus().revision - initial_revision, heartbeat_count);
}

TEST_P(CommitRecordTest, ReadsAndWritesContinueWithoutEtcdForHalfALease) {
  CreateCluster();
  const auto count_rounds = [&] {
    int count = 0;
    const TimePoint end_time = scenario_->simulator.Now() + scenario_->config.lease_duration / 2;
    for (; scenario_->simulator.Now() < end_time; ++count) {
      scenario_->Write(*file_, {size_, kRowSize});
      EXPECT_EQ(scenario_->Read(*file_, {size_, kRowSize}).size(), kRowSize);
      size_ += kRowSize;
    }
    return count;
  };
  const int healthy_count = count_rounds();
  scenario_->metas()[0]->SetPaused(true);
  EXPECT_GE(count_rounds(), healthy_count * 95 / 100);
}

TEST_P(CommitRecordTest, ARollbackByOneWriteIsDetectedBesideAnyAbsentDomain) {
  for (std::uint32_t step = 1; step < kServerCount; ++step) {
    CreateCluster();
    ServerNode& home = scenario_->GetHome(*file_, 0);
    const simulator::DriveContents snapshot = home.drive().contents();
    scenario_->metas()[0]->Kill();
    scenario_->Write(*file_, kUnit);
    ASSERT_LT(ReadEtcdProgress(*scenario_, home.id()), home.store()->GetPosition());
    ServerNode& absent = scenario_->GetHome(*file_, step * kStripeSize);
    absent.CutPower();
    home.ReplaceDrive(snapshot);
    scenario_->metas()[0]->Start();
    ExpectRollbackIsDetected(home, absent);
  }
}

TEST_P(CommitRecordTest, ARollbackIsDetectedAfterAPowerLossOfAllServersBesideAnyAbsentDomain) {
  for (std::uint32_t step = 1; step < kServerCount; ++step) {
    CreateCluster();
    ServerNode& home = scenario_->GetHome(*file_, 0);
    const simulator::DriveContents snapshot = home.drive().contents();
    scenario_->metas()[0]->Kill();
    scenario_->Write(*file_, {0, kRowSize});
    ServerNode& absent = scenario_->GetHome(*file_, step * kStripeSize);
    for (const auto& server : scenario_->servers()) {
      server->CutPower();
      if (server.get() != &home && server.get() != &absent) server->Start();
    }
    home.ReplaceDrive(snapshot);
    scenario_->metas()[0]->Start();
    ExpectRollbackIsDetected(home, absent);
  }
}

TEST_P(CommitRecordTest, APowerLossOfAllServersMakesNoDiskStale) {
  CreateCluster();
  AppendCalls();
  for (const auto& server : scenario_->servers()) server->CutPower();
  for (const auto& server : scenario_->servers()) server->Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (const auto& server : scenario_->servers()) EXPECT_EQ(server->GetStatus().incarnation, 2);
  EXPECT_EQ(scenario_->Read(*file_, {0, size_}).size(), size_);
}

TEST_P(CommitRecordTest, AStartWaitsWhileTwoDomainsThatStoppedWithItAreAbsent) {
  CreateCluster();
  for (const ServerId id : {0, 1, 2}) scenario_->servers()[id]->CutPower();
  ServerNode& server = *scenario_->servers()[0];
  server.Start();
  scenario_->RunFor(3 * scenario_->config.lease_duration);
  EXPECT_EQ(server.GetStatus().state, ServerState::kStarting);
  scenario_->servers()[1]->Start();
  scenario_->RunFor(scenario_->config.lease_duration);
  EXPECT_NE(server.GetStatus().state, ServerState::kStarting);
}

TEST_P(CommitRecordTest, AStartDoesNotWaitForDomainsThatStoppedLongBefore) {
  CreateCluster();
  for (const ServerId id : {1, 2}) scenario_->servers()[id]->CutPower();
  scenario_->RunFor(3 * scenario_->config.lease_duration);
  ServerNode& server = *scenario_->servers()[0];
  server.CutPower();
  server.Start();
  scenario_->RunFor(2 * scenario_->config.lease_duration);
  EXPECT_NE(server.GetStatus().state, ServerState::kStarting);
}

TEST_P(CommitRecordTest, ARecordIsRefusedOnceItsServerHasAskedForIt) {
  CreateCluster();
  const auto call_peer = [&](auto request) {
    return scenario_->Run(
        scenario_->CallServer(*scenario_->servers()[1], request, scenario_->simulator.Now() + 1s));
  };
  const LogPosition position = scenario_->servers()[0]->store()->GetPosition() + 100;
  EXPECT_TRUE(call_peer(CommitRequest{.positions = {{0, position}}})->fenced_positions.empty());
  EXPECT_EQ(call_peer(PeerPositionRequest{{0, 2}})->position, position);
  EXPECT_EQ(call_peer(CommitRequest{.positions = {{0, position + 1}}})->fenced_positions.size(), 1);
  EXPECT_EQ(call_peer(PeerPositionRequest{{0, 2}})->position, position);
}

// The rollback precedes the record, so nothing can reveal it.
TEST_P(CommitRecordTest, AWriteSendsAgainWhatARollbackHasLostBeforeItsRecord) {
  for (Duration delay{}; delay < 20ms; delay += 500us) {
    CreateCluster(delay / 1us);
    const std::vector<simulator::DriveContents> snapshots = TakeSnapshots(*scenario_);
    ServerNode& home = scenario_->GetHome(*file_, 0);
    const auto write = scenario_->Start(scenario_->client().Write(*file_, {kUnit}, kLongTimeout));
    scenario_->RunFor(delay);
    if (*write) break;
    scenario_->clients()[0]->SetPaused(true);
    scenario_->RunFor(20ms);
    home.ReplaceDrive(snapshots[home.id()]);
    home.Start();
    scenario_->RunFor(2s);
    scenario_->clients()[0]->SetPaused(false);
    if (home.exit_status()) continue;  // The record was under way, and the disk is refused.
    SF_EXPECT_OK(scenario_->Wait(write));
    EXPECT_EQ(scenario_->Read(*file_, kUnit, 1).size(), kUnit.size);
  }
}

TEST(ReturningProcessTest, ARollbackBeforeItReopensItsDiskIsDetectedBesideAnyAbsentDomain) {
  for (std::uint32_t step = 1; step < kServerCount; ++step) {
    Scenario scenario({.server_count = kServerCount});
    TrackedFile& file = scenario.CreateFile();
    scenario.Write(file, {kStripeSize, kRowSize - kStripeSize});
    scenario.RunFor(3s);
    ServerNode& home = scenario.GetHome(file, 0);
    home.ReplaceDriveAtReopen(home.drive().contents());
    scenario.Write(file, kUnit);
    home.SetPaused(true);
    ASSERT_LT(ReadEtcdProgress(scenario, home.id()), home.store()->GetPosition());
    scenario.RunFor(3 * scenario.config.lease_duration);
    ServerNode& absent = scenario.GetHome(file, step * kStripeSize);
    absent.CutPower();
    scenario.RunFor(2 * scenario.config.lease_duration);
    home.SetPaused(false);
    const auto read = scenario.Start(scenario.client().Read(file, {kUnit}, kLongTimeout));
    scenario.RunFor(5 * scenario.config.lease_duration);
    absent.Start();
    SF_EXPECT_OK(scenario.Wait(read));
    ASSERT_TRUE(scenario.RunUntilHealthy());
    EXPECT_EQ(scenario.Read(file, kUnit, 1).size(), kUnit.size);
  }
}

// The empty disk of the file cannot register before the home has started.
TEST(NarrowFileStartTest, ALostDiskThatSharesNoFileDoesNotMakeAStartWait) {
  Scenario scenario({.server_count = kServerCount});
  TrackedFile& file = scenario.CreateFile("/narrow", /*stripe_count=*/1);
  scenario.Write(file, kUnit);
  const std::vector<ServerId>& ids = file.handle.layout.servers;
  ServerId unrelated_id = 0;
  while (std::ranges::count(ids, unrelated_id) != 0) ++unrelated_id;
  ServerNode& home = scenario.GetHome(file, 0);
  home.CutPower();
  scenario.RunFor(2 * scenario.config.lease_duration);
  for (const ServerId id : {ids[1], unrelated_id}) {
    scenario.servers().at(id)->ReplaceDrive({});
    scenario.servers().at(id)->Start();
  }
  scenario.RunFor(2 * scenario.config.lease_duration);
  home.Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  EXPECT_EQ(scenario.Read(file, kUnit, 1).size(), kUnit.size);
}

TEST(CommitRecordSpreadTest, TheRecordsOfAlignedWritesReachEveryServer) {
  Scenario scenario({.server_count = kServerCount});
  TrackedFile& file = scenario.CreateFile();
  std::vector<int> record_counts(kServerCount);
  constexpr int kWriteCount = 60;
  for (int row = 1; row <= kWriteCount; ++row) {
    scenario.Write(file, {(row - 1) * kRowSize, kRowSize});
    for (const auto& server : scenario.servers()) {
      const Result<FileState> state = scenario.Run(server->store()->GetFileState(file.id()));
      if (state->GetSize() == row * kRowSize) ++record_counts[server->id()];
    }
  }
  EXPECT_EQ(std::reduce(record_counts.begin(), record_counts.end()),
            ClusterSettings().GetCommitDomainCount() * kWriteCount);
  for (const int count : record_counts) EXPECT_GT(count, kWriteCount / 6);
}

// A peer may free older data on such a reply.
TEST(PositionPublicationTest, AReplyToAPeerFollowsThePublication) {
  Scenario scenario({.server_count = kServerCount});
  TrackedFile& file = scenario.CreateFile();
  scenario.RunFor(3s);
  scenario.Write(file, kUnit);
  ServerNode& home = scenario.GetHome(file, 0);
  const LogPosition position = home.store()->GetPosition();
  ASSERT_LT(ReadEtcdProgress(scenario, home.id()), position);
  SF_EXPECT_OK(scenario.Run(
      scenario.CallServer(home, ListStoredFilesRequest(), scenario.simulator.Now() + 1s)));
  EXPECT_GE(ReadEtcdProgress(scenario, home.id()), position);
}

TEST(PositionPublicationTest, WithTwoDomainsAWriteFollowsThePublicationOfAllItsRecords) {
  Scenario scenario({.server_count = 4, .domain_count = 2});
  TrackedFile& file = scenario.CreateFile();
  scenario.RunFor(3s);
  scenario.Write(file, {0, 4 * kStripeSize});
  for (const auto& server : scenario.servers())
    EXPECT_GE(ReadEtcdProgress(scenario, server->id()), server->store()->GetPosition());
}

}  // namespace
}  // namespace stripeflow::simulation
