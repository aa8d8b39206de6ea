#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"
#include "store/commit_record.h"

namespace stripeflow::simulation {
namespace {

// The parameter is the size of each interleaved value.
class StridedOverwriteTest : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, StridedOverwriteTest, testing::Values(2, 8));

TEST_P(StridedOverwriteTest, FreesTheOverwrittenFragment) {
  constexpr std::uint32_t kChunkSize = 64 * kKiB;
  ClusterConfig config{.server_count = 2, .chunk_size = kChunkSize, .flows = {}};
  config.store.segment_size = config.store.read_cache_size = kMiB;
  config.flows.write_pool_size = config.flows.read_pool_size = 8 * kChunkSize;
  Scenario scenario(config);
  TrackedFile& file =
      **scenario.Run(scenario.client().Create("/file", kChunkSize, 1, kLongTimeout));
  scenario.Write(file, {0, kChunkSize});
  // Only a pass frees a fragment that is older than its home's start.
  scenario.RepairDisk(scenario.GetHome(file, 0), {});
  for (const std::uint64_t start : {std::uint64_t{0}, GetParam()}) {
    std::vector<Extent> extents;
    for (std::uint64_t offset = start; offset < kChunkSize; offset += 2 * GetParam()) {
      extents.push_back({offset, GetParam()});
    }
    SF_EXPECT_OK(scenario.Run(scenario.client().Write(file, extents, kLongTimeout)));
  }
  scenario.RunFor(2min);
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, kChunkSize);
  scenario.RepairDisk(scenario.GetHome(file, 0), {});
  EXPECT_EQ(scenario.Read(file, {0, kStripeSize}).size(), kStripeSize);
}

// The writer's group shares the domain of its member, as after a change of the domains. It must
// stay until the version floor has passed, because the member's other group is provisional.
TEST(RepairReclamationTest, AGroupThatARepairMustKeepIsFreedLater) {
  Scenario scenario({.server_count = 6, .domain_count = 3});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, kStripeSize});
  const ServerId home = scenario.GetHome(file, 0).id();
  const std::vector<FileRecords> all_records = ListAllRecords(scenario);
  const FileRecords& held = *std::ranges::find_if(
      all_records, [](const FileRecords& records) { return !records.groups.empty(); });
  const SharedBytes parity = *scenario.Run(scenario.servers()[held.server]->store()->ReadData(
      held.groups[0].address, IoPriority::kBackground));
  const auto store_group = [&](ServerId holder, bool is_provisional) {
    PutGroup record{file.id(), held.groups[0].group};
    record.group.members[0].is_provisional = is_provisional;
    SF_EXPECT_OK(scenario.Run(CommitRecord(scenario.control_loop(),
                                           *scenario.servers()[holder]->store(), record, parity)));
  };
  store_group(held.server, /*is_provisional=*/true);
  store_group((home + 3) % 6, /*is_provisional=*/false);
  scenario.RepairDisk(*scenario.servers()[(held.server + 3) % 6], {});
  ASSERT_EQ(MeasureSpaceUsage(scenario).parity_bytes, 2 * kStripeSize);
  scenario.RunFor(4 * scenario.config.version_lifetime);
  EXPECT_EQ(MeasureSpaceUsage(scenario).parity_bytes, kStripeSize);
  SF_EXPECT_OK(AuditProtection(scenario));
}

}  // namespace
}  // namespace stripeflow::simulation
