#include <gmock/gmock.h>

#include "simulation/cluster/store_contents.h"
#include "simulation/failover_fixture.h"

// A server dies while a group with its fragment or parity has a checksum error that no scrub has
// found. The oracle rejects zeros and older writes.
namespace stripeflow::simulation {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class LatentCorruptionTest : public FailoverTest {
 protected:
  static constexpr ServerId kHolder = 0;

  // Corrupts the first member of the widest group of kHolder, which it returns.
  ParityGroup StartWithCorruptMember() {
    Start(/*rebuild_delay=*/0s);
    scenario_->history.allowances().has_lost_data = true;
    const std::vector<FileRecords> records = ListAllRecords(*scenario_);
    const auto get_records = [&](ServerId id) -> const FileRecords& {
      return *std::ranges::find(records, id, &FileRecords::server);
    };
    const auto count_members = [](const StoredGroup& stored) {
      return stored.group.members.size();
    };
    ParityGroup group = std::ranges::max(get_records(kHolder).groups, {}, count_members).group;
    const Fragment& corrupt = group.members.at(0).fragment;
    for (const StoredFragment& stored : get_records(corrupt.home).fragments) {
      if (stored.entry.fragment.GetKey() == corrupt.GetKey())
        scenario_->FlipBit(GetServer(corrupt.home), stored.address);
    }
    return group;
  }
  void RebuildServer(ServerId id) {
    dead_server_ = id;
    GetServer(dead_server_).CutPower();
    WaitForRebuild(dead_server_);
  }
  void RebuildBesideCorruptMember() {
    RebuildServer(StartWithCorruptMember().members.at(1).fragment.home);
  }
  void RebuildHolderOfCorruptMember() {
    StartWithCorruptMember();
    RebuildServer(kHolder);
  }

  void OverwriteAllUnitsExcept(const std::set<std::uint64_t>& offsets) {
    for (std::uint64_t offset = 0; offset < kFileSize; offset += kStripeSize) {
      if (!offsets.contains(offset)) scenario_->Write(*file_, {offset, kStripeSize});
    }
  }
  void ExpectReturningDiskToRestoreAllData() {
    scenario_->RunFor(4 * config_.version_lifetime);
    GetServer(dead_server_).Start();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    EXPECT_THAT(ListDamagedOffsets(), IsEmpty());
    scenario_->RepairDisk(GetServer(dead_server_), {});
    EXPECT_THAT(ListDamagedOffsets(), IsEmpty());
  }

  // The offsets of the stripe units whose reads fail.
  std::set<std::uint64_t> ListDamagedOffsets() {
    std::set<std::uint64_t> offsets;
    for (std::uint64_t offset = 0; offset < kFileSize && !HasFailure(); offset += kStripeSize) {
      const auto bytes =
          scenario_->Run(scenario_->client().Read(*file_, {{offset, kStripeSize}}, kLongTimeout));
      if (bytes.ok()) continue;
      EXPECT_EQ(bytes.status().code(), EIO) << bytes.status().message();
      offsets.insert(offset);
    }
    return offsets;
  }

  ServerId dead_server_ = kNoServer;
};

TEST_F(LatentCorruptionTest, RebuildEndsAndTheReturningDiskStillRestoresBothMembers) {
  ASSERT_NO_FATAL_FAILURE(RebuildBesideCorruptMember());
  const std::set<std::uint64_t> damaged_offsets = ListDamagedOffsets();
  EXPECT_THAT(damaged_offsets, SizeIs(2));
  OverwriteAllUnitsExcept(damaged_offsets);
  ExpectReturningDiskToRestoreAllData();
}

TEST_F(LatentCorruptionTest, RebuildOfTheHolderEndsAndItsDiskStillRestoresTheMember) {
  ASSERT_NO_FATAL_FAILURE(RebuildHolderOfCorruptMember());
  const std::set<std::uint64_t> damaged_offsets = ListDamagedOffsets();
  EXPECT_THAT(damaged_offsets, SizeIs(1));
  OverwriteAllUnitsExcept(damaged_offsets);
  ExpectReturningDiskToRestoreAllData();
}

TEST_F(LatentCorruptionTest, DiskOfTheHolderRestoresTheMemberAfterRestartsOfTheSurvivors) {
  ASSERT_NO_FATAL_FAILURE(RebuildHolderOfCorruptMember());
  const std::set<std::uint64_t> damaged_offsets = ListDamagedOffsets();
  for (ServerId id = 1; id < config_.server_count; ++id) {
    GetServer(id).Kill();
    GetServer(id).Start();
    scenario_->RunFor(1min);
  }
  OverwriteAllUnitsExcept(damaged_offsets);
  ExpectReturningDiskToRestoreAllData();
}

TEST_F(LatentCorruptionTest, DiskOfTheHolderRestoresTheMemberAfterATruncateOfTheOthers) {
  Start(/*rebuild_delay=*/0s);
  scenario_->history.allowances().has_lost_data = true;
  const FragmentKey first_key{scenario_->GetHome(*file_, 0).id()};
  ServerId holder = kNoServer;
  for (const FileRecords& records : ListAllRecords(*scenario_)) {
    if (records.server == first_key.home)
      scenario_->FlipBit(GetServer(records.server), records.fragments.front().address);
    for (const StoredGroup& stored : records.groups) {
      for (const GroupMember& member : stored.group.members) {
        if (member.fragment.home != first_key.home || member.fragment.GetKey().offset != 0)
          continue;
        ASSERT_GT(stored.group.members.size(), 1);
        holder = records.server;
      }
    }
  }
  ASSERT_NO_FATAL_FAILURE(RebuildServer(holder));
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(*file_, kStripeSize, kLongTimeout)));
  EXPECT_THAT(ListDamagedOffsets(), SizeIs(1));
  ExpectReturningDiskToRestoreAllData();
}

