#include <algorithm>

#include "protocol/peer_messages.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/scenario.h"

// The work that follows a truncate, an overwrite or a lost disk is spread over the servers (I21).
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 6;
constexpr std::uint64_t kRowSize = kServerCount * kStripeSize;
constexpr Extent kRange = {0, 256 * kRowSize};

class NameReuseScenario : public Scenario {
 public:
  explicit NameReuseScenario(Redundancy redundancy = Redundancy::kParity)
      : Scenario({.server_count = kServerCount,
                  .redundancy = redundancy,
                  .version_lifetime = 600min,
                  .engine = {.avoids_stragglers = false}}),
        file(CreateFile()) {
    RunFor(5s);  // The sweep after the start is over.
    Write(file, kRange);
    RunFor(5s);
  }

  std::vector<std::uint64_t> ListPassCounts() {
    std::vector<std::uint64_t> counts;
    for (const auto& server : servers()) {
      counts.push_back(server->GetMetrics().redundancy.pass_count);
    }
    std::ranges::sort(counts);
    return counts;
  }
  void ExpectEvenPassCounts() {
    const std::vector<std::uint64_t> counts = ListPassCounts();
    EXPECT_GT(counts.front(), 0);
    EXPECT_LE(counts.back(), 2 * counts[counts.size() / 2]);
  }
  void Truncate(std::uint64_t size) {
    SF_EXPECT_OK(Run(client(1).Truncate(file, size, kLongTimeout)));
  }

  TrackedFile& file;
};

class TruncatePurgeTest : public RedundancyTest {};
SF_INSTANTIATE_REDUNDANCY_TEST(TruncatePurgeTest);

TEST_P(TruncatePurgeTest, ServersFreeATruncatedFileWithoutAPass) {
  NameReuseScenario scenario(GetParam());
  scenario.Truncate(0);
  scenario.Write(scenario.file, kRange);
  scenario.RunFor(10s);
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, kRange.size);
  EXPECT_EQ(scenario.ListPassCounts().back(), 0);
  EXPECT_EQ(scenario.Read(scenario.file, kRange, 1).size(), kRange.size);
  scenario.Truncate(0);
  scenario.RunFor(10s);
  EXPECT_EQ(MeasureSpaceUsage(scenario), SpaceUsage());
}

TEST(TruncatePurgeParityTest, BytesBelowTheNewSizeStayProtected) {
  constexpr std::uint64_t kSize = 100 * kRowSize + 2 * kStripeSize + 7;
  NameReuseScenario scenario;
  scenario.Truncate(kSize);
  while (MeasureSpaceUsage(scenario).fragment_bytes > kSize + kRowSize) scenario.RunFor(100ms);
  SF_EXPECT_OK(AuditProtection(scenario));
  scenario.RepairDisk(scenario.GetHome(scenario.file, 0), {});
  EXPECT_EQ(scenario.Read(scenario.file, kRange).size(), kSize);
}

// The first unit of the write gets its version before the truncate, and the second after it.
TEST(TruncatePurgeParityTest, WriteThatRacesTheTruncateIsProtected) {
  for (const bool is_group_late : {false, true}) {
    SCOPED_TRACE(is_group_late);
    NameReuseScenario scenario;
    ServerNode& mate_home = scenario.GetHome(scenario.file, kStripeSize);
    ServerNode& coordinator = scenario.GetHome(scenario.file, 0);
    scenario.fabric().Partition("client0", mate_home.host());
    if (!is_group_late) scenario.fabric().Partition(coordinator.host(), mate_home.host());
    const auto write =
        scenario.Start(scenario.client().Write(scenario.file, {{0, 2 * kStripeSize}}, 10min));
    scenario.RunFor(100ms);
    scenario.Truncate(0);
    scenario.RunFor(1500ms);
    scenario.fabric().Heal("client0", mate_home.host());
    SF_EXPECT_OK(scenario.Wait(write));
    scenario.fabric().HealAll();
    // A pass would replace an incomplete group, so the audit must hold at every moment.
    for (int index = 0; index < 100; ++index) {
      SF_EXPECT_OK(AuditProtection(scenario));
      scenario.RunFor(200ms);
    }
    scenario.RepairDisk(mate_home, {});
    EXPECT_EQ(scenario.Read(scenario.file, kRange, 1).size(), 2 * kStripeSize);
    EXPECT_LE(MeasureSpaceUsage(scenario).fragment_bytes, 2 * kStripeSize);
  }
}

