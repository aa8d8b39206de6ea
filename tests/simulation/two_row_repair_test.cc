#include "base/crc32c.h"
#include "protocol/parity_code.h"
#include "redundancy/reconciler/merge_queue.h"
#include "redundancy/store_access.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/failover_fixture.h"
#include "store/log/commit_record.h"

// What the servers do with groups that have two rows.
namespace stripeflow::simulation {
namespace {

constexpr Extent kTwoUnits = {0, 2 * kStripeSize};

class TwoRowRepairTest : public FailoverTest {
 protected:
  TwoRowRepairTest() { config_ = {.server_count = 7, .parity_count = 2}; }

  ServerNode& GetHome(std::uint64_t unit_index) {
    return scenario_->GetHome(*file_, unit_index * kStripeSize);
  }
  void ReplaceDisks(std::initializer_list<ServerId> ids) {
    for (const ServerId id : ids) GetServer(id).ReplaceDrive({});
    for (const ServerId id : ids) GetServer(id).Start();
    EXPECT_TRUE(scenario_->RunUntilHealthy());
  }
  // A wrong Q shows only when two members are decoded from it.
  void ExpectToSurviveAnyTwoNeighbors() {
    SF_EXPECT_OK(AuditProtection(*scenario_));
    ReplaceDisks({GetHome(0).id(), GetHome(1).id()});
    ExpectFileIntact();
    SF_EXPECT_OK(AuditProtection(*scenario_));
  }
  template <typename Getter>
  std::uint64_t SumOverServers(Getter get_value) {
    std::uint64_t sum = 0;
    for (const auto& server : scenario_->servers()) sum += get_value(*server);
    return sum;
  }
  std::uint64_t CountPasses() {
    return SumOverServers(
        [](ServerNode& server) { return server.GetMetrics().redundancy.pass_count; });
  }
  std::uint64_t CountReadBytes() {
    return SumOverServers([](ServerNode& server) { return server.GetStatus().disk.read_bytes; });
  }