TEST_F(LatentCorruptionTest, OverwrittenDataIsFreedOnceTheCorruptMemberIsOverwrittenToo) {
  ASSERT_NO_FATAL_FAILURE(RebuildHolderOfCorruptMember());
  const std::set<std::uint64_t> damaged_offsets = ListDamagedOffsets();
  ASSERT_THAT(damaged_offsets, SizeIs(1));
  const std::uint64_t initial_bytes = GetUsedBytes();
  OverwriteAllUnitsExcept(damaged_offsets);
  scenario_->RunFor(4 * config_.version_lifetime);
  scenario_->Write(*file_, {*damaged_offsets.begin(), kStripeSize});
  scenario_->RunFor(4 * config_.version_lifetime);
  // Each write has a mirror, until a pass merges them.
  EXPECT_LT(GetUsedBytes(), initial_bytes + kFileSize);
}

TEST_F(LatentCorruptionTest, RebuildEndsBesideADiskWhoseRecordsAreAllCorrupt) {
  Start(/*rebuild_delay=*/0s);
  scenario_->history.allowances().has_lost_data = true;
  scenario_->FlipBitOfEachRecord(GetServer(2));
  ASSERT_NO_FATAL_FAILURE(RebuildServer(1));
  const std::set<std::uint64_t> damaged_offsets = ListDamagedOffsets();
  GetServer(3).CutPower();
  WaitForFailover(3);
  EXPECT_EQ(ListDamagedOffsets(), damaged_offsets);
}

TEST_F(LatentCorruptionTest, RebuildEndsAfterACrashOfASurvivor) {
  const ParityGroup group = StartWithCorruptMember();
  const ServerId dead_server = group.members.at(1).fragment.home;
  GetServer(dead_server).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForFailover(dead_server));
  scenario_->Write(*file_, {kFileSize, kFileSize});
  GetServer(kHolder).Kill();
  GetServer(kHolder).Start();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(dead_server));
  EXPECT_THAT(ListDamagedOffsets(), SizeIs(2));
}

TEST_F(LatentCorruptionTest, TwoRebuiltDisksStillRestoreTheMembersAfterAnOverwriteOfTheOthers) {
  ASSERT_NO_FATAL_FAILURE(RebuildBesideCorruptMember());
  OverwriteAllUnitsExcept(ListDamagedOffsets());
  scenario_->RunFor(4 * config_.version_lifetime);
  const ServerId first_server = dead_server_;
  ASSERT_NO_FATAL_FAILURE(RebuildServer(kHolder));
  scenario_->RunFor(4 * config_.version_lifetime);
  GetServer(first_server).Start();
  GetServer(kHolder).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_THAT(ListDamagedOffsets(), IsEmpty());
}

TEST_F(LatentCorruptionTest, DiskOfTheHolderRestoresTheMemberIfItReturnsBeforeAnotherRebuiltOne) {
  ASSERT_NO_FATAL_FAILURE(RebuildBesideCorruptMember());
  OverwriteAllUnitsExcept(ListDamagedOffsets());
  const ServerId first_server = dead_server_;
  ASSERT_NO_FATAL_FAILURE(RebuildServer(kHolder));
  GetServer(kHolder).Start();
  scenario_->RunFor(8 * config_.version_lifetime);
  dead_server_ = first_server;
  ExpectReturningDiskToRestoreAllData();
}

TEST_F(LatentCorruptionTest, LossOfTheHolderAfterTheRebuildChangesNoByte) {
  ASSERT_NO_FATAL_FAILURE(RebuildBesideCorruptMember());
  const std::set<std::uint64_t> damaged_offsets = ListDamagedOffsets();
  GetServer(kHolder).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(kHolder));
  EXPECT_EQ(ListDamagedOffsets(), damaged_offsets);
}

TEST_F(LatentCorruptionTest, DataIsRebuiltWhenReadErrorsEndAfterTheRebuild) {
  config_.server_count = 4;
  config_.rebuild_delay = 0s;
  scenario_.emplace(config_);
  file_ = &scenario_->CreateFile();
  scenario_->Write(*file_, {0, kStripeSize});
  const std::vector<FileRecords> records = ListAllRecords(*scenario_);
  const auto has_group = [](const FileRecords& entry) { return !entry.groups.empty(); };
  ServerNode& holder = GetServer(std::ranges::find_if(records, has_group)->server);
  ServerNode& home = scenario_->GetHome(*file_, 0);
  holder.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
  home.CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(home.id()));
  holder.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
  scenario_->RunFor(30s);
  holder.CutPower();
  ExpectFileIntact();
}

}  // namespace
}  // namespace stripeflow::simulation
