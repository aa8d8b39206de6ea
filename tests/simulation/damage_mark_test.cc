#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "protocol/peer_messages.h"
#include "simulation/failover_fixture.h"

// Losses beyond parity beside a shard that has moved. The oracle rejects zeros and older writes.
namespace stripeflow::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DamageMarkTest : public FailoverTest {
 protected:
  void EmptyDisks(const std::vector<ServerId>& ids) {
    scenario_->history.allowances().has_lost_data = true;
    for (const ServerId id : ids) GetServer(id).ReplaceDrive({});
    for (const ServerId id : ids) GetServer(id).Start();
  }
  void WaitForState(ServerId id, ServerState state) {
    ASSERT_TRUE(
        scenario_->RunUntil([&] { return GetServer(id).GetStatus().state == state; }, 5min,
                            fmt::format("expected server={} to be {}", id, GetStateName(state))));
  }
  void EmptyAndRepairDisks(const std::vector<ServerId>& ids) {
    EmptyDisks(ids);
    for (const ServerId id : ids) WaitForState(id, ServerState::kHealthy);
  }
  void RebuildShard(ServerId id) {
    GetServer(id).CutPower();
    WaitForRebuild(id);
  }
  void ReturnShard(ServerId id) {
    GetServer(id).Start();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
  }
  // The homes of the stripe units whose reads fail.
  std::set<ServerId> ListDamagedHomes(TrackedFile& file) {
    std::set<ServerId> homes;
    for (std::uint64_t offset = 0; offset < kFileSize / 2 && !HasFailure(); offset += kStripeSize) {
      const auto bytes =
          scenario_->Run(scenario_->client().Read(file, {{offset, kStripeSize}}, kLongTimeout));
      if (bytes.ok()) continue;
      EXPECT_EQ(bytes.status().code(), EIO) << bytes.status().message();
      homes.insert(scenario_->GetHome(file, offset).id());
    }
    return homes;
  }
  bool HasSizeMark(ServerId id) {
    return scenario_->Run(GetServer(id).store()->GetFileState(file_->id()))->GetSize() >= kFileSize;
  }
  void TruncateToSameSize() {
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(*file_, kFileSize, kLongTimeout)));
  }
};

TEST_F(DamageMarkTest, FailoverDuringARepairRevealsNoOlderWrite) {
  config_.server_count = 3;
  Start(kNeverRebuilds);
  // The partition keeps the repair from ending.
  scenario_->fabric().Partition(GetServer(0).host(), GetServer(1).host());
  EmptyDisks({0});
  WaitForState(0, ServerState::kCatchingUp);
  const std::array files = {file_, &scenario_->CreateFile("/newer")};
  for (TrackedFile* file : files) scenario_->Write(*file, kWholeFile);
  GetServer(0).Kill();
  scenario_->fabric().HealAll();
  for (TrackedFile* file : files) scenario_->Write(*file, kWholeFile);
  EmptyDisks({1, 2});
  ReturnShard(0);
  for (TrackedFile* file : files) EXPECT_THAT(ListDamagedHomes(*file), ElementsAre(0, 1, 2));
}

// Server 0 marks shard 1, which then looks as if server 1 had marked shard 0.
TEST_F(DamageMarkTest, MarkForAnotherReturningShardRevealsNoOlderWrite) {
  config_.server_count = 3;
  for (int index = 0; index < 8 && !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    Start(kNeverRebuilds);
    GetServer(1).Kill();
    WaitForFailover(1);
    scenario_->Write(scenario_->CreateFile("/unreadable"), kWholeFile);
    // The partition keeps both repairs from ending.
    scenario_->fabric().Partition(GetServer(0).host(), GetServer(1).host());
    GetServer(1).Start();
    WaitForState(1, ServerState::kCatchingUp);
    EmptyDisks({0});
    WaitForState(0, ServerState::kCatchingUp);
    scenario_->Write(*file_, kWholeFile);
    GetServer(0).Kill();
    scenario_->fabric().HealAll();
    // The repair of server 1 can end after the failover of server 0, which the write waits for too.
    // It first retries the unreadable file for 15 s.
    GetServer(2).InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
    scenario_->Write(*file_, kWholeFile);
    GetServer(2).InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
    ASSERT_TRUE(GetShard(1).has_returned);
    EmptyDisks({1, 2});
    scenario_->RunFor(index * 130ms);
    ReturnShard(0);
    EXPECT_THAT(ListDamagedHomes(*file_), ElementsAre(0, 1, 2));
  }
}

