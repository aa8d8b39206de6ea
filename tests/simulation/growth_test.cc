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

}  // namespace
}  // namespace stripeflow::simulation
