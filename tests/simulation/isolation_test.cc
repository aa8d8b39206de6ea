#include <algorithm>

#include "protocol/size_watch_messages.h"
#include "simulation/scenario.h"

// Times are virtual, so these tests can compare them on any machine.
namespace stripeflow::simulation {
namespace {

class IsolationTest : public RedundancyTest {
 protected:
  struct Timing {
    Duration total_time{};
    Duration max_unit_time{};
  };

  // Writes and reads stripe units of every server but the first.
  static Timing MeasureOtherUnits(Scenario& scenario, TrackedFile& file) {
    Timing timing;
    for (std::uint64_t index = 0; index < 600; ++index) {
      const Extent unit = {index % kUnitCount * kStripeSize, kStripeSize};
      if (&scenario.GetHome(file, unit.offset) == &scenario.GetHome(file, 0)) continue;
      const Duration unit_time = scenario.MeasureTime([&] {
        scenario.Write(file, unit);
        scenario.Read(file, unit);
      });
      timing.total_time += unit_time;
      timing.max_unit_time = std::max(timing.max_unit_time, unit_time);
    }
    return timing;
  }

  void ExpectOtherUnitsAtFullSpeed(const Function<void(Scenario&, ServerNode&)>& disable_server) {
    config_.drive = {.min_latency = 2ms, .max_latency = 4ms};
    const bool fails_over = config_.has_failover && GetParam() == Redundancy::kParity;
    Scenario scenario(config_);
    TrackedFile& file = scenario.CreateFile();
    scenario.Write(file, {0, kUnitCount * kStripeSize});
    const Duration healthy_time = MeasureOtherUnits(scenario, file).total_time;
    // The measurements span the failover or the return of the shard.
    const auto expect_full_speed = [&](const char* phase) {
      SCOPED_TRACE(phase);
      const TimePoint end_time = scenario.simulator.Now() + 3 * config_.lease_duration;
      while (scenario.simulator.Now() < end_time) {
        const Timing timing = MeasureOtherUnits(scenario, file);
        EXPECT_LT(timing.max_unit_time / 1ms, kNoticeTimeout / 4 / 1ms);
        EXPECT_LT(timing.total_time / 1ms, healthy_time * 11 / 10 / 1ms);
      }
    };
    disable_server(scenario, scenario.GetHome(file, 0));
    const auto blocked_write =
        scenario.Start(scenario.client().Write(file, {{0, kStripeSize}}, kLongTimeout));
    expect_full_speed("absence");
    EXPECT_EQ(blocked_write->has_value(), fails_over);
    scenario.GetHome(file, 0).SetPaused(false);
    scenario.fabric().HealAll();
    expect_full_speed("return");
    SF_EXPECT_OK(scenario.Wait(blocked_write));
  }

  static void PauseServer(Scenario& /*scenario*/, ServerNode& server) { server.SetPaused(true); }
  static void IsolateServer(Scenario& scenario, ServerNode& server) {
    scenario.fabric().SetIsolated(server.host(), true);
  }

  // A backlog of kBacklogSize takes 8 s on these disks.
  void UseSlowDisks() {
    config_.server_count = 2;
    config_.drive.bytes_per_second = 256 * kKiB;
  }

