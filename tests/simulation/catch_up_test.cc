#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

// Like a peer with a weak CPU that all other servers scan at once, it answers after the first
// timeout.
TEST(CatchUpTest, FinishesWhenEveryPageOfAPeerTakesLongerThanTheTimeout) {
  Scenario scenario(
      {.server_count = 2, .lease_duration = 2min, .stall_timeout = 1min, .scan_page_size = 512});
  for (int index = 0; index < 300; ++index) {
    scenario.Write(scenario.CreateFile(fmt::format("/file{}", index)), {0, 1});
  }
  ServerNode& server = *scenario.servers()[0];
  server.Kill();
  scenario.fabric().SetBandwidth(scenario.servers()[1]->host(), kKiB);
  server.Start();
  const auto is_caught_up = [&] { return server.GetStatus().state == ServerState::kRebuilding; };
  EXPECT_TRUE(scenario.RunUntil(is_caught_up, 5min, "expected the end of the scan"));
}

}  // namespace
}  // namespace stripeflow::simulation
