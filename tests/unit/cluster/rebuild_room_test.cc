#include <gtest/gtest.h>

#include "cluster/diagnosis.h"

namespace stripeflow {
namespace {

TEST(RebuildRoomCheckTest, EmptyPoolIsNoRoomForAFullOneUnlessTheyAreLinked) {
  ClusterSnapshot snapshot;
  snapshot.view.has_failover = true;
  for (ServerId id = 0; id < 8; ++id) {
    const std::uint64_t used_bytes = id < 4 ? 95 * kMiB : 0;
    const ServerInfo info{.id = id, .is_live = true, .pool = static_cast<PoolId>(id / 4)};
    const ServerStatus status{.state = ServerState::kHealthy,
                              .space = {100 * kMiB, used_bytes, 100 * kMiB - used_bytes}};
    snapshot.view.servers.push_back(info);
    snapshot.servers.push_back({info, status});
  }
  std::vector<Finding> findings;
  snapshot.view.pool_links.assign(2, MakePoolSet(0) | MakePoolSet(1));
  CheckRebuildRoom(snapshot, findings);
  EXPECT_TRUE(findings.empty());
  snapshot.view.pool_links = {MakePoolSet(0), MakePoolSet(1)};
  CheckRebuildRoom(snapshot, findings);
  EXPECT_EQ(findings.size(), 1);
}

}  // namespace
}  // namespace stripeflow