  static constexpr std::uint64_t kUnitCount = 16;
  static constexpr std::uint64_t kBacklogSize = 4 * kMiB;
};
SF_INSTANTIATE_REDUNDANCY_TEST(IsolationTest);

TEST_P(IsolationTest, PausedServerDoesNotSlowRequestsThatMissIt) {
  ExpectOtherUnitsAtFullSpeed(PauseServer);
}

TEST_P(IsolationTest, PausedServerDoesNotSlowRequestsThatMissItWithoutFailover) {
  config_.has_failover = false;
  ExpectOtherUnitsAtFullSpeed(PauseServer);
}

TEST_P(IsolationTest, PartitionedServerDoesNotSlowRequestsThatMissIt) {
  ExpectOtherUnitsAtFullSpeed(IsolateServer);
}

TEST_P(IsolationTest, PartitionedServerDoesNotSlowRequestsThatMissItWithoutFailover) {
  config_.has_failover = false;
  ExpectOtherUnitsAtFullSpeed(IsolateServer);
}

TEST_P(IsolationTest, WriteBacklogDoesNotStarveReadsOrSizeQueries) {
  UseSlowDisks();
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 2 * kMiB});
  const auto backlog =
      scenario.Start(scenario.client().Write(file, {{2 * kMiB, kBacklogSize}}, kLongTimeout));
  scenario.RunFor(1s);
  EXPECT_LT(scenario.MeasureTime([&] { scenario.GetSize(file); }) / 1ms, 50);
  EXPECT_LT(scenario.MeasureTime([&] { scenario.Read(file, {0, kStripeSize}); }) / 1ms, 1500);
  EXPECT_FALSE(backlog->has_value());
  SF_EXPECT_OK(scenario.Wait(backlog));
}

TEST_P(IsolationTest, ReadBacklogDoesNotStarveWrites) {
  UseSlowDisks();
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, kBacklogSize});
  const auto backlog =
      scenario.Start(scenario.client().Read(file, {{0, kBacklogSize}}, kLongTimeout));
  scenario.RunFor(1s);
  EXPECT_LT(scenario.MeasureTime([&] { scenario.GetSize(file); }) / 1ms, 50);
  EXPECT_LT(scenario.MeasureTime([&] { scenario.Write(file, {kBacklogSize, 100}); }) / 1ms, 2000);
  EXPECT_FALSE(backlog->has_value());
  SF_EXPECT_OK(scenario.Wait(backlog));
}

TEST_P(IsolationTest, PausedClientsDoNotKeepTheBuffers) {
  config_.client_count = 21;
  config_.fabric.socket_buffer_size = 8 * kKiB;
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  constexpr Extent kRange = {0, 1 * kMiB};
  scenario.Write(file, kRange);
  for (std::size_t index = 1; index < config_.client_count; ++index) {
    CheckedClient& client = scenario.client(index);
    if (index % 2 == 0) {
      scenario.Start(client.Write(file, {kRange}, kLongTimeout), index);
    } else {
      scenario.Start(client.Read(file, {kRange}, kLongTimeout), index);
    }
    scenario.RunFor(4ms);
    scenario.clients()[index]->SetPaused(true);
  }
  scenario.Write(file, kRange);
  EXPECT_EQ(scenario.Read(file, kRange).size(), kRange.size);
}

TEST_P(IsolationTest, OverloadIsAnsweredWithBusyAndLosesNothing) {
  config_.client_count = 60;
  config_.drive.bytes_per_second = 1 * kMiB;
  config_.flows.max_flow_count = 8;
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  constexpr std::uint64_t kCallSize = 64 * kKiB;
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  for (std::size_t index = 0; index < config_.client_count; ++index) {
    const Extent extent = {index * kCallSize, kCallSize};
    writes.push_back(
        scenario.Start(scenario.client(index).Write(file, {extent}, kLongTimeout), index));
  }
  for (const auto& write : writes) SF_EXPECT_OK(scenario.Wait(write));
  EXPECT_GT(scenario.servers()[0]->GetStatus().writes.busy_count, 0);
  const Extent range = {0, config_.client_count * kCallSize};
  EXPECT_EQ(scenario.Read(file, range).size(), range.size);
}

TEST_P(IsolationTest, NewFilesLeaveOutAServerThatIsDown) {
  Scenario scenario(config_);
  scenario.servers()[1]->CutPower();
  scenario.RunFor(2 * config_.lease_duration);
  TrackedFile& file = scenario.CreateFile();
  const Layout& layout = file.handle.layout;
  EXPECT_EQ(std::ranges::count(std::span(layout.servers).first(layout.stripe_count), 1), 0);
  scenario.Write(file, {0, kUnitCount * kStripeSize});
  EXPECT_EQ(scenario.GetSize(file, 1), kUnitCount * kStripeSize);
}

}  // namespace
}  // namespace stripeflow::simulation