  // Overwrites the first two units in a write that fails after the homes have stored them and the
  // server of unit 3 has stored their P. Returns the old bytes.
  ByteVector FailWriteAfterFirstRow() {
    ByteVector old_bytes = scenario_->Read(*file_, kTwoUnits);
    scenario_->fabric().Partition(scenario_->clients()[0]->host(), GetHome(2).host());
    const Extent extent = {0, 3 * kStripeSize};
    EXPECT_EQ(scenario_->Run(scenario_->client().Write(*file_, {extent}, 300ms)).code(), ETIMEDOUT);
    scenario_->fabric().HealAll();
    StoreFirstRow(kPlaceholderIdLimit, GetHome(3));
    return old_bytes;
  }
  // Returns the server with the latest fragment at the start of that home, and the fragment.
  std::pair<ServerNode*, Fragment> FindLatestCopy(ServerId home) {
    std::pair<ServerNode*, Fragment> latest;
    for (const auto& server : scenario_->servers()) {
      if (server->store() == nullptr) continue;
      const auto snapshot =
          scenario_->Run(server->store()->FindFragments(file_->id(), home, {{0, 1}}));
      for (const StoredFragment& stored : snapshot->fragments) {
        if (stored.entry.fragment.version > latest.second.version)
          latest = {server.get(), stored.entry.fragment};
      }
    }
    return latest;
  }
  // Stores P of the failed write's two fragments.
  void StoreFirstRow(GroupId id, ServerNode& holder) {
    ParityGroup group{.id = id};
    ByteVector parity(kStripeSize);
    for (std::size_t index = 0; index < 2; ++index) {
      const auto [server, fragment] = FindLatestCopy(GetHome(index).id());
      Store& store = *server->store();
      EXPECT_EQ(fragment.GetKey().offset, 0);
      const auto data = scenario_->Run(
          ReadFragmentData(store, file_->id(), fragment.GetKey(), IoPriority::kForeground));
      AddToParityRow(parity, 0, index, data->view);
      group.members.push_back({fragment, store.GetPosition()});
      if (server->id() != fragment.home)
        group.members.back() = {.fragment = fragment, .delegate = Dependency{server->id()}};
    }
    group.crc = ComputeCrc32c(parity);
    SF_EXPECT_OK(scenario_->Run(
        CommitRecord(scenario_->control_loop(), *holder.store(), PutGroup{file_->id(), group},
                     ShareBytes(std::move(parity)), IoPriority::kForeground)));
  }
};

TEST_F(TwoRowRepairTest, EveryPairOfDisksIsReplacedInTurn) {
  config_.server_count = 5;
  Start(kNeverRebuilds);
  for (ServerId first = 0; first < config_.server_count; ++first) {
    for (ServerId second = 0; second < first; ++second) {
      ReplaceDisks({first, second});
      SF_EXPECT_OK(AuditProtection(*scenario_));
    }
  }
  ExpectFileIntact();
}

TEST_F(TwoRowRepairTest, DiskIsReplacedWhileAllRecordsOfAnotherAreDamaged) {
  Start(kNeverRebuilds);
  scenario_->FlipBitOfEachRecord(GetHome(1));
  ReplaceDisks({GetHome(0).id()});
  SF_EXPECT_OK(scenario_->Run(scenario_->Scrub(TimePoint::max())));
  ExpectToSurviveAnyTwoNeighbors();
}

TEST_F(TwoRowRepairTest, ScrubRepairsTheDataAndBothRowsOfTwoDisks) {
  Start(kNeverRebuilds);
  scenario_->FlipBitOfEachRecord(GetHome(2));
  scenario_->FlipBitOfEachRecord(GetHome(3));
  SF_EXPECT_OK(scenario_->Run(scenario_->Scrub(TimePoint::max())));
  ExpectToSurviveAnyTwoNeighbors();
}

TEST_F(TwoRowRepairTest, TwoShardsAreRebuiltAndThenSurviveTwoMoreLosses) {
  Start(/*rebuild_delay=*/0s);
  for (const std::uint64_t index : {0, 1}) GetHome(index).CutPower();
  for (const std::uint64_t index : {0, 1}) WaitForRebuild(GetHome(index).id());
  for (const std::uint64_t index : {2, 3}) GetHome(index).CutPower();
  for (const std::uint64_t index : {2, 3}) WaitForFailover(GetHome(index).id());
  ExpectFileIntact();
}

// For each lost unit, the delegate's copy takes 10 reads, the narrowed P 2, its Q at most 3, and
// the new group of the removed member 2. Reading the members again would take 10 + 2 * 10.
TEST_F(TwoRowRepairTest, RebuildDerivesBothRowsOfANarrowedGroup) {
  constexpr std::uint32_t kUnitSize = 32 * kKiB;
  constexpr std::uint64_t kGroupSize = 10 * kUnitSize;
  config_.server_count = 12;
  config_.chunk_size = kUnitSize;
  config_.flows = {.write_pool_size = 2 * kMiB, .read_pool_size = 2 * kMiB};
  config_.store.capacity = 128 * kMiB;
  config_.store.segment_size = 2 * kMiB;
  config_.store.read_cache_size = 4 * kMiB;
  config_.rebuild_delay = 0s;
  scenario_.emplace(config_);
  const auto file = scenario_->Run(scenario_->client().Create("/file", kUnitSize, 0, kLongTimeout));
  ASSERT_TRUE(file.ok()) << file.status().message();
  file_ = *file;
  for (std::uint64_t index = 0; index < 48; ++index)
    scenario_->Write(*file_, {index * kGroupSize, kGroupSize});
  scenario_->RunFor(5s);
  const std::uint64_t lost_bytes = GetServer(0).GetStatus().space.used_bytes;
  GetServer(0).CutPower();
  const std::uint64_t initial_bytes = CountReadBytes();
  WaitForRebuild(0);
  // A unit is not aligned in the log, so its read has one more block.
  EXPECT_LT(CountReadBytes() - initial_bytes, 1.25 * 20 * lost_bytes);
  for (const ServerId id : {1, 2}) GetServer(id).CutPower();
  ExpectFileIntact();
}

TEST_F(TwoRowRepairTest, WholeOverwriteFreesBothRowsWithoutAPass) {
  config_.version_lifetime = 600min;
  config_.engine.avoids_stragglers = false;
  Start(kNeverRebuilds);
  scenario_->RunFor(5s);
  const SpaceUsage usage = MeasureSpaceUsage(*scenario_);
  scenario_->Write(*file_, kWholeFile);
  scenario_->RunFor(20s);
  EXPECT_EQ(MeasureSpaceUsage(*scenario_), usage);
  EXPECT_EQ(CountPasses(), 0);
  ExpectToSurviveAnyTwoNeighbors();
}

TEST_F(TwoRowRepairTest, MergedGroupsGetBothRowsFromTheOldOnes) {
  config_.server_count = 10;
  Start(kNeverRebuilds);
  file_ = &scenario_->CreateFile("/records");
  constexpr std::uint64_t kSize = 8 * 64 * kStripeSize;
  for (std::uint64_t offset = 0; offset < kSize; offset += kTwoUnits.size) {
    scenario_->Write(*file_, {offset, kTwoUnits.size});
    if (offset % (64 * kStripeSize) == kTwoUnits.size) scenario_->Write(*file_, {offset, 4});
  }
  const std::uint64_t initial_parity_bytes = MeasureSpaceUsage(*scenario_).parity_bytes;
  scenario_->RunFor(3 * MergeQueue::kIdlePeriodCount * RedundancyOptions().quiet_period);
  EXPECT_LT(MeasureSpaceUsage(*scenario_).parity_bytes, initial_parity_bytes - kSize / 2);
  ExpectToSurviveAnyTwoNeighbors();
}

TEST_F(TwoRowRepairTest, LoneRowOfAFailedWriteIsRevokedAfterTwoFailovers) {
  Start(kNeverRebuilds);
  const ByteVector old_bytes = FailWriteAfterFirstRow();
  for (const std::uint64_t index : {0, 1}) GetHome(index).CutPower();
  EXPECT_EQ(scenario_->Read(*file_, kTwoUnits, 1), old_bytes);
}

TEST_F(TwoRowRepairTest, LoneRowOfAFailedWriteIsRevokedAfterTwoLostDisks) {
  Start(kNeverRebuilds);
  const ByteVector old_bytes = FailWriteAfterFirstRow();
  ReplaceDisks({GetHome(0).id(), GetHome(1).id()});
  EXPECT_EQ(scenario_->Read(*file_, kTwoUnits, 1), old_bytes);
}

TEST_F(TwoRowRepairTest, LoneRowIsRevokedAfterAPowerLossThatDestroysTwoDisks) {
  Start(kNeverRebuilds);
  const ByteVector old_bytes = FailWriteAfterFirstRow();
  for (const auto& server : scenario_->servers()) server->CutPower();
  for (const std::uint64_t index : {0, 1}) GetHome(index).ReplaceDrive({});
  for (const auto& server : scenario_->servers()) server->Start();
  EXPECT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_EQ(scenario_->Read(*file_, kTwoUnits, 1), old_bytes);
}

TEST_F(TwoRowRepairTest, BytesThatWereReadBesideALoneRowSurviveTwoFailovers) {
  Start(kNeverRebuilds);
  const ByteVector old_bytes = FailWriteAfterFirstRow();
  const ByteVector new_bytes = scenario_->Read(*file_, kTwoUnits, 1);
  EXPECT_NE(new_bytes, old_bytes);
  for (const std::uint64_t index : {0, 1}) GetHome(index).CutPower();
  EXPECT_EQ(scenario_->Read(*file_, kTwoUnits, 1), new_bytes);
}

TEST_F(TwoRowRepairTest, BytesThatWereDecodedFromALoneRowSurviveASecondFailover) {
  constexpr Extent kFirstUnit = {0, kStripeSize};
  Start(kNeverRebuilds);
  FailWriteAfterFirstRow();
  GetHome(0).CutPower();
  const ByteVector bytes = scenario_->Read(*file_, kFirstUnit, 1);
  GetHome(1).CutPower();
  EXPECT_EQ(scenario_->Read(*file_, kFirstUnit, 1), bytes);
}

TEST_F(TwoRowRepairTest, BytesThatWereDecodedFromRowsOfTwoGroupsSurviveASecondFailover) {
  constexpr Extent kFirstUnit = {0, kStripeSize};
  Start(kNeverRebuilds);
  FailWriteAfterFirstRow();
  StoreFirstRow(kPlaceholderIdLimit + 2, GetHome(4));
  GetHome(0).CutPower();
  const ByteVector bytes = scenario_->Read(*file_, kFirstUnit, 1);
  GetHome(1).CutPower();
  EXPECT_TRUE(scenario_->Read(*file_, kFirstUnit, 1) == bytes);
}

// Silent servers may answer again, so they do not use up the parity.
TEST_F(TwoRowRepairTest, BytesThatWereReadBesideTwoSilentServersSurviveTwoLosses) {
  constexpr Extent kFirstUnit = {0, kStripeSize};
  config_.server_count = 9;
  config_.lease_duration = 10s;
  Start(/*rebuild_delay=*/0s);
  file_ = &scenario_->CreateFile("/sparse");  // An overwrite would cause a pass, which adds rows.
  const std::uint64_t row_size = config_.server_count * kStripeSize;
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Extend(*file_, 500 * row_size, kLongTimeout)));
  const ServerId home = GetHome(0).id();
  GetHome(0).CutPower();
  WaitForRebuild(home);
  const ByteVector old_bytes = scenario_->Read(*file_, kFirstUnit);
  const ServerId first_owner = GetShard(home).acting_owner;
  ServerNode& unreachable = GetHome(GetHome(2).id() == first_owner ? 3 : 2);
  ServerNode* delegate = nullptr;
  do {
    scenario_->fabric().Partition(scenario_->clients()[0]->host(), unreachable.host());
    const Extent extent = {0, 4 * kStripeSize};
    EXPECT_EQ(scenario_->Run(scenario_->client().Write(*file_, {extent}, 300ms)).code(), ETIMEDOUT);
    scenario_->fabric().HealAll();
    delegate = FindLatestCopy(home).first;
  } while (delegate->id() == first_owner || delegate == &GetHome(1));
  std::vector<ServerNode*> others;
  for (std::uint64_t index = 2; index < config_.server_count; ++index) {
    if (&GetHome(index) != delegate && GetHome(index).id() != first_owner)
      others.push_back(&GetHome(index));
  }
  StoreFirstRow(kPlaceholderIdLimit, *others[0]);
  // The next acting owner was not told of the write.
  GetServer(first_owner).RequestStop();
  ASSERT_TRUE(scenario_->RunUntil([&] { return !GetServer(first_owner).is_running(); }, 1min,
                                  "expected an exit"));
  GetServer(first_owner).Start();
  scenario_->RunFor(3s);
  const ServerId owner = GetShard(home).acting_owner;
  ASSERT_NE(owner, delegate->id());
  ServerNode& silent = *others[others[1]->id() == owner ? 2 : 1];
  // These holes evict the first unit from the acting owner's cache.
  for (std::uint64_t index = 0; index < 100; ++index)
    scenario_->Read(*file_, {(100 + 4 * index) * row_size, 1}, 1);
  for (ServerNode* server : {delegate, &silent}) server->SetPaused(true);
  const auto first_read =
      scenario_->Start(scenario_->client(1).Read(*file_, {kFirstUnit}, 1min), 1);
  scenario_->RunFor(2s);
  for (ServerNode* server : {delegate, &silent}) server->SetPaused(false);
  SF_EXPECT_OK(scenario_->Wait(first_read));
  const ByteVector bytes = scenario_->Read(*file_, kFirstUnit, 1);
  EXPECT_TRUE(bytes != old_bytes);
  for (ServerNode* server : {delegate, others[0]}) server->CutPower();
  scenario_->RunFor(30s);
  EXPECT_TRUE(scenario_->Read(*file_, kFirstUnit, 1) == bytes);
}

