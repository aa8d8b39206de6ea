#include "cluster/cluster_monitor.h"

#include <gmock/gmock.h>

namespace stripeflow {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::vector<ServerId> FindSlowServers(const std::vector<LoadReport>& loads) {
  std::vector<ServerSnapshot> servers;
  servers.reserve(loads.size());
  for (const LoadReport& load : loads) {
    servers.push_back(
        {{.id = static_cast<ServerId>(servers.size())}, ServerStatus{.writes = {.load = load}}});
  }
  MarkSlowServers(servers);
  std::vector<ServerId> ids;
  for (const ServerSnapshot& server : servers) {
    if (server.is_slow) ids.push_back(server.info.id);
  }
  return ids;
}

TEST(MarkSlowServersTest, NamesOnlyTheServerThatLagsItsPeers) {
  const LoadReport fast{20'000, 100'000};
  const LoadReport slow{900'000, 10'000};
  EXPECT_THAT(FindSlowServers({fast, slow, fast, fast}), ElementsAre(1));
  EXPECT_THAT(FindSlowServers({slow, fast}), ElementsAre(0));
  EXPECT_THAT(FindSlowServers({slow, slow, slow}), IsEmpty());
  const LoadReport busy{900'000, 100'000};
  EXPECT_THAT(FindSlowServers({fast, busy, fast}), IsEmpty());
}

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
