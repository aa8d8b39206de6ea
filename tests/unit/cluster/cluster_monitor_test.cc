#include "cluster/cluster_monitor.h"

#include <gmock/gmock.h>

namespace stripeflow {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// What a server did between two snapshots.
struct Interval {
  std::uint64_t written_size = 0;
  std::uint32_t rate_kib_per_s = 0;
  std::uint64_t handed_off_size = 0;
};

std::vector<ServerId> FindSlowServers(const std::vector<Interval>& intervals) {
  ClusterSnapshot previous;
  ClusterSnapshot snapshot;
  for (ServerId id = 0; id < intervals.size(); ++id) {
    ServerStatus status{.uptime_us = 1};
    status.writes.byte_count = intervals[id].written_size;
    status.writes.load.rate_kib_per_s = intervals[id].rate_kib_per_s;
    status.handoff.handed_off_bytes = intervals[id].handed_off_size;
    previous.servers.push_back({{.id = id}, ServerStatus()});
    snapshot.servers.push_back({{.id = id}, status});
  }
  MarkSlowServers(previous, snapshot);
  std::vector<ServerId> ids;
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.is_slow) ids.push_back(server.info.id);
  }
  return ids;
}

TEST(MarkSlowServersTest, NamesOnlyTheServerThatLagsItsPeers) {
  const Interval fast{100, 100'000, 1};
  const Interval slow_disk{10, 10'000};
  const Interval slow_link{10, 100'000, 90};
  const Interval idle{0, 10'000};
  EXPECT_THAT(FindSlowServers({fast, slow_disk, fast, slow_link}), ElementsAre(1, 3));
  EXPECT_THAT(FindSlowServers({slow_disk, fast}), ElementsAre(0));
  EXPECT_THAT(FindSlowServers({slow_disk, slow_disk, slow_disk}), IsEmpty());
  EXPECT_THAT(FindSlowServers({fast, idle, fast}), IsEmpty());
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
