#include "meta_client/draining.h"
#include "simulation/failover_fixture.h"

namespace stripeflow::simulation {
namespace {

using RepairEndTest = FailoverTest;

TEST_F(RepairEndTest, SurvivesARestoreWithoutTheReportOfTheRepairedServer) {
  Start(kNeverRebuilds);
  const MemoryDatabase backup = scenario_->BackUpEtcd();
  GetServer(1).ReplaceDrive({});
  GetServer(1).Start();
  // Otherwise the repair ends while the server still waits for the watches of its predecessor.
  scenario_->fabric().Partition(GetServer(1).host(), GetServer(3).host());
  const auto get_state = [&] { return GetServer(1).GetStatus().state; };
  ASSERT_TRUE(scenario_->RunUntil([&] { return get_state() != ServerState::kStarting; }, 1min,
                                  "expected a start"));
  scenario_->RunFor(1s);
  scenario_->fabric().HealAll();
  ASSERT_TRUE(scenario_->RunUntil([&] { return get_state() == ServerState::kHealthy; }, 1min,
                                  "expected a repair"));
  for (const auto& server : scenario_->servers()) server->Kill();
  scenario_->RestoreEtcd(backup);
  scenario_->Run(scenario_->AcceptRestore());
  for (const ServerId id : {0, 2, 3, 4}) GetServer(id).Start();
  scenario_->RunFor(3 * config_.lease_duration);
  SF_EXPECT_OK(scenario_->Run(SetServerDraining(scenario_->control_meta(), 1, true, kLongTimeout)));
  WaitForFailover(1);
  GetServer(2).ReplaceDrive({});
  for (const ServerId id : {1, 2}) GetServer(id).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectFileIntact();
}

}  // namespace
}  // namespace stripeflow::simulation
