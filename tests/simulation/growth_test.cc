#include "redundancy/space/peer_space.h"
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

// Without weights, the added servers would get a fifth of the stripes until the others are short.
TEST(GrowthTest, NarrowFilesFavorAddedServersAndStillUseTheOthers) {
  ClusterConfig config = {.server_count = 8};
  config.store.capacity = 2 * kMiB;
  Scenario scenario(config);
  while (GetFillFraction(scenario) < 0.85 && !testing::Test::HasFailure()) {
    const std::string name = fmt::format("/old-{}", scenario.history.files().size());
    scenario.Write(scenario.CreateFile(name), {0, 256 * kKiB});
  }
  for (int count = 0; count < 2; ++count) scenario.AddServer();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RunFor(15s);
  int added_count = 0;
  for (int index = 0; index < 100; ++index) {
    const TrackedFile& file = scenario.CreateFile(fmt::format("/{}", index), /*stripe_count=*/1);
    if (file.handle.layout.servers[0] >= config.server_count) ++added_count;
  }
  EXPECT_GT(added_count, 40);
  EXPECT_LT(added_count, 80);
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

class ShortageTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kOldCount = 8;
  static constexpr std::uint32_t kAddedCount = 3;

  // The old servers are short of space, and hold "/file" and 40 empty files.
  ShortageTest() {
    for (int index = 0; index < 40; ++index) scenario_.CreateFile(fmt::format("/old-{}", index));
    TrackedFile& file = scenario_.CreateFile();
    for (; GetFillFraction(scenario_) < 0.9 && !HasFailure(); size_ += 256 * kKiB)
      scenario_.Write(file, {size_, 256 * kKiB});
    for (std::uint32_t count = 0; count < kAddedCount; ++count) scenario_.AddServer();
    scenario_.RunUntilHealthy();
    scenario_.RunFor(10s);
  }

  void RemoveFile(const std::string& name) {
    SF_EXPECT_OK(scenario_.Run(scenario_.client(1).Move(name, kNoName, kLongTimeout)));
  }
  // Returns whether that took a second or more.
  bool CreateNarrowFile(const std::string& name) {
    const auto create_file = [&] {
      EXPECT_EQ(scenario_.CreateFile(name).handle.layout.stripe_count, kAddedCount);
    };
    return scenario_.MeasureTime(create_file) >= 1s;
  }

  static ClusterConfig MakeConfig() {
    ClusterConfig config = {.server_count = kOldCount};
    config.store.capacity = 2 * kMiB;
    return config;
  }

  Scenario scenario_{MakeConfig()};
  std::uint64_t size_ = 0;
};

TEST_F(ShortageTest, EndsWithTheDeletionThatPrecedesACreate) {
  RemoveFile("/file");
  TrackedFile& file = scenario_.CreateFile();
  ASSERT_EQ(file.handle.layout.stripe_count, kOldCount + kAddedCount);
  scenario_.Write(file, {0, size_});
}

TEST_F(ShortageTest, DeletionsThatDoNotEndItDelayFewCreates) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_FALSE(CreateNarrowFile("/new"));
    RemoveFile("/new");
  }
  std::size_t delayed_count = 0;
  for (int index = 0; index < 40; ++index) {
    RemoveFile(fmt::format("/old-{}", index));
    delayed_count += CreateNarrowFile(fmt::format("/new-{}", index)) ? 1 : 0;
  }
  EXPECT_LE(delayed_count, scenario_.config.meta_count);
}

// The parameter is the time between the deletion of a checkpoint and the creation of the next.
class UnequalDisksTest : public testing::TestWithParam<Duration> {};
INSTANTIATE_TEST_SUITE_P(, UnequalDisksTest, testing::Values(0s, 5s));

TEST_P(UnequalDisksTest, CheckpointFitsIntoTheSpaceOfADeletedOne) {
  constexpr std::uint64_t kCallSize = 256 * kKiB;
  ClusterConfig config = {.server_count = 8};
  config.store.capacity = 20 * config.store.segment_size;
  Scenario scenario(config);
  scenario.history.allowances().is_disk_full = true;
  for (ServerId id = 0; id < 3; ++id) {
    ServerNode& server = *scenario.servers()[id];
    server.store_options().capacity = 16 * config.store.segment_size;
    scenario.RepairDisk(server, {});
  }
  const auto fill_file = [&] {
    TrackedFile& file = scenario.CreateFile();
    for (std::uint64_t size = 0;; size += kCallSize) {
      const Status status = scenario.Run(scenario.client().Write(file, {{size, kCallSize}}, 10s));
      if (status.ok()) continue;
      EXPECT_EQ(status.code(), ENOSPC) << status.message();
      return size;
    }
  };
  const std::uint64_t min_size = fill_file() * 9 / 10;
  scenario.RunFor(10s);
  SF_EXPECT_OK(scenario.Run(scenario.client().Move("/file", kNoName, kLongTimeout)));
  scenario.RunFor(GetParam());
  EXPECT_GE(fill_file(), min_size);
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
