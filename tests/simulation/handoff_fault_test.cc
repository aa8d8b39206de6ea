#include <algorithm>

#include "simulation/cluster/space_usage.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

constexpr Extent kRange = {0, 1 * kMiB};

// A cluster in which client 0 has started to overwrite a file whose first home is slow.
struct Handoff {
  explicit Handoff(Redundancy redundancy)
      : scenario({.server_count = 5,
                  .redundancy = redundancy,
                  // The slow home needs about 30 s to replay its log and store its share again.
                  .version_lifetime = 1min,
                  .has_failover = false,  // A home that is this slow would give its shard up.
                  .engine = {.slice_size_per_server = 32 * kKiB}}) {
    scenario.Write(file, kRange);
    home.drive().options().bytes_per_second = 32 * kKiB;
    write = scenario.Start(scenario.client().Write(file, {kRange}, kLongTimeout));
  }

  ServerNode& GetBusiestDelegate() {
    return **std::ranges::max_element(scenario.servers(), {}, [](const auto& server) {
      return server->GetStatus().handoff.delegated_bytes;
    });
  }
  // Returns the simulator's step count at that moment.
  std::uint64_t RunUntil(const Function<bool()>& is_done) {
    EXPECT_TRUE(scenario.simulator.RunUntil(std::ref(is_done)));
    return scenario.simulator.step_count();
  }
  // Returns the step at which the home pulls its last fragment back.
  std::uint64_t FindLastReturnStep() {
    std::uint64_t step = 0;
    std::uint64_t returned_bytes = 0;
    const auto has_returned_more = [&] {
      return home.GetStatus().handoff.returned_bytes > returned_bytes;
    };
    while (scenario.simulator.RunUntil(has_returned_more, 1min)) {
      step = scenario.simulator.step_count();
      returned_bytes = home.GetStatus().handoff.returned_bytes;
    }
    return step;
  }

  Scenario scenario;
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  std::shared_ptr<std::optional<Status>> write;
};

void ExpectRightBytesAndNoOrphans(Handoff& handoff) {
  Scenario& scenario = handoff.scenario;
  if (scenario.clients()[0]->is_running()) SF_EXPECT_OK(scenario.Wait(handoff.write));
  scenario.Read(handoff.file, kRange, 1);
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RunFor(5 * scenario.config.version_lifetime);
  const SpaceUsage usage = MeasureSpaceUsage(scenario);
  EXPECT_EQ(usage.delegated_bytes + usage.absent_bytes, 0) << usage.Describe();
  EXPECT_LE(usage.fragment_bytes, kRange.size * 13 / 10) << usage.Describe();
  scenario.Read(handoff.file, kRange, 1);
}

// A run without faults shows which steps lie between the first data at a delegate, the end of the
// call, and the return of the data. The same run is then repeated with a fault at each of many.
void InjectAtEachStage(Redundancy redundancy, const Function<void(Handoff&)>& inject) {
  constexpr std::uint64_t kStepCountPerStage = 12;
  std::vector<std::uint64_t> stage_ends;
  {
    Handoff run(redundancy);
    stage_ends = {run.RunUntil([&] {
                    return run.GetBusiestDelegate().GetStatus().handoff.delegated_bytes > 0;
                  }),
                  run.RunUntil([&] { return run.write->has_value(); }), run.FindLastReturnStep()};
    ASSERT_GT(run.home.GetStatus().handoff.returned_bytes, 0);
  }
  for (std::size_t stage = 1; stage < stage_ends.size(); ++stage) {
    const std::uint64_t stride =
        (stage_ends[stage] - stage_ends[stage - 1]) / kStepCountPerStage + 1;
    for (std::uint64_t step = stage_ends[stage - 1]; step < stage_ends[stage]; step += stride) {
      SCOPED_TRACE(step);
      Handoff run(redundancy);
      run.RunUntil([&] { return run.scenario.simulator.step_count() >= step; });
      inject(run);
      ExpectRightBytesAndNoOrphans(run);
    }
  }
}

void CyclePower(ServerNode& server) {
  server.CutPower();
  server.Start();
}

void WipeDisk(ServerNode& server) {
  server.ReplaceDrive({});
  server.Start();
}

// Discards what `server` writes during the next second.
void RollBackDisk(Handoff& run, ServerNode& server) {
  simulator::DriveContents snapshot = server.drive().contents();
  run.scenario.RunFor(1s);
  server.ReplaceDrive(std::move(snapshot));
  server.Start();
}

// Applies `inject` to `server` while `call` of client 1 is in progress.
void RaceWithFault(Handoff& run, Task<Status> call, ServerNode& server,
                   void (*inject)(ServerNode&)) {
  const auto status = run.scenario.Start(std::move(call), 1);
  run.scenario.RunFor(run.scenario.simulator.random().GenerateSkewed(100us, 500ms));
  inject(server);
  SF_EXPECT_OK(run.scenario.Wait(status));
}

class HandoffFaultTest : public RedundancyTest {};
SF_INSTANTIATE_REDUNDANCY_TEST(HandoffFaultTest);

TEST_P(HandoffFaultTest, ClientCrashes) {
  InjectAtEachStage(GetParam(), [](Handoff& run) { run.scenario.clients()[0]->CutPower(); });
}

TEST_P(HandoffFaultTest, HomeCrashes) {
  InjectAtEachStage(GetParam(), [](Handoff& run) { CyclePower(run.home); });
}

TEST_P(HandoffFaultTest, DelegateCrashes) {
  InjectAtEachStage(GetParam(), [](Handoff& run) { CyclePower(run.GetBusiestDelegate()); });
}

