#include "simulation/scenario.h"

// The share of the disks that a rebuild gets beside a job that saturates them. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 8;
constexpr std::uint32_t kUnitSize = 32 * kKiB;
constexpr std::uint64_t kRowSize = kServerCount * kUnitSize;

TEST(CopyPacingTest, RebuildGetsItsConfiguredShareOfBusyDisks) {
  ClusterConfig config{.server_count = kServerCount,
                       .chunk_size = kUnitSize,
                       .rebuild_delay = 5s,
                       .rebuild_percent = 50,
                       .scan_page_size = 512,
                       .flows = {.write_pool_size = 2 * kMiB, .read_pool_size = 2 * kMiB}};
  config.store.capacity = 128 * kMiB;
  config.store.segment_size = 2 * kMiB;
  Scenario scenario(config);
  const auto create_file = [&](const std::string& name) -> TrackedFile& {
    return **scenario.Run(scenario.client().Create(name, kUnitSize, 0, kLongTimeout));
  };
  for (int index = 0; index < 8; ++index)
    scenario.Write(create_file(fmt::format("/old-{}", index)), {0, 48 * kRowSize});
  for (const auto& server : scenario.servers())
    server->drive().options().bytes_per_second = 2 * kMiB;
  scenario.servers()[0]->CutPower();
  scenario.RunFor(2 * config.lease_duration);
  const auto write = scenario.Start(
      scenario.client().Write(create_file("/new"), {{0, 896 * kRowSize}}, kLongTimeout));
  const ServerNode& survivor = *scenario.servers()[1];
  const std::uint64_t initial_bytes = survivor.GetStatus().disk.read_bytes;
  ASSERT_TRUE(scenario.RunUntil(
      [&] { return survivor.GetStatus().disk.read_bytes > initial_bytes + 256 * kKiB; }, 1min,
      "expected the start of the rebuild"));
  scenario.RunFor(4s);  // The window grows.
  const DiskStatus before = survivor.GetStatus().disk;
  scenario.RunFor(3s);
  ASSERT_FALSE(write->has_value());
  const DiskStatus after = survivor.GetStatus().disk;
  const auto read_bytes = static_cast<double>(after.read_bytes - before.read_bytes);
  const double read_share = read_bytes / (read_bytes + after.written_bytes - before.written_bytes);
  EXPECT_GT(read_share, 0.35);
  EXPECT_LT(read_share, 0.6);
}

}  // namespace
}  // namespace stripeflow::simulation
