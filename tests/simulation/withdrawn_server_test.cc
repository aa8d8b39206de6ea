#include "simulation/failover_fixture.h"

namespace stripeflow::simulation {
namespace {

using WithdrawnServerTest = FailoverTest;

TEST_F(WithdrawnServerTest, ReturnsAfterItsRebuildIfAnotherRepairLacksRoom) {
  config_.server_count = 4;
  config_.store.capacity = 4 * kMiB;
  Start(/*rebuild_delay=*/0s);
  scenario_->Write(*file_, {0, 12 * kFileSize});
  GetServer(1).drive().options() = {.stall_period = 1s, .stall_duration = 900ms};
  for (int count = 0; count < 100 && !IsActing(1); ++count) scenario_->Write(*file_, kWholeFile);
  GetServer(1).drive().options() = {};
  // Reads keep the shard in use, so the server stays away.
  for (int count = 0; count < 60 && !GetShard(1).is_rebuilt; ++count) {
    scenario_->Read(*file_, kWholeFile, 1);
    scenario_->RunFor(1s);
  }
  ASSERT_TRUE(GetShard(1).is_rebuilt);
  ASSERT_EQ(GetServer(1).GetStatus().state, ServerState::kWithdrawn);

  GetServer(2).ReplaceDrive({});
  GetServer(2).store_options().capacity = 12 * config_.store.segment_size;
  GetServer(2).Start();
  scenario_->RunFor(10 * config_.lease_duration);
  ASSERT_EQ(GetServer(2).GetStatus().state, ServerState::kRebuilding);
  EXPECT_TRUE(scenario_->RunUntil([&] { return !IsActing(1); }, 5min, "expected a return"));
  ExpectFileIntact();
}

}  // namespace
}  // namespace stripeflow::simulation
