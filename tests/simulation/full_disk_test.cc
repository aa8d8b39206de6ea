#include <algorithm>

#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/scenario.h"
#include "support/known_failure.h"

namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kCallSize = 48 * kKiB;

// Small disks. The version floor does not advance during a test.
class FullDiskScenario : public Scenario {
 public:
  explicit FullDiskScenario(Redundancy redundancy = Redundancy::kParity, std::uint64_t seed = 1)
      : Scenario(MakeConfig(redundancy), seed) {
    history.allowances().is_disk_full = true;
  }

  // Appends until ENOSPC, and returns the acknowledged size.
  std::uint64_t FillWithLiveData(TrackedFile& file) {
    for (std::uint64_t size = 0;; size += kCallSize) {
      const Status status = Run(client().Write(file, {{size, kCallSize}}, kLongTimeout));
      if (status.ok()) continue;
      EXPECT_EQ(status.code(), ENOSPC) << status.message();
      return size;
    }
  }

  void PreventPasses() {
    for (const auto& first : servers()) {
      for (const auto& second : servers()) {
        if (first != second) fabric().Partition(first->host(), second->host());
      }
    }
  }

  // Leaves the servers partitioned from each other.
  void FillWithOverwrites(TrackedFile& file, std::uint64_t file_size) {
    PreventPasses();
    simulator::Random& random = simulator.random();
    for (int failure_count = 0; failure_count < 40;) {
      const std::uint64_t size = random.GenerateBetween(1, 4 * kStripeSize);
      const Extent extent = {random.GenerateBelow(file_size - size), size};
      failure_count = Run(client().Write(file, {extent}, 1s)).ok() ? 0 : failure_count + 1;
    }
    for (const auto& server : servers()) {
      const SpaceStatus space = server->GetStatus().space;
      EXPECT_LT(space.available_bytes, space.capacity_bytes / 8);
    }
  }

 private:
  static ClusterConfig MakeConfig(Redundancy redundancy) {
    ClusterConfig config = {.redundancy = redundancy, .version_lifetime = 600min};
    config.store.capacity = 16 * config.store.segment_size;
    return config;
  }
};

class FullDiskTest : public RedundancyTest {};
SF_INSTANTIATE_REDUNDANCY_TEST(FullDiskTest);

TEST_P(FullDiskTest, LiveDataGivesEnospcLongBeforeTheDeadline) {
  FullDiskScenario scenario(GetParam());
  TrackedFile& file = scenario.CreateFile();
  const Extent extent = {scenario.FillWithLiveData(file), kCallSize};
  for (int attempt = 0; attempt < 3; ++attempt) {
    const auto write = scenario.Start(scenario.client().Write(file, {extent}, kLongTimeout));
    scenario.RunFor(1s);
    EXPECT_EQ(write->value_or(Status()).code(), ENOSPC);
  }
  // A write that fails on its parity has all its bytes in place, and may have extended the file.
  EXPECT_GE(scenario.Read(file, {0, extent.end()}, 1).size(), extent.offset);
}

TEST_P(FullDiskTest, WriteSucceedsImmediatelyAfterADeletion) {
  FullDiskScenario scenario(GetParam());
  const std::uint64_t size = scenario.FillWithLiveData(scenario.CreateFile());
  for (int round = 0; round < 5; ++round) {
    SF_EXPECT_OK(scenario.Run(scenario.client().Move("/file", kNoName, kLongTimeout)));
    scenario.Write(scenario.CreateFile(), {0, size * 8 / 10});
  }
}

// A mount deletes a file only after its unlink has returned.
TEST_P(FullDiskTest, WriteSucceedsImmediatelyBeforeADeletion) {
  FullDiskScenario scenario(GetParam());
  const std::uint64_t size = scenario.FillWithLiveData(scenario.CreateFile());
  TrackedFile& file = scenario.CreateFile("/new");
  const auto write =
      scenario.Start(scenario.client().Write(file, {{0, size * 8 / 10}}, kLongTimeout));
  scenario.RunFor(200ms);
  SF_EXPECT_OK(scenario.Run(scenario.client().Move("/file", kNoName, kLongTimeout)));
  SF_EXPECT_OK(scenario.Wait(write));
}

