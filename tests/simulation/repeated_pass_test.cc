#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"
#include "store/log/commit_record.h"

namespace stripeflow::simulation {
namespace {

// The parameters are the chunk size and the size of each interleaved value.
class StridedOverwriteTest
    : public testing::TestWithParam<std::pair<std::uint32_t, std::uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(, StridedOverwriteTest,
                         testing::Values(std::pair(64 * kKiB, 2), std::pair(64 * kKiB, 8),
                                         std::pair(kMiB, 8)));

TEST_P(StridedOverwriteTest, FreesTheOverwrittenFragment) {
  const auto [chunk_size, value_size] = GetParam();
  ClusterConfig config{.server_count = 2, .chunk_size = chunk_size, .flows = {}};
  config.store.segment_size = config.store.read_cache_size = 16 * chunk_size;
  config.store.capacity = 16 * config.store.segment_size;
  config.flows.write_pool_size = config.flows.read_pool_size = 8 * chunk_size;
  Scenario scenario(config);
  TrackedFile& file =
      **scenario.Run(scenario.client().Create("/file", chunk_size, 1, kLongTimeout));
  scenario.Write(file, {0, chunk_size});
  // Only a pass frees a fragment that is older than its home's start.
  scenario.RepairDisk(scenario.GetHome(file, 0), {});
  for (const std::uint64_t start : {std::uint64_t{0}, value_size}) {
    std::vector<Extent> extents;
    for (std::uint64_t offset = start; offset < chunk_size; offset += 2 * value_size) {
      extents.push_back({offset, value_size});
    }
    SF_EXPECT_OK(scenario.Run(scenario.client().Write(file, extents, kLongTimeout)));
  }
  scenario.RunFor(2min);
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, chunk_size);
  scenario.RepairDisk(scenario.GetHome(file, 0), {});
  EXPECT_EQ(scenario.Read(file, {0, kStripeSize}).size(), kStripeSize);
}

// The writer's group shares the domain of its member, as after a change of the domains. It must
// stay until the version floor has passed, because the member's other group is provisional.
class RepairReclamationTest : public testing::Test {
 protected:
  RepairReclamationTest() {
    scenario_.Write(file_, {0, kStripeSize});
    const ServerId home = scenario_.GetHome(file_, 0).id();
    const std::vector<FileRecords> all_records = ListAllRecords(scenario_);
    const FileRecords& held = *std::ranges::find_if(
        all_records, [](const FileRecords& records) { return !records.groups.empty(); });
    const SharedBytes parity = *scenario_.Run(scenario_.servers()[held.server]->store()->ReadData(
        held.groups[0].address, IoPriority::kBackground));
    const auto store_group = [&](ServerId holder, bool is_provisional) {
      PutGroup record{file_.id(), held.groups[0].group};
      record.group.members[0].is_provisional = is_provisional;
      SF_EXPECT_OK(scenario_.Run(CommitRecord(
          scenario_.control_loop(), *scenario_.servers()[holder]->store(), record, parity)));
    };
    store_group(held.server, /*is_provisional=*/true);
    store_group((home + 3) % 6, /*is_provisional=*/false);
    unused_server_ = scenario_.servers()[(held.server + 3) % 6].get();
  }

  void ExpectOneGroupToBeFreedLater() {
    ASSERT_EQ(CountParityBytes(), 2 * kStripeSize);
    scenario_.RunFor(4 * scenario_.config.version_lifetime);
    EXPECT_EQ(CountParityBytes(), kStripeSize);
  }
  std::uint64_t CountParityBytes() {
    std::uint64_t size = 0;
    for (const auto& server : scenario_.servers()) {
      if (server->store() == nullptr) continue;
      const auto groups = scenario_.Run(server->store()->ListGroups(file_.id(), 0, 16));
      for (const StoredGroup& stored : *groups) size += stored.group.GetSize();
    }
    return size;
  }

  Scenario scenario_{{.server_count = 6, .domain_count = 3, .rebuild_delay = 0s}};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode* unused_server_ = nullptr;
};

TEST_F(RepairReclamationTest, AGroupThatARepairMustKeepIsFreedLater) {
  scenario_.RepairDisk(*unused_server_, {});
  ExpectOneGroupToBeFreedLater();
  SF_EXPECT_OK(AuditProtection(scenario_));
}

TEST_F(RepairReclamationTest, AGroupThatTheRebuildOfAShardMustKeepIsFreedLater) {
  unused_server_->CutPower();
  const auto is_rebuilt = [&] {
    return scenario_.GetView().FindServer(unused_server_->id())->shard.is_rebuilt;
  };
  ASSERT_TRUE(scenario_.RunUntil(is_rebuilt, 1min, "expected a rebuild"));
  ExpectOneGroupToBeFreedLater();
}

}  // namespace
}  // namespace stripeflow::simulation
