#include "redundancy/space_reporter.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

double GetFillFraction(Scenario& scenario) {
  double available_bytes = 0;
  double capacity_bytes = 0;
  for (const auto& server : scenario.servers()) {
    available_bytes += server->GetStatus().space.available_bytes;
    capacity_bytes += server->GetStatus().space.capacity_bytes;
  }
  return 1 - available_bytes / capacity_bytes;
}

TEST(GrowthTest, DoubledClusterFillsItsNewServersBeforeAnyWriteFails) {
  ClusterConfig config;
  config.store.capacity = 8 * kMiB;
  Scenario scenario(config);
  int file_count = 0;
  const auto fill = [&](double fraction) {
    while (GetFillFraction(scenario) < fraction && !testing::Test::HasFailure()) {
      scenario.Write(scenario.CreateFile(fmt::format("/file-{}", file_count++)), {0, 256 * kKiB});
      scenario.RunFor(1s);
    }
  };
  fill(0.77);
  for (const ServerInfo& server : scenario.GetView().servers)
    EXPECT_FALSE(server.is_short_of_space);
  for (std::uint32_t count = 0; count < config.server_count; ++count) scenario.AddServer();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  fill(0.93);
}

TEST(GrowthTest, AFullServerGetsNewFilesIfItsPeersAreFullToo) {
  const SpaceStatus space{.capacity_bytes = 64 * kMiB, .available_bytes = 64 * kKiB};
  for (const bool was_short : {false, true}) {
    EXPECT_FALSE(IsShortOfSpace(space, /*mean_available_bytes=*/256 * kKiB, was_short));
    EXPECT_TRUE(IsShortOfSpace(space, /*mean_available_bytes=*/2 * kMiB, was_short));
  }
}

}  // namespace
}  // namespace stripeflow::simulation