TEST_P(HandoffFaultTest, AnotherClientOverwrites) {
  InjectAtEachStage(GetParam(), [](Handoff& run) { run.scenario.Write(run.file, kRange, 1); });
}

TEST_P(HandoffFaultTest, AnotherClientTruncates) {
  InjectAtEachStage(GetParam(), [](Handoff& run) {
    SF_EXPECT_OK(run.scenario.Run(run.scenario.client(1).Truncate(run.file, 100, kLongTimeout)));
  });
}

TEST_P(HandoffFaultTest, DelegateCrashesDuringAnOverwrite) {
  InjectAtEachStage(GetParam(), [](Handoff& run) {
    RaceWithFault(run, run.scenario.client(1).Write(run.file, {kRange}, kLongTimeout),
                  run.GetBusiestDelegate(), CyclePower);
  });
}

TEST_P(HandoffFaultTest, HomeCrashesDuringATruncate) {
  InjectAtEachStage(GetParam(), [](Handoff& run) {
    RaceWithFault(run, run.scenario.client(1).Truncate(run.file, kRange.size / 2, kLongTimeout),
                  run.home, CyclePower);
  });
}

TEST(HandoffDiskLossTest, HomeLosesItsDiskDuringAnOverwrite) {
  InjectAtEachStage(Redundancy::kParity, [](Handoff& run) {
    RaceWithFault(run, run.scenario.client(1).Write(run.file, {kRange}, kLongTimeout), run.home,
                  WipeDisk);
  });
}

TEST(HandoffDiskLossTest, DelegateLosesItsDiskDuringATruncate) {
  InjectAtEachStage(Redundancy::kParity, [](Handoff& run) {
    RaceWithFault(run, run.scenario.client(1).Truncate(run.file, kRange.size / 2, kLongTimeout),
                  run.GetBusiestDelegate(), WipeDisk);
  });
}

TEST(HandoffDiskLossTest, HomeIsRolledBack) {
  InjectAtEachStage(Redundancy::kParity, [](Handoff& run) { RollBackDisk(run, run.home); });
}

TEST(HandoffDiskLossTest, DelegateIsRolledBack) {
  InjectAtEachStage(Redundancy::kParity,
                    [](Handoff& run) { RollBackDisk(run, run.GetBusiestDelegate()); });
}

TEST(HandoffDiskLossTest, HomeLosesItsDisk) {
  InjectAtEachStage(Redundancy::kParity, [](Handoff& run) { WipeDisk(run.home); });
}

// The dead location record has no data and no group. That is no evidence of a double loss.
TEST(HandoffDiskLossTest, DeadLocationRecordOutlastsTwoRepairs) {
  Handoff run(Redundancy::kParity);
  Scenario& scenario = run.scenario;
  run.RunUntil([&] { return run.home.GetStatus().handoff.handed_off_bytes > 0; });
  scenario.clients()[0]->Kill();
  run.home.drive().options().bytes_per_second = 0;
  ServerNode& delegate = run.GetBusiestDelegate();
  scenario.Write(run.file, kRange, 1);
  WipeDisk(delegate);
  // Reads keep the home from pulling the record until the second repair.
  while (!scenario.IsHealthy()) {
    scenario.Read(run.file, {0, 1}, 1);
    scenario.RunFor(200ms);
  }
  const auto other = std::ranges::find_if(scenario.servers(), [&](const auto& server) {
    return server.get() != &delegate && server.get() != &run.home;
  });
  (*other)->drive().options().bytes_per_second = 8 * kKiB;
  WipeDisk(**other);
  scenario.RunFor(20s);
  (*other)->drive().options().bytes_per_second = 0;
  ExpectRightBytesAndNoOrphans(run);
  SF_EXPECT_OK(scenario.Run(scenario.client(1).GetSize(run.file, kLongTimeout)));
}

TEST(HandoffDiskLossTest, DelegateLosesItsDisk) {
  InjectAtEachStage(Redundancy::kParity, [](Handoff& run) { WipeDisk(run.GetBusiestDelegate()); });
}

TEST(HandoffDiskLossTest, DelegateLosesItsDiskAndTheClientCrashes) {
  InjectAtEachStage(Redundancy::kParity, [](Handoff& run) {
    run.scenario.clients()[0]->Kill();
    WipeDisk(run.GetBusiestDelegate());
  });
}

// With three servers, a handed-off fragment leaves one for its parity. That one is lost for good.
TEST(HandoffHolderTest, FragmentGoesHomeIfItsOnlyPossibleHolderIsLost) {
  for (const bool has_failover : {false, true}) {
    SCOPED_TRACE(has_failover);
    Scenario scenario({.server_count = 3,
                       .version_lifetime = 15min,
                       .has_failover = has_failover,
                       .engine = {.slice_size_per_server = 32 * kKiB}});
    scenario.Write(scenario.CreateFile("/other"), kRange);
    TrackedFile& file = scenario.CreateFile("/file", /*stripe_count=*/1);
    ServerNode& home = scenario.GetHome(file, 0);
    home.drive().options().bytes_per_second = 32 * kKiB;
    const auto write = scenario.Start(scenario.client().Write(file, {kRange}, kLongTimeout));
    ASSERT_TRUE(
        scenario.simulator.RunUntil([&] { return home.GetStatus().handoff.handed_off_bytes > 0; }));
    scenario.servers()[(home.id() + 1) % 3]->CutPower();
    home.drive().options() = {};
    SF_EXPECT_OK(scenario.Wait(write));
    EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
  }
}

}  // namespace
}  // namespace stripeflow::simulation