TEST_F(DamageMarkTest, FileThatIsNewerThanTheFirstOfTwoLossesIsIntact) {
  Start(kNeverRebuilds);
  scenario_->fabric().Partition(GetServer(0).host(), GetServer(2).host());
  EmptyDisks({0});
  WaitForState(0, ServerState::kCatchingUp);
  TrackedFile& newer_file = scenario_->CreateFile("/newer");
  scenario_->Write(newer_file, kWholeFile);
  EmptyDisks({1});
  WaitForState(1, ServerState::kRebuilding);
  scenario_->fabric().HealAll();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_THAT(ListDamagedHomes(newer_file), IsEmpty());
}

TEST_F(DamageMarkTest, TwoRepairsEndBesideARebuiltShardWhoseLossStaysAnError) {
  config_.server_count = 3;
  Start(/*rebuild_delay=*/20s);
  RebuildShard(2);
  scenario_->Write(*file_, kWholeFile);
  EmptyAndRepairDisks({0, 1});
  EXPECT_THAT(ListDamagedHomes(*file_), ElementsAre(0, 1, 2));
  ReturnShard(2);
  EXPECT_THAT(ListDamagedHomes(*file_), ElementsAre(0, 1, 2));
  GetServer(2).CutPower();
  EXPECT_THAT(ListDamagedHomes(*file_), ElementsAre(0, 1, 2));
}

TEST_F(DamageMarkTest, TruncateThatKeepsOnlyBytesOfARebuiltShardKeepsThemDamaged) {
  config_.server_count = 3;
  Start(/*rebuild_delay=*/0s);
  const std::vector<ServerId> ids = file_->handle.layout.servers;
  RebuildShard(ids[0]);
  EmptyAndRepairDisks({ids[1], ids[2]});
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(*file_, 100, kLongTimeout)));
  EXPECT_EQ(
      scenario_->Run(scenario_->client().Read(*file_, {{0, 100}}, kLongTimeout)).status().code(),
      EIO);
}

TEST_F(DamageMarkTest, RewrittenFileSurvivesTheRebuildAndReturnOfAThirdServer) {
  Start(/*rebuild_delay=*/0s);
  EmptyAndRepairDisks({0, 1});
  scenario_->Write(*file_, kWholeFile);
  TruncateToSameSize();
  scenario_->history.allowances().has_lost_data = false;
  RebuildShard(2);
  ExpectFileIntact();
  ReturnShard(2);
  ExpectFileIntact();
}

// The repair regroups the intact members of broken groups with fragments of other windows. A pass
// then knows such a group only from outside its window, so all its members count as live.
TEST_F(DamageMarkTest, LostDataThatIsOverwrittenDoesNotBlockALaterRebuild) {
  config_ = {.server_count = 8, .scan_page_size = 8};
  Start(/*rebuild_delay=*/0s);
  for (std::uint64_t index = 1; index <= 20; ++index) {
    scenario_->Write(*file_, {index * 37'003 % (kFileSize / 2), index * 10'007 % (kFileSize / 8)});
  }
  EmptyAndRepairDisks({0, 1});
  scenario_->Write(*file_, kWholeFile);
  TruncateToSameSize();
  scenario_->history.allowances().has_lost_data = false;
  EXPECT_LT(scenario_->MeasureTime([&] { RebuildShard(2); }) / 1s, 30);
  ExpectFileIntact();
}

TEST_F(DamageMarkTest, OverwriteOfADamagedFileOnARebuiltShardSurvivesARestart) {
  Start(/*rebuild_delay=*/0s);
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(*file_, 1, kLongTimeout)));
  EmptyAndRepairDisks({0, 1});
  RebuildShard(2);
  scenario_->Write(*file_, kWholeFile);
  GetServer(3).Kill();
  GetServer(3).Start();
  scenario_->RunFor(20s);
  EXPECT_THAT(ListDamagedHomes(*file_), IsEmpty());
}

