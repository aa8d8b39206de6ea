#include <gmock/gmock.h>

#include "simulation/cluster/store_contents.h"
#include "simulation/failover_fixture.h"

// A server dies while a group with one of its fragments has a checksum error that no scrub has
// found. The oracle rejects zeros and older writes.
namespace stripeflow::simulation {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class LatentCorruptionTest : public FailoverTest {
 protected:
  static constexpr ServerId kHolder = 0;

  // Corrupts the first member of a group of kHolder, and rebuilds the home of the second.
  void RebuildBesideCorruptMember() {
    Start(/*rebuild_delay=*/0s);
    scenario_->history.allowances().has_lost_data = true;
    const std::vector<FileRecords> records = ListAllRecords(*scenario_);
    const auto get_records = [&](ServerId id) -> const FileRecords& {
      return *std::ranges::find(records, id, &FileRecords::server);
    };
    const auto count_members = [](const StoredGroup& stored) {
      return stored.group.members.size();
    };
    const ParityGroup group =
        std::ranges::max(get_records(kHolder).groups, {}, count_members).group;
    const Fragment& corrupt = group.members.at(0).fragment;
    for (const StoredFragment& stored : get_records(corrupt.home).fragments) {
      if (stored.entry.fragment.GetKey() == corrupt.GetKey())
        scenario_->FlipBit(GetServer(corrupt.home), stored.address);
    }
    dead_server_ = group.members.at(1).fragment.home;
    GetServer(dead_server_).CutPower();
    WaitForRebuild(dead_server_);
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
  for (std::uint64_t offset = 0; offset < kFileSize; offset += kStripeSize) {
    if (!damaged_offsets.contains(offset)) scenario_->Write(*file_, {offset, kStripeSize});
  }
  scenario_->RunFor(4 * config_.version_lifetime);
  GetServer(dead_server_).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_THAT(ListDamagedOffsets(), IsEmpty());
  scenario_->RepairDisk(GetServer(dead_server_), {});
  EXPECT_THAT(ListDamagedOffsets(), IsEmpty());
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