// No group is wholly overwritten, so only passes can free the data.
TEST(ParallelPassTest, EveryServerFreesPartOfAnOverwrittenFile) {
  NameReuseScenario scenario;
  std::vector<Extent> extents;
  for (std::uint64_t offset = 0; offset < kRange.size; offset += kStripeSize) {
    extents.push_back({offset, kStripeSize / 2});
  }
  SF_EXPECT_OK(scenario.Run(scenario.client().Write(scenario.file, extents, kLongTimeout)));
  scenario.RunFor(10s);
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, kRange.size);
  scenario.ExpectEvenPassCounts();
}

TEST(ParallelPassTest, EveryServerProtectsPartOfAFileAfterALostDisk) {
  NameReuseScenario scenario;
  scenario.RepairDisk(scenario.GetHome(scenario.file, kStripeSize), {});
  SF_EXPECT_OK(AuditProtection(scenario));
  scenario.ExpectEvenPassCounts();
}

// The servers start together but finish at different times, and each asks for the whole file.
TEST(ParallelPassTest, ServersOfAScrubShareThePassesOverAFile) {
  NameReuseScenario scenario;
  std::vector<std::optional<ScrubCursor>> cursors;
  const auto scrub_page = [&](ServerId server, const ScrubCursor& cursor) {
    const TimePoint deadline = scenario.simulator.Now() + kLongTimeout;
    return scenario
        .Run(scenario.CallServer(*scenario.servers()[server], ScrubRequest{cursor}, deadline))
        ->next;
  };
  for (ServerId server = 0; server < kServerCount; ++server)
    cursors.push_back(scrub_page(server, {}));
  std::vector<std::uint64_t> first_counts;
  for (ServerId server = 0; server < kServerCount; ++server) {
    for (auto& cursor = cursors[server]; cursor;) cursor = scrub_page(server, *cursor);
    scenario.RunFor(5s);
    if (server == 0) first_counts = scenario.ListPassCounts();
  }
  EXPECT_GT(first_counts.back(), 0);
  EXPECT_EQ(scenario.ListPassCounts(), first_counts);
}

// It answers only rarely, and every row needs it.
TEST(SlowServerTest, OverwriteOfNearlyFullDisksFinishes) {
  ClusterConfig config = {.server_count = kServerCount, .lease_duration = 60s};
  config.store.capacity = 16 * config.store.segment_size;
  config.version_lifetime = 600min;
  config.has_failover = false;
  config.engine.avoids_stragglers = false;
  Scenario scenario(config);
  TrackedFile& file = scenario.CreateFile();
  const Extent range = {0, 160 * kRowSize};
  scenario.Write(file, range);
  const auto write = scenario.Start(scenario.client().Write(file, {range}, 10min));
  while (!write->has_value()) {
    for (const bool is_paused : {true, false}) {
      scenario.GetHome(file, 0).SetPaused(is_paused);
      scenario.RunFor(is_paused ? 900ms : 20ms);
    }
  }
  SF_EXPECT_OK(**write);
  EXPECT_EQ(scenario.Read(file, range, 1).size(), range.size);
}

// The writes leave out the paused server, which is the coordinator, and exceed the capacity.
TEST(PausedServerTest, OverwritesOnOtherServersDoNotWaitForIt) {
  ClusterConfig config = {.server_count = kServerCount, .lease_duration = 60s};
  config.store.capacity = 16 * config.store.segment_size;
  config.drive.bytes_per_second = 4 * kMiB;
  config.version_lifetime = 600min;
  Scenario scenario(config);
  TrackedFile& file = scenario.CreateFile();
  scenario.GetHome(file, 0).SetPaused(true);
  for (std::uint64_t index = 0; index < 4 * config.store.capacity / kStripeSize; ++index) {
    const Extent extent = {index % 64 * kRowSize + kStripeSize, 4 * kStripeSize};
    ASSERT_LT(scenario.MeasureTime([&] { scenario.Write(file, extent); }), 3s) << index;
  }
  scenario.GetHome(file, 0).SetPaused(false);
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RepairDisk(scenario.GetHome(file, kStripeSize), {});
  EXPECT_EQ(scenario.Read(file, {0, 63 * kRowSize}, 1).size(), 63 * kRowSize);
}

}  // namespace
}  // namespace stripeflow::simulation
