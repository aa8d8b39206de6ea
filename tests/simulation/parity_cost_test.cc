#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

TEST(ParityCostTest, CallsOf4MiBOn64ServersStoreAtMost5PercentMoreThanTheirData) {
  constexpr std::uint32_t kUnitSize = 64 * kKiB;
  constexpr std::uint64_t kCallSize = 4 * kMiB;
  constexpr std::uint64_t kFileSize = 4 * kCallSize;
  ClusterConfig config{.server_count = 64, .chunk_size = kUnitSize};
  config.store.segment_size = 1 * kMiB;
  config.flows = {.write_pool_size = 2 * kMiB, .read_pool_size = 2 * kMiB};
  Scenario scenario(config);
  TrackedFile& file = **scenario.Run(scenario.client().Create("/file", kUnitSize, 0, kLongTimeout));
  for (std::uint64_t offset = 0; offset < kFileSize; offset += kCallSize) {
    scenario.Write(file, {offset, kCallSize});
  }
  std::uint64_t used_size = 0;
  for (const auto& server : scenario.servers()) used_size += server->GetStatus().space.used_bytes;
  EXPECT_GE(used_size, kFileSize + kFileSize / kMaxGroupMemberCount);
  EXPECT_LE(used_size, kFileSize * 105 / 100);
}

}  // namespace
}  // namespace stripeflow::simulation
