#include "simulation/failover_fixture.h"

namespace stripeflow::simulation {
namespace {

using RebuiltShardTest = FailoverTest;

TEST_F(RebuiltShardTest, CorruptDisksThatReturnAreRepairedFromTheRebuiltCopies) {
  Start(/*rebuild_delay=*/0s);
  std::map<ServerId, simulator::DriveContents> corrupt_contents;
  for (const ServerId id : {0, 1}) {
    scenario_->FlipBitOfEachRecord(GetServer(id));
    corrupt_contents[id] = GetServer(id).drive().contents();
    scenario_->FlipBitOfEachRecord(GetServer(id));  // The disk stays intact until its rebuild.
  }
  for (const ServerId id : {0, 1}) {
    GetServer(id).ReplaceDrive(corrupt_contents[id]);
    WaitForRebuild(id);
  }
  for (const ServerId id : {0, 1}) GetServer(id).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(2min);
  scenario_->RepairDisk(GetServer(2), {});
  ExpectFileIntact();
}

TEST_F(RebuiltShardTest, StaysRebuiltAfterAStartThatFailsBeforeItServes) {
  Start(/*rebuild_delay=*/1min);
  GetServer(0).CutPower();
  WaitForRebuild(0);
  GetServer(1).CutPower();
  WaitForFailover(1);
  // The server rejects this value after its registration and its first heartbeat.
  GetServer(0).options().flows.write_pool_size = 0;
  for (const Duration down_time : {20s, 0s}) {
    GetServer(0).Start();
    ASSERT_TRUE(
        scenario_->RunUntil([&] { return !GetServer(0).is_running(); }, 1min, "expected an exit"));
    scenario_->RunFor(down_time);
    EXPECT_EQ(IsActing(0), down_time != 0s);
  }
  GetServer(0).options().flows = config_.flows;
  GetServer(0).ReplaceDrive({});
  GetServer(0).Start();
  scenario_->RepairDisk(GetServer(1), {});
  ExpectAllCallsSucceed();
}

TEST_F(RebuiltShardTest, PausedServerDelaysOnlyTheReadsThatItAnswers) {
  config_.lease_duration = 10s;
  Start(/*rebuild_delay=*/0s);
  GetServer(0).CutPower();
  WaitForRebuild(0);
  for (ServerId id = 1; id < config_.server_count; ++id) {
    // A restart empties the cache of the acting owner.
    GetServer(id).RequestStop();
    ASSERT_TRUE(
        scenario_->RunUntil([&] { return !GetServer(id).is_running(); }, 1min, "expected an exit"));
    GetServer(id).Start();
    scenario_->RunFor(30s);
    scenario_->Read(*file_, {0, config_.server_count * kStripeSize});
    GetServer(id).SetPaused(true);
    SF_EXPECT_OK(scenario_->Run(scenario_->client().GetSize(*file_, 2s)));
    for (std::uint64_t offset = 0; offset < kFileSize && GetShard(0).acting_owner != id;
         offset += kStripeSize) {
      if (scenario_->GetHome(*file_, offset).id() != 0) continue;
      SF_EXPECT_OK(scenario_->Run(scenario_->client().Read(*file_, {{offset, kStripeSize}}, 3s)));
    }
    GetServer(id).SetPaused(false);
    scenario_->RunFor(30s);
  }
}

TEST_F(RebuiltShardTest, HostOfARemovedServerCanBeRenamed) {
  config_.domain_count = 1;
  Start(kNeverRebuilds);
  scenario_->Run(scenario_->SetEvacuating(0, true));
  WaitForRebuild(0);
  SF_EXPECT_OK(
      scenario_->Run(scenario_->client().meta().Call(RemoveServerRequest{0}, TimePoint::max())));
  for (const auto& server : scenario_->servers()) {
    server->Kill();
    server->options().failure_domain = "renamed";
    if (server->id() != 0) server->Start();
  }
  scenario_->RunFor(1min);
  ExpectAllCallsSucceed();
}

TEST_F(RebuiltShardTest, ReturnRestoresTheSpaceOfTheOtherServers) {
  config_.server_count = 4;
  config_.scan_page_size = 512;
  Start(/*rebuild_delay=*/0s);
  scenario_->Write(*file_, {kFileSize, 9 * kFileSize});
  const std::uint64_t used_bytes = GetUsedBytes();
  GetServer(0).CutPower();
  WaitForRebuild(0);
  scenario_->RepairDisk(GetServer(0), {});
  scenario_->RunFor(2min);
  EXPECT_LT(GetUsedBytes() - GetServer(0).GetStatus().space.used_bytes, 1.05 * used_bytes * 3 / 4);
}

TEST_F(RebuiltShardTest, ReturnDuringTheRebuildRestoresTheSpaceToo) {
  config_.server_count = 4;
  config_.scan_page_size = 128;
  config_.drive.bytes_per_second = 256 * kKiB;
  for (const bool is_empty : {false, true}) {
    SCOPED_TRACE(is_empty);
    Start(/*rebuild_delay=*/0s);
    scenario_->Write(*file_, {kFileSize, 29 * kFileSize});
    const std::uint64_t used_bytes = GetUsedBytes();
    GetServer(0).CutPower();
    const auto is_half_done = [&] { return GetUsedBytes() > used_bytes; };
    ASSERT_TRUE(scenario_->RunUntil(is_half_done, 5min, "expected most of a rebuild"));
    ASSERT_FALSE(GetShard(0).is_rebuilt);
    if (is_empty) GetServer(0).ReplaceDrive({});
    GetServer(0).Start();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    scenario_->RunFor(2min);
    EXPECT_LT(GetUsedBytes(), 1.03 * used_bytes);
  }
}

TEST_F(RebuiltShardTest, NewActingOwnerFreesOverwrittenData) {
  Start(/*rebuild_delay=*/0s);
  TrackedFile& narrow_file = scenario_->CreateFile("/narrow", 1);
  const ServerId home = scenario_->GetHome(narrow_file, 0).id();
  GetServer(home).CutPower();
  WaitForRebuild(home);
  scenario_->Write(narrow_file, kWholeFile);
  scenario_->RunFor(2min);
  const std::uint64_t used_bytes = GetUsedBytes();
  ServerNode& host = GetServer(GetShard(home).acting_owner);
  scenario_->Write(narrow_file, kWholeFile);
  host.RequestStop();
  ASSERT_TRUE(scenario_->RunUntil([&] { return !host.is_running(); }, 1min, "expected an exit"));
  host.Start();
  scenario_->RunFor(5min);
  EXPECT_LT(GetUsedBytes(), used_bytes + kFileSize / 4);
}

TEST_F(RebuiltShardTest, FileWithMoreTruncatesThanFitAFrameFailsOverIsRebuiltAndReturns) {
  config_.server_count = 3;
  Start(/*rebuild_delay=*/0s);
  // The simulated index is too slow for thousands of truncates, so these have the size of a file's
  // with many more servers. They hide nothing.
  Truncate truncate{.size = kFileSize};
  for (ServerId id = 0; id < 128; ++id) truncate.boundaries.push_back({id, 1, kFileSize});
  for (std::uint64_t index = 0; index <= kMaxBodySize / Encode(truncate).size(); ++index) {
    ++truncate.revision;
    ++truncate.size;
    for (const auto& server : scenario_->servers()) {
      server->store()->Append(
          {.record = UpdateFile{file_->id(), {.truncates = {truncate}}},
           .on_commit = [](const Result<Commit>& commit) { SF_EXPECT_OK(commit); }});
    }
  }
  scenario_->RunFor(5s);
  GetServer(1).CutPower();
  scenario_->Read(*file_, kWholeFile);
  WaitForRebuild(1);
  GetServer(1).ReplaceDrive({});
  GetServer(1).Start();
  for (int read_count = 0; read_count < 1000 && !scenario_->IsHealthy() && !HasFailure();
       ++read_count) {
    scenario_->Read(*file_, {0, config_.server_count * kStripeSize});
    scenario_->RunFor(20ms);
  }
  EXPECT_TRUE(scenario_->IsHealthy());
}

// A deleted file holds no rebuild up, so all but one of its servers can be rebuilt.
TEST_F(RebuiltShardTest, SizeQueryOfADeletedFileNeedsAReply) {
  config_.server_count = 6;
  Start(/*rebuild_delay=*/0s);
  TrackedFile& file = scenario_->CreateFile("/narrow", /*stripe_count=*/1);
  scenario_->Write(file, {0, kStripeSize});
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/narrow", kNoName, kLongTimeout)));
  const std::vector<ServerId>& servers = file.handle.layout.servers;
  for (std::size_t index = 1; index < servers.size(); ++index) {
    GetServer(servers[index]).CutPower();
    ASSERT_NO_FATAL_FAILURE(WaitForRebuild(servers[index]));
  }
  ExpectFileIntact();  // Updates the view of client 1.
  for (const auto& server : scenario_->servers()) {
    scenario_->fabric().Partition(scenario_->clients()[1]->host(), server->host());
  }
  const auto status = scenario_->Start(scenario_->client(1).GetSize(file, kLongTimeout), 1);
  scenario_->RunFor(500ms);
  scenario_->fabric().HealAll();
  EXPECT_EQ(scenario_->Wait(status).code(), ESTALE);
}

// The servers without the mark reply before the rebuild copies it to them.
TEST_F(RebuiltShardTest, SizeQueryDiscardsTheRepliesFromBeforeARebuild) {
  config_.server_count = 6;
  Start(/*rebuild_delay=*/0s);
  const ServerId home = scenario_->GetHome(*file_, kFileSize).id();
  const ServerId mirror = (home + 1) % config_.server_count;
  const ServerId first_rebuilt = (home + 3) % config_.server_count;
  GetServer(first_rebuilt).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(first_rebuilt));
  ExpectFileIntact();
  scenario_->Write(*file_, {kFileSize, 100});
  const std::string& client_host = scenario_->clients()[1]->host();
  for (const auto& meta : scenario_->metas()) {
    scenario_->fabric().Partition(client_host, meta->host());
  }
  for (const ServerId id : {home, mirror}) {
    scenario_->fabric().Partition(client_host, GetServer(id).host());
  }
  const auto status = scenario_->Start(scenario_->client(1).GetSize(*file_, kLongTimeout), 1);
  GetServer(home).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(home));
  ASSERT_FALSE(status->has_value());
  for (const auto& server : scenario_->servers()) {
    scenario_->fabric().Partition(client_host, server->host());
  }
  for (const auto& meta : scenario_->metas()) scenario_->fabric().Heal(client_host, meta->host());
  scenario_->RunFor(2s);
  scenario_->fabric().HealAll();
  SF_EXPECT_OK(scenario_->Wait(status));
}

}  // namespace
}  // namespace stripeflow::simulation