// One row then remains, as of a failed write, and its members must not return to their old bytes.
TEST_F(TwoRowRepairTest, LossOfTwoMembersAndOneRowGivesAnError) {
  Start(kNeverRebuilds);
  scenario_->Write(*file_, kTwoUnits);
  const auto stored =
      scenario_->Run(GetHome(0).store()->ListFragments(file_->id(), {GetHome(0).id()}, 2));
  const ServerId holder = stored->at(1).entry.fragment.second_holder_hint;
  GetServer(holder).ReplaceDrive({});
  for (const std::uint64_t index : {0, 1}) GetHome(index).CutPower();
  GetServer(holder).Start();
  const auto bytes = scenario_->Run(scenario_->client(1).Read(*file_, {kTwoUnits}, 1min));
  EXPECT_TRUE(bytes.status().code() == EIO || bytes.status().code() == ETIMEDOUT)
      << bytes.status().message();
}

// The repair of the lost row ends first, so only its placeholders tell that the row has existed.
TEST_F(TwoRowRepairTest, DamagedMembersGiveAnErrorAfterTheRepairOfOneRowAndOfTheirDisks) {
  Start(kNeverRebuilds);
  scenario_->history.allowances().has_lost_data = true;
  const auto get_first_fragment = [this](ServerNode& home) {
    return scenario_->Run(home.store()->ListFragments(file_->id(), {home.id()}, 1))->at(0);
  };
  file_ = &scenario_->CreateFile("/small");
  scenario_->Write(*file_, kTwoUnits);
  const ServerId holder = get_first_fragment(GetHome(0)).entry.fragment.second_holder_hint;
  for (const std::uint64_t index : {0, 1})
    scenario_->FlipBit(GetHome(index), get_first_fragment(GetHome(index)).address);
  ReplaceDisks({holder});
  for (const std::uint64_t index : {0, 1}) ReplaceDisks({GetHome(index).id()});
  EXPECT_EQ(scenario_->Run(scenario_->client(1).Read(*file_, {kTwoUnits}, 1min)).status().code(),
            EIO);
}

}  // namespace
}  // namespace stripeflow::simulation
