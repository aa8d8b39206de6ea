#include "cluster/cluster_monitor.h"

#include <gmock/gmock.h>

namespace stripeflow {
namespace {

TEST(ServerSnapshotTest, IsHealthyOnlyWithNothingLeftToRepair) {
  ServerSnapshot server{{.incarnation = 2, .is_live = true},
                        ServerStatus{.incarnation = 2, .state = ServerState::kHealthy}};
  EXPECT_EQ(server.GetState(), "healthy");
  server.info.needs_repair = true;
  EXPECT_EQ(server.GetState(), "rebuilding");
  server.status = Status(ETIMEDOUT, "no answer");
  EXPECT_EQ(server.GetState(), "unreachable");
}

}  // namespace
}  // namespace stripeflow
