#include "simulation/failover_fixture.h"
#include "store/log/commit_record.h"

// Rebuilds and returns on disks with little free space.
namespace stripeflow::simulation {
namespace {

class RebuildRoomTest : public FailoverTest {
 protected:
  RebuildRoomTest() { config_.store.capacity = 4 * kMiB; }

  SpaceStatus GetSpace(ServerId id) { return GetServer(id).GetStatus().space; }

  // Appends to a new file until `fraction` of the capacity of server 0 is used.
  void FillServers(double fraction) {
    TrackedFile& filler = scenario_->CreateFile("/filler");
    for (std::uint64_t offset = 0;
         GetSpace(0).used_bytes < fraction * GetSpace(0).capacity_bytes && !HasFailure();
         offset += kFileSize / 4) {
      scenario_->Write(filler, {offset, kFileSize / 4});
    }
  }
};

TEST_F(RebuildRoomTest, RebuildThatFitsTheReserveResumesAfterARestartOfItsActingOwner) {
  config_.server_count = 3;
  config_.reserve_policy = ReservePolicy::kOn;
  // The rebuild doubles the usage of the survivors.
  for (const double usage_factor : {1.5, 1.9}) {
    Start(/*rebuild_delay=*/0s);
    FillServers(0.95);
    for (const auto& server : scenario_->servers())
      server->drive().options().bytes_per_second = 256 * kKiB;
    GetServer(1).CutPower();
    const double restart_bytes = usage_factor * GetUsedBytes();
    ASSERT_TRUE(scenario_->RunUntil([&] { return GetUsedBytes() > restart_bytes; }, 5min,
                                    "expected most of a rebuild"));
    ASSERT_FALSE(GetShard(1).is_rebuilt);
    ServerNode& owner = GetServer(GetShard(1).acting_owner);
    owner.Kill();
    owner.Start();
    ASSERT_NO_FATAL_FAILURE(WaitForRebuild(1));
    ExpectFileIntact();
  }
}

TEST_F(RebuildRoomTest, PowerLossDuringARebuildKeepsTheAvailableSpace) {
  config_.reserve_policy = ReservePolicy::kOn;
  Start(/*rebuild_delay=*/0s);
  FillServers(0.7);
  const std::uint64_t capacity = 4 * GetSpace(0).capacity_bytes;
  for (const auto& server : scenario_->servers())
    server->drive().options().bytes_per_second = 256 * kKiB;
  GetServer(1).CutPower();
  ASSERT_TRUE(scenario_->RunUntil([&] { return GetUsedBytes() > capacity * 85 / 100; }, 5min,
                                  "expected a part of a rebuild"));
  const auto get_available_bytes = [&] {
    std::uint64_t size = 0;
    for (const ServerId id : {0, 2, 3, 4}) size += GetSpace(id).available_bytes;
    return size;
  };
  const std::uint64_t initial_bytes = get_available_bytes();
  for (const ServerId id : {0, 2, 3, 4}) GetServer(id).CutPower();
  for (const ServerId id : {0, 2, 3, 4}) GetServer(id).Start();
  ExpectFileIntact();
  ASSERT_FALSE(GetShard(1).is_rebuilt);
  // The copies in progress at the power loss are not counted.
  EXPECT_NEAR(get_available_bytes(), initial_bytes, capacity / 9);
}

// A server that has forgotten its copies raises its limit only at the end of the rebuild.
TEST_F(RebuildRoomTest, WriteRightAfterARebuildGetsTheLimitOfTheNewView) {
  config_.reserve_policy = ReservePolicy::kOn;
  Start(/*rebuild_delay=*/0s);
  FillServers(0.85);
  const std::uint64_t capacity = GetSpace(0).capacity_bytes;
  for (const auto& server : scenario_->servers())
    server->drive().options().bytes_per_second = 256 * kKiB;
  GetServer(1).CutPower();
  ASSERT_TRUE(scenario_->RunUntil([&] { return GetUsedBytes() > 4 * capacity * 21 / 20; }, 5min,
                                  "expected most of a rebuild"));
  for (const ServerId id : {0, 2, 3, 4}) {
    const Record record = SetVariable{Variable::kRebuildCopiedBytes, 0};
    SF_EXPECT_OK(scenario_->Run(
        CommitRecord(scenario_->control_loop(), *GetServer(id).store(), record, {})));
    GetServer(id).CutPower();
  }
  for (const ServerId id : {0, 2, 3, 4}) GetServer(id).Start();
  ASSERT_FALSE(GetShard(1).is_rebuilt);
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(1));
  scenario_->Write(scenario_->CreateFile("/after"), {0, kFileSize / 2});
}

TEST_F(RebuildRoomTest, HolesNeedNoRoom) {
  config_.server_count = 3;
  Start(/*rebuild_delay=*/0s);
  FillServers(0.85);
  scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->Write(scenario_->CreateFile("/sparse"), {64 * kMiB, 4 * kStripeSize});
  GetServer(3).CutPower();
  WaitForRebuild(3);
}

TEST_F(RebuildRoomTest, RebuildsOfOneDomainWaitIfTheyDoNotFitTogether) {
  config_.server_count = 9;
  config_.domain_count = 3;
  Start(/*rebuild_delay=*/0s);
  FillServers(0.75);
  for (const ServerId id : scenario_->ListDomain(1)) GetServer(id).CutPower();
  scenario_->RunFor(20s);
  ExpectAllCallsSucceed();
}

// Each group that has lost its parity is split, and only one server can hold the wider part.
TEST_F(RebuildRoomTest, SmallFilesFillTheSurvivorsEvenly) {
  config_.store.capacity = 32 * kMiB;
  Start(/*rebuild_delay=*/0s);
  for (int index = 0; index < 2000; ++index) {
    scenario_->Write(scenario_->CreateFile(fmt::format("/file-{}", index)), {0, 4 * kStripeSize});
  }
  GetServer(0).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(0));
  for (const ServerId id : {1, 2, 3, 4})
    EXPECT_LT(GetSpace(id).used_bytes, 1.035 * GetUsedBytes() / 4);
}

