#include <gmock/gmock.h>

#include "protocol/meta_restore_messages.h"
#include "protocol/peer_messages.h"
#include "redundancy/layout_cache.h"
#include "simulation/scenario.h"

// Twelve servers in three placement pools.
namespace stripeflow::simulation {
namespace {

constexpr ServerId kServerCount = 12;
constexpr ServerId kPoolSize = 4;
constexpr ServerId kLastServer = kServerCount - 1;
constexpr Extent kContents = {0, 24 * kStripeSize};

ClusterConfig MakeConfig(Duration rebuild_delay) {
  ClusterConfig config{.server_count = kServerCount, .pool_limits = {kPoolSize, kPoolSize}};
  config.rebuild_delay = rebuild_delay;
  return config;
}

class PoolTest : public testing::Test {
 protected:
  explicit PoolTest(Duration rebuild_delay = ClusterConfig().rebuild_delay)
      : scenario_(MakeConfig(rebuild_delay)) {
    WaitForLink(false);
    for (ServerId index = 0; index < kServerCount; ++index) CreateFile(kPoolSize);
  }

  void CreateFile(std::uint32_t stripe_count) {
    files_.push_back(&scenario_.CreateFile(fmt::format("/{}", files_.size()), stripe_count));
    scenario_.Write(*files_.back(), kContents);
  }
  void DeleteLastFile() {
    files_.pop_back();
    const std::string name = fmt::format("/{}", files_.size());
    SF_EXPECT_OK(scenario_.Run(scenario_.client().Move(name, kNoName, kLongTimeout)));
  }
  void ExpectFilesIntact() {
    for (TrackedFile* file : files_)
      EXPECT_EQ(scenario_.Read(*file, kContents, 1).size(), kContents.size);
  }
  void WaitForLink(bool is_linked) {
    const auto is_done = [&] {
      return scenario_.GetView().MayShareFile(0, kLastServer) == is_linked;
    };
    ASSERT_TRUE(scenario_.RunUntil(is_done, 1min, "expected a change of the pools' link"));
  }
  ServerNode& GetServer(ServerId id) { return *scenario_.servers()[id]; }
  void WaitForFailover(ServerId id) {
    const auto is_acting = [&] { return scenario_.GetView().IsActing(id); };
    ASSERT_TRUE(scenario_.RunUntil(is_acting, 1min, "expected a failover"));
  }
  void WaitForRepair(ServerId id) {
    const auto is_repaired = [&] {
      return GetServer(id).GetStatus().state == ServerState::kHealthy;
    };
    ASSERT_TRUE(scenario_.RunUntil(is_repaired, 2min, "expected the end of the repair"));
  }
  // One server of each pool fails over, and a new file then links all pools.
  void LinkPoolsBesideAbsentDisks() {
    for (ServerId id = 0; id < kServerCount; id += kPoolSize) GetServer(id).CutPower();
    for (ServerId id = 0; id < kServerCount; id += kPoolSize) WaitForFailover(id);
    CreateFile(kServerCount);
    ASSERT_TRUE(scenario_.GetView().MayShareFile(0, kLastServer));
  }