// A known issue. See journal/bugs/write-after-unlink-gets-enospc.md.
TEST_P(FullDiskTest, WriteSucceedsBeforeADeletionThatTakesASecond) {
  FullDiskScenario scenario(GetParam());
  const std::uint64_t size = scenario.FillWithLiveData(scenario.CreateFile());
  TrackedFile& file = scenario.CreateFile("/new");
  const auto write =
      scenario.Start(scenario.client().Write(file, {{0, size * 8 / 10}}, kLongTimeout));
  scenario.RunFor(1s);
  SF_EXPECT_OK(scenario.Run(scenario.client().Move("/file", kNoName, kLongTimeout)));
  test::ExpectKnownFailure(scenario.Wait(write).code(), /*failure=*/ENOSPC, /*success=*/0);
}

TEST_P(FullDiskTest, WriteSucceedsImmediatelyAfterATruncate) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    FullDiskScenario scenario(GetParam(), seed);
    TrackedFile& file = scenario.CreateFile();
    const std::uint64_t size = scenario.FillWithLiveData(file);
    for (int round = 0; round < 5; ++round) {
      SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 0, kLongTimeout)));
      scenario.Write(file, {0, size * 8 / 10});
    }
  }
}

TEST(FullClusterTest, WriteWaitsUntilOverwrittenDataIsFreed) {
  FullDiskScenario scenario;
  scenario.FillWithOverwrites(scenario.CreateFile(), 256 * kKiB);
  const auto write =
      scenario.Start(scenario.client().Write(scenario.CreateFile("/new"), {{0, 1 * kMiB}}, 20min));
  scenario.RunFor(1min);
  scenario.fabric().HealAll();
  SF_EXPECT_OK(scenario.Wait(write));
}

TEST(FullClusterTest, WriteUsesTheRemainingSpaceWhilePassesAreStalled) {
  FullDiskScenario scenario;
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 3 * kMiB});
  scenario.PreventPasses();
  scenario.Write(file, {0, 7 * kCallSize});
  scenario.RunFor(2s);
  SF_EXPECT_OK(scenario.Run(scenario.client().Write(file, {{0, kCallSize}}, 4s)));
  EXPECT_EQ(scenario.client().statistics().retry_count, 0);
}

TEST(FullClusterTest, PassThatWouldFreeLittleDelaysNoWrite) {
  FullDiskScenario scenario;
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 3 * kMiB});
  scenario.PreventPasses();
  scenario.Write(file, {0, 100});
  scenario.RunFor(2s);
  for (std::uint64_t index = 0; index < 6; ++index) {
    scenario.Write(file, {3 * kMiB + index * kCallSize, kCallSize});
  }
  EXPECT_EQ(scenario.client().statistics().retry_count, 0);
}

// With the larger file few groups are wholly dead, so freeing needs copies and new parity first.
TEST(FullClusterTest, FreesOverwrittenDataAndBecomesHealthy) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    const Extent range = {0, seed % 2 == 0 ? 256 * kKiB : 2800 * kKiB};
    FullDiskScenario scenario(Redundancy::kParity, seed);
    TrackedFile& file = scenario.CreateFile();
    scenario.Write(file, range);
    scenario.FillWithOverwrites(file, range.size);
    scenario.fabric().HealAll();
    for (const auto& server : scenario.servers()) server->CutPower();
    for (const auto& server : scenario.servers()) server->Start();
    ASSERT_TRUE(scenario.RunUntilHealthy());
    scenario.RunFor(2min);
    const SpaceUsage usage = MeasureSpaceUsage(scenario);
    EXPECT_LE(usage.fragment_bytes, range.size * 11 / 10) << usage.Describe();
    SF_EXPECT_OK(AuditProtection(scenario));
    EXPECT_EQ(scenario.Read(file, range, 1).size(), range.size);
  }
}

TEST(FullClusterTest, RebuildsALostDisk) {
  FullDiskScenario scenario;
  TrackedFile& file = scenario.CreateFile();
  const std::uint64_t size = scenario.FillWithLiveData(file);
  for (const auto& server : scenario.servers()) scenario.RepairDisk(*server, {});
  EXPECT_EQ(scenario.Read(file, {0, size}, 1).size(), size);
}

}  // namespace
}  // namespace stripeflow::simulation
