#include "simulation/failover_fixture.h"

namespace stripeflow::simulation {
namespace {

using SlowReturnTest = FailoverTest;

TEST_F(SlowReturnTest, RebuiltShardDoesNotFailOverAgainDuringTheCheckOfItsLog) {
  Start(/*rebuild_delay=*/0s);
  ServerNode& server = scenario_->GetHome(*file_, 0);
  for (int count = 0; count < 200; ++count) scenario_->Write(*file_, {0, kStripeSize});
  server.CutPower();
  WaitForRebuild(server.id());
  const auto get_incarnation = [&] {
    return scenario_->GetView().FindServer(server.id())->incarnation;
  };
  const Incarnation acting_incarnation = get_incarnation();
  server.drive().options().min_latency = server.drive().options().max_latency = 500ms;
  server.Start();
  const auto has_started = [&] { return server.GetStatus().incarnation != 0; };
  ASSERT_TRUE(scenario_->RunUntil(has_started, 10min, "expected a start"));
  server.drive().options() = {};
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_EQ(get_incarnation(), acting_incarnation + 1);
  ExpectFileIntact();
}

}  // namespace
}  // namespace stripeflow::simulation
