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

// Each server applies the deletion after its own heartbeat, and these are out of phase.
TEST(GrowthTest, FileThatReplacesADeletedOneGetsAllServers) {
  ClusterConfig config = {.server_count = 8};
  config.store.capacity = 2 * kMiB;
  Scenario scenario(config);
  for (const auto& server : scenario.servers()) {
    server->Kill();
    server->Start();
    scenario.RunFor(kHeartbeatInterval / config.server_count);
  }
  ASSERT_TRUE(scenario.RunUntilHealthy());
  for (Duration delay = 0s; delay < 2 * kHeartbeatInterval; delay += kHeartbeatInterval / 4) {
    TrackedFile& file = scenario.CreateFile();
    ASSERT_EQ(file.handle.layout.stripe_count, config.server_count) << delay / 1ms;
    scenario.RunFor(2 * kHeartbeatInterval);
    for (std::uint64_t offset = 0; GetFillFraction(scenario) < 0.8; offset += 256 * kKiB) {
      scenario.Write(file, {offset, 256 * kKiB});
    }
    scenario.RunFor(2 * kHeartbeatInterval);
    SF_EXPECT_OK(scenario.Run(scenario.client().Move("/file", kNoName, kLongTimeout)));
    scenario.RunFor(delay);
  }
}

TEST(GrowthTest, AFullServerGetsNewFilesIfItsPeersAreFullToo) {
  const SpaceStatus space{.capacity_bytes = 64 * kMiB, .available_bytes = 64 * kKiB};
  for (const bool was_short : {false, true}) {
    EXPECT_FALSE(IsShortOfSpace(space, /*mean_available_bytes=*/256 * kKiB, was_short));
    EXPECT_EQ(IsShortOfSpace(space, /*mean_available_bytes=*/2 * kMiB, was_short), was_short);
    EXPECT_TRUE(IsShortOfSpace(space, /*mean_available_bytes=*/7 * kMiB, was_short));
  }
}

}  // namespace
}  // namespace stripeflow::simulation