TEST_F(DamageMarkTest, OverwriteDuringTwoRepairsSurvivesRestartsAndAReturn) {
  // In about a quarter of the schedules, the repairs end before the return.
  int overlap_count = 0;
  for (int index = 0; index < 8; ++index) {
    SCOPED_TRACE(index);
    Start(/*rebuild_delay=*/0s);
    scenario_->RunFor(index * 130ms);
    RebuildShard(2);
    // Its unreadable data prolongs the repairs after each start.
    scenario_->Write(scenario_->CreateFile("/lost"), kWholeFile);
    EmptyDisks({0, 1});
    for (const ServerId id : {0, 1}) WaitForState(id, ServerState::kRebuilding);
    // The partition keeps both repairs from ending during the write.
    scenario_->fabric().Partition(GetServer(0).host(), GetServer(1).host());
    scenario_->Write(*file_, kWholeFile);
    for (const ServerId id : {0, 1}) ASSERT_TRUE(scenario_->GetView().FindServer(id)->is_degraded);
    for (const ServerId id : {0, 1, 3, 4}) {
      GetServer(id).Kill();
      GetServer(id).Start();
    }
    scenario_->fabric().HealAll();
    EXPECT_THAT(ListDamagedHomes(*file_), IsEmpty());
    GetServer(2).Start();
    WaitForState(2, ServerState::kRebuilding);
    overlap_count += scenario_->GetView().FindServer(0)->is_degraded;
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    EXPECT_THAT(ListDamagedHomes(*file_), IsEmpty());
  }
  EXPECT_GT(overlap_count, 0);
}

TEST_F(DamageMarkTest, DamagedFileDoesNotBlockALaterRebuildOrLoseMoreInIt) {
  Start(/*rebuild_delay=*/0s);
  // The holders of a size mark are random. If both are lost, no byte of the file is readable.
  const auto has_size_mark = [this](ServerId id) { return HasSizeMark(id); };
  for (std::uint64_t size = kFileSize; std::ranges::none_of(std::array{2U, 3U, 4U}, has_size_mark);
       size += kStripeSize) {
    scenario_->Write(*file_, {size, kStripeSize});
  }
  EmptyAndRepairDisks({0, 1});
  scenario_->RepairDisk(GetServer(0), GetServer(0).drive().contents());
  RebuildShard(2);
  EXPECT_THAT(ListDamagedHomes(*file_), ElementsAre(0, 1));
}

TEST_F(DamageMarkTest, RebuildAfterTheLossOfAllSizeMarksKeepsTheSizeAnErrorAndTheOtherBytes) {
  Start(/*rebuild_delay=*/0s);
  std::vector<ServerId> mark_holders;
  std::vector<ServerId> other_servers;
  for (const ServerId id : file_->handle.layout.servers)
    (HasSizeMark(id) ? mark_holders : other_servers).push_back(id);
  ASSERT_EQ(mark_holders.size(), 3);
  EmptyAndRepairDisks(mark_holders);
  RebuildShard(other_servers.front());
  EXPECT_EQ(scenario_->Run(scenario_->client(1).GetSize(*file_, kLongTimeout)).status().code(),
            EIO);
  TruncateToSameSize();
  EXPECT_THAT(ListDamagedHomes(*file_), testing::UnorderedElementsAreArray(mark_holders));
}

// The query leaves out the rebuilt shard and one more server, which are the two damaged ones.
TEST_F(DamageMarkTest, SizeStaysAnErrorWithoutAReplyFromADamagedServer) {
  config_.server_count = 6;
  Start(/*rebuild_delay=*/0s);
  // The size mark goes to the home of the last byte and to the next id.
  std::uint64_t offset = kFileSize;
  while (scenario_->GetHome(*file_, offset).id() != 5) offset += kStripeSize;
  scenario_->Write(*file_, {offset, kStripeSize});
  EmptyAndRepairDisks({5, 0});
  RebuildShard(5);
  ASSERT_EQ(GetShard(5).acting_owner, 0);
  GetServer(0).SetPaused(true);
  EXPECT_EQ(scenario_->Run(scenario_->client(1).GetSize(*file_, kLongTimeout)).status().code(),
            EIO);
}

