#include "protocol/peer_messages.h"
#include "simulation/scenario.h"

// Reads of missing data that race with the removal of its parity. Neither case is a loss.
namespace stripeflow::simulation {
namespace {

constexpr Extent kUnit = {kStripeSize, kStripeSize};

// A file of one fragment, whose home has lost its disk and scanned its peers. The rebuild waits for
// the holder, which the home cannot reach.
struct MissingFragment {
  explicit MissingFragment(std::uint64_t seed = 1)
      : scenario({.server_count = 6, .lease_duration = 20s}, seed) {
    scenario.Write(file, kUnit);
    scenario.Read(file, kUnit);  // Caches the size, so later reads go only to the home.
    const auto fragments = scenario.Run(home.store()->ListFragments(file.id(), {}, 1));
    holder = scenario.servers()[fragments->front().entry.fragment.holder_hint].get();
    home.ReplaceDrive({});
    home.Start();
    EXPECT_TRUE(scenario.simulator.RunUntil(
        [this] { return home.GetStatus().state == ServerState::kRebuilding; }));
    scenario.fabric().Partition(home.host(), holder->host());
    scenario.RunFor(2 * kHeartbeatInterval);
  }

  std::size_t CountGroupsAtHolder() {
    return scenario.Run(holder->store()->ListGroups(file.id(), 0, 100))->size();
  }

  Scenario scenario;
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, kUnit.offset);
  ServerNode& coordinator = scenario.GetHome(file, 0);
  ServerNode* holder = nullptr;
};

// The client chooses the holder at random.
std::uint64_t FindSeedWithDistinctRoles() {
  for (std::uint64_t seed = 1;; ++seed) {
    const MissingFragment run(seed);
    if (run.holder != &run.coordinator) return seed;
  }
}

TEST(RecoveryRaceTest, HolderAppliesADeletionBeforeTheHome) {
  MissingFragment run;
  Scenario& scenario = run.scenario;
  for (const auto& meta : scenario.metas())
    scenario.fabric().Partition(run.home.host(), meta->host());
  SF_EXPECT_OK(scenario.Run(scenario.client().Move("/file", kNoName, kLongTimeout)));
  scenario.RunFor(3 * kHeartbeatInterval);
  ASSERT_EQ(run.CountGroupsAtHolder(), 0);
  scenario.fabric().Heal(run.home.host(), run.holder->host());
  const Status status = scenario.Run(scenario.client().Read(run.file, {kUnit}, 5s)).status();
  EXPECT_EQ(status.code(), ESTALE) << status.message();
}

TEST(RecoveryRaceTest, TruncateFreesTheParityDuringARead) {
  MissingFragment run(FindSeedWithDistinctRoles());
  Scenario& scenario = run.scenario;
  ServerNode& coordinator = run.coordinator;
  const auto read = scenario.Start(scenario.client().Read(run.file, {kUnit}, kLongTimeout));
  scenario.RunFor(10ms);
  SF_EXPECT_OK(scenario.Run(scenario.client(1).Truncate(run.file, 0, kLongTimeout)));
  scenario.RunFor(100ms);
  // Stops a pass between freeing the group and freeing the fragment.
  const auto get_used_bytes = [&] { return run.holder->GetStatus().space.used_bytes; };
  const std::uint64_t initial_bytes = get_used_bytes();
  scenario.Start(scenario.CallServer(coordinator, ReconcileRequest{run.file.id()},
                                     scenario.simulator.Now() + 1s));
  ASSERT_TRUE(scenario.simulator.RunUntil([&] { return get_used_bytes() < initial_bytes; }));
  scenario.fabric().Partition(coordinator.host(), run.home.host());
  scenario.RunFor(100ms);
  ASSERT_EQ(run.CountGroupsAtHolder(), 0);
  ASSERT_EQ(scenario.Run(run.home.store()->ListFragments(run.file.id(), {}, 1))->size(), 1);
  scenario.fabric().DropConnections(coordinator.host(), run.home.host());
  scenario.fabric().HealAll();
  SF_EXPECT_OK(scenario.Wait(read));
}

}  // namespace
}  // namespace stripeflow::simulation