  Scenario scenario_;
  std::vector<TrackedFile*> files_;
};

TEST_F(PoolTest, EachPoolHasItsOwnFailureBudget) {
  for (ServerId id = 0; id < kServerCount; id += kPoolSize) GetServer(id).CutPower();
  for (TrackedFile* file : files_) scenario_.Write(*file, kContents);
  ExpectFilesIntact();
  for (const auto& server : scenario_.servers()) server->CutPower();
  for (const auto& server : scenario_.servers()) server->Start();
  ExpectFilesIntact();
  EXPECT_TRUE(scenario_.RunUntilHealthy());
}

TEST_F(PoolTest, EmptyDiskIsRepairedWhileAnotherPoolIsDown) {
  for (ServerId id = kPoolSize; id < 2 * kPoolSize; ++id) GetServer(id).CutPower();
  GetServer(0).ReplaceDrive({});
  GetServer(0).Start();
  WaitForRepair(0);
}

TEST_F(PoolTest, EmptyDiskIsRepairedBesideAbsentDisksThatShareNoFileWithIt) {
  LinkPoolsBesideAbsentDisks();
  GetServer(0).ReplaceDrive({});
  GetServer(0).Start();
  WaitForRepair(0);
  ExpectFilesIntact();
}

TEST_F(PoolTest, WideFileGetsNoMoreAbsentSparesThanParityCovers) {
  LinkPoolsBesideAbsentDisks();
  const auto is_absent = [](ServerId id) { return id % kPoolSize == 0; };
  EXPECT_EQ(std::ranges::count_if(files_.back()->handle.layout.servers, is_absent), 1);
  ExpectFilesIntact();
  SF_EXPECT_OK(scenario_.Run(scenario_.client().Truncate(*files_.back(), 1, kLongTimeout)));
}

TEST_F(PoolTest, CatchUpStopsWaitingForAnotherPoolOnceTheLinkEnds) {
  CreateFile(kServerCount);
  GetServer(0).ReplaceDrive({});
  scenario_.RunFor(2 * scenario_.config.lease_duration);
  GetServer(kLastServer).SetPaused(true);
  GetServer(0).Start();
  scenario_.RunFor(5 * scenario_.config.lease_duration);
  ASSERT_EQ(GetServer(0).GetStatus().state, ServerState::kCatchingUp);
  // Neither can fail over then.
  GetServer(kLastServer - 1).SetPaused(true);
  scenario_.RunFor(2 * scenario_.config.lease_duration);
  DeleteLastFile();
  WaitForRepair(0);
}

class PoolRebuildTest : public PoolTest {
 protected:
  PoolRebuildTest() : PoolTest(/*rebuild_delay=*/1min) {}
};

TEST_F(PoolRebuildTest, ReturnAndRebuildsInLinkedPoolsDoNotWaitForEachOther) {
  LinkPoolsBesideAbsentDisks();
  GetServer(0).Start();
  WaitForRepair(0);
  EXPECT_FALSE(scenario_.GetView().FindServer(kPoolSize)->shard.is_rebuild_due);
  const auto are_rebuilt = [&] {
    return std::ranges::none_of(scenario_.GetView().servers, &ServerInfo::HasAbsentDisk);
  };
  EXPECT_TRUE(scenario_.RunUntil(are_rebuilt, 3min, "expected the end of the rebuilds"));
  ExpectFilesIntact();
}

TEST_F(PoolTest, StablePositionAdvancesWhileAnotherPoolLacksADisk) {
  GetServer(kLastServer).CutPower();
  WaitForFailover(kLastServer);
  for (TrackedFile* file : files_) scenario_.Write(*file, kContents);
  const auto is_stable = [this](ServerId id, LogPosition position) {
    return GetServer(id).store()->GetVariable(Variable::kStablePosition) > position;
  };
  const LogPosition position = GetServer(0).store()->GetPosition();
  const LogPosition neighbor_position = GetServer(kLastServer - 1).store()->GetPosition();
  scenario_.RunFor(3 * scenario_.config.version_lifetime);
  EXPECT_TRUE(is_stable(0, position));
  EXPECT_FALSE(is_stable(kLastServer - 1, neighbor_position));
}

TEST_F(PoolTest, WideFileLinksItsPoolsUntilItIsDeleted) {
  CreateFile(kServerCount);
  ASSERT_EQ(files_.back()->handle.layout.stripe_count, kServerCount);
  EXPECT_TRUE(scenario_.GetView().MayShareFile(0, kLastServer));
  GetServer(0).CutPower();
  WaitForFailover(0);
  GetServer(kLastServer).CutPower();
  scenario_.RunFor(5 * scenario_.config.lease_duration);
  EXPECT_FALSE(scenario_.GetView().IsActing(kLastServer));
  DeleteLastFile();
  WaitForFailover(kLastServer);
  ExpectFilesIntact();
}

TEST_F(PoolTest, LinkEndsAlthoughAServerWasAddedBesideAnAbsentDisk) {
  CreateFile(kServerCount);
  GetServer(0).CutPower();
  WaitForFailover(0);
  for (int index = 0; index < 2; ++index) {
    scenario_.AddServer();
    scenario_.RunFor(5 * kHeartbeatInterval);
    ASSERT_NE(scenario_.GetView().GetPool(kServerCount + index), kNoPool);
  }
  DeleteLastFile();
  WaitForLink(false);
}

TEST_F(PoolTest, WideFileSurvivesTheLossOfADiskInEachPoolInTurn) {
  CreateFile(kServerCount);
  for (ServerId id = 0; id < kServerCount; id += kPoolSize) scenario_.RepairDisk(GetServer(id), {});
  ExpectFilesIntact();
}

TEST_F(PoolTest, RestoreOfEtcdMergesThePoolsWhileServersHaveUnknownFiles) {
  const MemoryDatabase backup = scenario_.BackUpEtcd();
  CreateFile(kServerCount);
  files_.pop_back();
  scenario_.RunFor(2 * kHeartbeatInterval);
  scenario_.RestoreEtcd(backup);
  scenario_.RunFor(scenario_.config.lease_duration);
  scenario_.Run(scenario_.AcceptRestore());
  scenario_.RunFor(5 * scenario_.config.lease_duration);
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  scenario_.RunFor(5 * scenario_.config.lease_duration);
  EXPECT_TRUE(scenario_.GetView().pool_links.empty());
  const ReleaseRetainedFilesRequest request;
  SF_EXPECT_OK(scenario_.Run(scenario_.control_meta().Call(request, TimePoint::max())));
  WaitForLink(false);
  ExpectFilesIntact();
}

TEST_F(PoolTest, RestartSendsNothingToOtherPools) {
  scenario_.RunFor(2 * kHeartbeatInterval);
  for (ServerId id = kPoolSize; id < kServerCount; ++id)
    scenario_.fabric().Partition(GetServer(0).host(), GetServer(id).host());
  GetServer(0).CutPower();
  GetServer(0).Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  ExpectFilesIntact();
}

TEST(LargePoolTest, ScanAfterACrashListsOnlyTheFilesOfTheRequester) {
  Scenario scenario({.server_count = 66, .meta_count = 1, .scan_page_size = 512});
  std::vector<FileId> expected;
  std::size_t foreign_count = 0;
  for (int index = 0; index < 12; ++index) {
    TrackedFile& file = scenario.CreateFile(fmt::format("/{}", index), /*stripe_count=*/32);
    scenario.Write(file, {0, 32 * kStripeSize});
    const Layout& layout = file.handle.layout;
    if (std::ranges::count(std::span(layout.servers).first(layout.stripe_count), 0) == 0) continue;
    if (std::ranges::count(layout.servers, 16) == 0) {
      ++foreign_count;
    } else {
      expected.push_back(file.id());
    }
  }
  ASSERT_GT(foreign_count, 0);
  const ScanRequest request{.requester = {16, 1}, .checks_all_layouts = true};
  const Result<ScanReply> reply =
      scenario.Run(scenario.CallServer(*scenario.servers()[0], request, TimePoint::max()));
  ASSERT_TRUE(reply.ok());
  std::vector<FileId> actual;
  for (const ScannedFile& scanned : reply->files) {
    EXPECT_TRUE(IsInServerSet(scenario.history.files().at(scanned.file).handle.layout, 16));
    actual.push_back(scanned.file);
  }
  EXPECT_THAT(actual, testing::IsSupersetOf(expected));
}

}  // namespace
}  // namespace stripeflow::simulation
