#include "protocol/peer_messages.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

// A process that was paused during its repair resumes after a later incarnation has finished that
// repair. If a scan told it of the peer's lost records, it would mark their shared files as
// damaged.
TEST(ScanFenceTest, PeerWithLostRecordsRefusesTheScanOfASupersededIncarnation) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 64 * kKiB});
  scenario.RunFor(2 * kHeartbeatInterval);
  ServerNode& requester = scenario.GetHome(file, 0);
  ServerNode& peer = scenario.GetHome(file, kStripeSize);
  const auto get_incarnation = [&] {
    return scenario.GetView().FindServer(requester.id())->incarnation;
  };
  const Incarnation old_incarnation = get_incarnation();
  scenario.RepairDisk(requester, {});

  // The partition keeps the repair of `peer` unfinished.
  scenario.fabric().Partition(peer.host(), requester.host());
  peer.ReplaceDrive({});
  peer.Start();
  ASSERT_TRUE(scenario.RunUntil([&] { return peer.GetStatus().state == ServerState::kCatchingUp; },
                                1min, "expected the start of the catch-up"));
  scenario.RunFor(1s);
  const auto scan_peer = [&](Incarnation incarnation) {
    const ScanRequest request{.requester = {requester.id(), incarnation}, .is_stale = true};
    return scenario.Run(scenario.CallServer(peer, request, scenario.simulator.Now() + 1s));
  };
  EXPECT_EQ(scan_peer(old_incarnation).status().code(), kFencedError);
  const Result<ScanReply> reply = scan_peer(get_incarnation());
  ASSERT_TRUE(reply.ok()) << reply.status().message();
  EXPECT_TRUE(reply->has_lost_records);
}

}  // namespace
}  // namespace stripeflow::simulation