TEST_F(RebuildRoomTest, OneFullSurvivorDoesNotBlockTheRebuild) {
  // With a writable index, the server reports free space until an allocation has failed.
  for (const bool has_writable_index : {false, true}) {
    Start(/*rebuild_delay=*/0s);
    FillServers(0.25);
    simulator::Drive& drive = GetServer(0).drive();
    if (has_writable_index) {
      drive.options().capacity = drive.contents().allocated_size;
    } else {
      GetServer(0).RequestStop();
      scenario_->RunFor(1s);
      drive.options().is_index_read_only = true;
      GetServer(0).Start();
      ASSERT_TRUE(scenario_->RunUntilHealthy());
    }
    scenario_->history.allowances().is_disk_full = true;
    const Status status =
        scenario_->Run(scenario_->client().Write(*file_, {{kFileSize, 4 * kMiB}}, 10s));
    ASSERT_EQ(status.code(), ENOSPC);
    GetServer(1).CutPower();
    ASSERT_NO_FATAL_FAILURE(WaitForRebuild(1));
    GetServer(2).CutPower();
    ExpectFileIntact();
  }
}

class FullCatchUpTest : public FailoverTest {
 protected:
  // Server 0 returns from a failover with a full log. It is still partitioned from its peers.
  void SetUp() override {
    Start(kNeverRebuilds);
    GetServer(0).Kill();
    scenario_->Write(*file_, kWholeFile);
    simulator::Drive& drive = GetServer(0).drive();
    drive.options() = {.capacity = drive.contents().allocated_size, .is_index_read_only = true};
    // The partition delays the catch-up until the log is full. The start itself needs one peer.
    for (ServerId id = 2; id < config_.server_count; ++id) {
      scenario_->fabric().Partition(GetServer(0).host(), GetServer(id).host());
    }
    GetServer(0).Start();
    const auto is_catching_up = [&] {
      return GetServer(0).GetStatus().state == ServerState::kCatchingUp;
    };
    ASSERT_TRUE(scenario_->RunUntil(is_catching_up, 1min, "expected a return"));
    const Record record = UpdateFile{file_->id()};
    Status status;
    while (status.ok()) {
      status = GetStatus(
          scenario_->Run(CommitRecord(scenario_->control_loop(), *GetServer(0).store(), record)));
    }
    ASSERT_EQ(status.code(), ENOSPC);
  }
};

TEST_F(FullCatchUpTest, ServerWithoutRoomForItsCatchUpGivesUpItsShard) {
  scenario_->fabric().HealAll();
  ExpectFileIntact();
  EXPECT_TRUE(IsActing(0));
  GetServer(0).drive().options() = {};
  EXPECT_TRUE(scenario_->RunUntilHealthy());
}

TEST_F(FullCatchUpTest, ServerThatGetsRoomBeforeItCanFailOverKeepsItsShard) {
  GetServer(1).CutPower();
  GetServer(2).CutPower();
  // The catch-up gets ENOSPC only once these two count as dead, so it cannot fail over yet.
  scenario_->RunFor(2 * config_.lease_duration);
  scenario_->fabric().HealAll();
  scenario_->RunFor(20s);
  GetServer(0).drive().options() = {};  // Room for the log and for the index.
  scenario_->RunFor(5s);
  const Incarnation incarnation = GetServer(0).GetStatus().incarnation;
  // The partitions keep the catch-up from ending before a failover is possible.
  for (ServerId id = 1; id < config_.server_count; ++id) {
    scenario_->fabric().Partition(GetServer(0).host(), GetServer(id).host());
  }
  GetServer(1).Start();
  GetServer(2).Start();
  scenario_->RunFor(config_.lease_duration * 3 / 4);
  scenario_->fabric().HealAll();
  scenario_->RunFor(20s);
  EXPECT_EQ(scenario_->GetView().FindServer(0)->incarnation, incarnation);
  ExpectFileIntact();
}

}  // namespace
}  // namespace stripeflow::simulation