TEST_F(DamageMarkTest, LossOfAnAbsentSpareDamagesOnlyTheFilesFromBeforeItsFailover) {
  config_.server_count = 3;
  Start(kNeverRebuilds);
  GetServer(0).CutPower();
  WaitForFailover(0);
  scenario_->RunFor(2 * kHeartbeatInterval);
  TrackedFile& new_file = scenario_->CreateFile("/new");
  ASSERT_THAT(new_file.handle.layout.servers, testing::SizeIs(3));
  scenario_->Write(new_file, kWholeFile);
  ServerNode& owner = GetServer(GetShard(0).acting_owner);
  owner.Kill();
  owner.Start();
  scenario_->RunFor(1min);
  EmptyAndRepairDisks({0, 1});
  EXPECT_THAT(ListDamagedHomes(new_file), testing::IsEmpty());
  EXPECT_EQ(scenario_->GetSize(new_file), kFileSize);
  EXPECT_THAT(ListDamagedHomes(*file_), testing::IsSupersetOf({0, 1}));
}

// While it may hold a lease, a silent spare may store parity and size marks of a new file.
TEST_F(DamageMarkTest, LossOfADeadSpareDamagesOnlyTheFilesFromBeforeTheEndOfItsLease) {
  config_.server_count = 3;
  for (const bool has_released_lease : {false, true}) {
    Start(kNeverRebuilds);
    if (has_released_lease) {
      GetServer(0).RequestStop();
    } else {
      GetServer(0).Kill();
    }
    scenario_->RunFor(kHeartbeatInterval);
    TrackedFile& new_file = scenario_->CreateFile("/new");
    ASSERT_THAT(new_file.handle.layout.servers, testing::SizeIs(3));
    ASSERT_FALSE(IsActing(0));
    scenario_->Write(new_file, kWholeFile);
    WaitForFailover(0);
    EmptyAndRepairDisks({0, 1});
    EXPECT_EQ(ListDamagedHomes(new_file).empty(), has_released_lease);
  }
}

TEST_F(DamageMarkTest, LossCoversTheFilesFromAfterTheRenewalOfAnExpiredLease) {
  config_.has_failover = false;
  Start(kNeverRebuilds);
  GetServer(0).SetPaused(true);
  scenario_->RunFor(3 * config_.lease_duration);
  ASSERT_NE(scenario_->GetView().FindServer(0)->expired_revision, 0);
  GetServer(0).SetPaused(false);
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ASSERT_EQ(scenario_->GetView().FindServer(0)->incarnation, 1);
  TrackedFile& new_file = scenario_->CreateFile("/new");
  scenario_->Write(new_file, kWholeFile);
  EmptyAndRepairDisks({0, 1});
  EXPECT_THAT(ListDamagedHomes(new_file), testing::IsSupersetOf({0, 1}));
}

TEST_F(DamageMarkTest, DataThatAScrubHasFoundLostDoesNotBlockTheRebuildOfItsHome) {
  Start(/*rebuild_delay=*/0s);
  scenario_->history.allowances().has_lost_data = true;
  for (const ServerId id : {0, 1}) scenario_->FlipBitOfEachRecord(GetServer(id));
  SF_EXPECT_OK(scenario_->Run(scenario_->Scrub(scenario_->simulator.Now() + kLongTimeout)));
  scenario_->RunFor(1min);
  RebuildShard(0);
  EXPECT_THAT(ListDamagedHomes(*file_), ElementsAre(0, 1));
}

TEST_F(DamageMarkTest, LostDataOfARebuiltShardStaysAnErrorAfterTheLossOfItsHolder) {
  config_.server_count = 4;
  Start(/*rebuild_delay=*/0s);
  scenario_->history.allowances().has_lost_data = true;
  for (const ServerId id : {0, 1}) scenario_->FlipBitOfEachRecord(GetServer(id));
  SF_EXPECT_OK(scenario_->Run(scenario_->Scrub(scenario_->simulator.Now() + kLongTimeout)));
  scenario_->RunFor(1min);
  RebuildShard(0);
  EmptyAndRepairDisks({2});
  EXPECT_THAT(ListDamagedHomes(*file_), testing::Contains(0));
}

