#include "redundancy/reconciler/merge_queue.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"

// The narrow groups of small sequential writes, among which a few bytes are overwritten.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kCallSize = 2 * kStripeSize;
constexpr std::uint64_t kRecordSize = 32 * kCallSize;
constexpr std::uint64_t kFileSize = 16 * kRecordSize;
constexpr Duration kMergeDelay = MergeQueue::kIdlePeriodCount * RedundancyOptions().quiet_period;

class GroupMergeTest : public testing::Test {
 protected:
  // Like a Fortran program, which stores the length in front of each record afterwards.
  void WriteRecords(std::uint64_t capacity = 16 * kMiB) {
    ClusterConfig config = {.server_count = 9};
    config.store.capacity = capacity;
    scenario_.emplace(config);
    file_ = &scenario_->CreateFile();
    for (std::uint64_t offset = 0; offset < kFileSize; offset += kCallSize) {
      scenario_->Write(*file_, {offset, kCallSize});
      const std::uint64_t end = offset + kCallSize;
      if (end % kRecordSize == 0) scenario_->Write(*file_, {end - kRecordSize, 4});
    }
  }
  double GetParityRatio() { return 1.0 * MeasureSpaceUsage(*scenario_).parity_bytes / kFileSize; }
  std::uint64_t CountReadBytes() {
    std::uint64_t size = 0;
    for (const auto& server : scenario_->servers()) size += server->GetStatus().disk.read_bytes;
    return size;
  }
  std::uint64_t CountPasses() {
    std::uint64_t count = 0;
    for (const auto& server : scenario_->servers())
      count += server->GetMetrics().redundancy.pass_count;
    return count;
  }
  // No server is idle meanwhile.
  void ReadWithoutPause(Duration duration) {
    for (int index = 0; index < duration / 250ms; ++index) {
      scenario_->Read(*file_, {kRecordSize, 16 * kStripeSize});
      scenario_->RunFor(250ms);
    }
  }
  void ReadFor(Duration duration) {
    for (int second = 0; second < duration / 1s; second += 10) {
      scenario_->Read(*file_, {0, kRecordSize});
      scenario_->RunFor(10s);
    }
  }
  void ExpectMergedAndProtected(double max_parity_ratio = 0.2) {
    EXPECT_LT(GetParityRatio(), max_parity_ratio);
    SF_EXPECT_OK(AuditProtection(*scenario_));
    scenario_->RepairDisk(scenario_->GetHome(*file_, kStripeSize), {});
    EXPECT_EQ(scenario_->Read(*file_, {0, kFileSize}, 1).size(), kFileSize);
  }

  std::optional<Scenario> scenario_;
  TrackedFile* file_ = nullptr;
};

TEST_F(GroupMergeTest, WaitsUntilTheClientsAreIdle) {
  WriteRecords();
  ReadFor(3 * kMergeDelay);
  EXPECT_GE(GetParityRatio(), 0.5);
  scenario_->RunFor(2 * kMergeDelay);
  ExpectMergedAndProtected();
}

TEST_F(GroupMergeTest, OverwrittenLengthsNeedNoPassBeforeTheMerge) {
  WriteRecords();
  ReadFor(kMergeDelay);
  ReadWithoutPause(kMergeDelay);
  EXPECT_EQ(CountPasses(), 0);
}

TEST_F(GroupMergeTest, ALargerOverwriteAmongTheLengthsGetsAPassAtOnce) {
  WriteRecords();
  scenario_->Write(*file_, {2 * kCallSize + 1, kStripeSize - 1});
  ReadFor(kMergeDelay / 2);
  EXPECT_GT(CountPasses(), 0);
}

TEST_F(GroupMergeTest, ReadsTheOldParityInsteadOfTheMembers) {
  WriteRecords();
  const std::uint64_t initial_bytes = CountReadBytes();
  scenario_->RunFor(2 * kMergeDelay);
  EXPECT_LT(CountReadBytes() - initial_bytes, 0.7 * kFileSize);
  ExpectMergedAndProtected();
}

TEST_F(GroupMergeTest, ReadsTheMembersOfDamagedParity) {
  WriteRecords();
  for (const FileRecords& records : ListAllRecords(*scenario_)) {
    ServerNode& holder = *scenario_->servers()[records.server];
    for (const StoredGroup& stored : records.groups) {
      if (stored.group.members.size() > 1) scenario_->FlipBit(holder, stored.address);
    }
  }
  scenario_->RunFor(2 * kMergeDelay);
  // It repairs the groups that were not merged, and would not notice wrong parity in the others.
  SF_EXPECT_OK(scenario_->Run(scenario_->Scrub(TimePoint::max())));
  ExpectMergedAndProtected();
}

TEST_F(GroupMergeTest, DoesNotWaitOnDisksThatAreFillingUp) {
  WriteRecords(/*capacity=*/12 * ClusterConfig().store.segment_size);
  ReadFor(kMergeDelay);
  // The first merges bring some disks below the threshold again.
  ExpectMergedAndProtected(/*max_parity_ratio=*/0.35);
}

}  // namespace
}  // namespace stripeflow::simulation