TEST_F(DamageMarkTest, ScrubClearsTheDamageOfTransientReadErrors) {
  Start(kNeverRebuilds);
  const auto set_error_probability = [&](double probability) {
    for (const auto& server : scenario_->servers())
      server->InjectIoErrors(&simulator::DriveOptions::read_error_probability, probability);
  };
  const auto list_damaged_files = [&] {
    return scenario_
        ->Run(scenario_->CallServer(scenario_->GetHome(*file_, 0), ListDamagedRequest(),
                                    TimePoint::max()))
        ->files;
  };
  set_error_probability(1);
  EXPECT_FALSE(scenario_->Run(scenario_->client().Read(*file_, {{0, 100}}, kLongTimeout)).ok());
  set_error_probability(0);
  EXPECT_THAT(list_damaged_files(), ElementsAre(file_->id()));
  SF_EXPECT_OK(scenario_->Run(scenario_->Scrub(scenario_->simulator.Now() + kLongTimeout)));
  EXPECT_THAT(list_damaged_files(), IsEmpty());
}

TEST_F(DamageMarkTest, LostDiskOutsideTheServerSetDamagesNothing) {
  config_.server_count = 6;
  Start(kNeverRebuilds);
  TrackedFile& narrow_file = scenario_->CreateFile("/narrow", 1);
  scenario_->Write(narrow_file, kWholeFile);
  const std::vector<ServerId> ids = narrow_file.handle.layout.servers;
  ServerId unrelated_id = 0;
  while (std::ranges::count(ids, unrelated_id) != 0) ++unrelated_id;
  GetServer(ids[0]).CutPower();
  WaitForFailover(ids[0]);
  EmptyDisks({ids[1], unrelated_id});
  scenario_->RunFor(20s);
  ReturnShard(ids[0]);
  EXPECT_THAT(ListDamagedHomes(narrow_file), IsEmpty());
}

TEST_F(DamageMarkTest, LostDomainDamagesOnlyTheFilesThatLieWithinIt) {
  config_ = {.server_count = 8, .domain_count = 1};
  Start(kNeverRebuilds);
  TrackedFile& narrow_file = scenario_->CreateFile("/narrow", 1);
  scenario_->Write(narrow_file, kWholeFile);
  const std::vector<ServerId> ids = narrow_file.handle.layout.servers;
  for (ServerId id = 0; id < config_.server_count; ++id) {
    if (std::ranges::count(ids, id) != 0) continue;
    GetServer(id).Kill();
    GetServer(id).options().failure_domain = "second";
    ReturnShard(id);
  }
  scenario_->RunFor(1min);
  EmptyAndRepairDisks(ids);
  EXPECT_THAT(ListDamagedHomes(*file_), IsEmpty());
  EXPECT_THAT(ListDamagedHomes(narrow_file), ElementsAre(ids[0]));
}

// Release 0.3.0 stored zeros as the placeholder, also for lost data that has their checksum.
TEST(OldPlaceholderTest, IsNotReadAsZeros) {
  Scenario scenario({.server_count = 2, .has_failover = false});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, kStripeSize});
  ServerNode& home = scenario.GetHome(file, 0);
  const SharedBytes zeros = ShareBytes(ByteVector(kStripeSize));
  const Fragment lost{.home = home.id(),
                      .version = MakeStamp(1, 1000),
                      .extents = {{0, kStripeSize}},
                      .crc = ComputeCrc32c(zeros.view)};
  scenario.GetHome(file, kStripeSize)
      .store()
      ->Append(
          {.record = PutGroup{file.id(),
                              {.id = 1, .members = {{lost, MakeStamp(1, 1)}}, .crc = lost.crc}},
           .data = zeros,
           .on_commit = [](const Result<Commit>& commit) { SF_EXPECT_OK(commit); }});
  scenario.RunFor(2s);
  scenario.history.allowances().has_lost_data = true;
  scenario.RepairDisk(home, {});
  EXPECT_EQ(
      scenario.Run(scenario.client().Read(file, {{0, kStripeSize}}, kLongTimeout)).status().code(),
      EIO);
}

}  // namespace
}  // namespace stripeflow::simulation
