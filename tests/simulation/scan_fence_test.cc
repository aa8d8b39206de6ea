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
  EXPECT_TRUE(reply->loss);
}

// The requests of a home that was paused, and arrive after its successor has repaired the shard.
class SupersededHomeTest : public testing::Test {
 protected:
  SupersededHomeTest() {
    scenario_.Write(file_, kRange);
    scenario_.RunFor(2 * kHeartbeatInterval);
    key_ = scenario_.Run(home_.store()->ListFragments(file_.id(), {home_.id()}, 1))
               ->front()
               .entry.fragment.GetKey();
    scenario_.RepairDisk(home_, {});
    current_.incarnation = scenario_.GetView().FindServer(home_.id())->incarnation;
  }

  template <typename Request>
  int CallPeer(Request request) {
    const TimePoint deadline = scenario_.simulator.Now() + 1s;
    return scenario_.Run(scenario_.CallServer(peer_, request, deadline)).status().code();
  }

  static constexpr Extent kRange = {0, 64 * kKiB};
  Scenario scenario_{{}};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& home_ = scenario_.GetHome(file_, 0);
  ServerNode& peer_ = scenario_.GetHome(file_, kStripeSize);
  const Dependency superseded_ = {home_.id(), 1};
  Dependency current_ = superseded_;
  FragmentKey key_;
};

TEST_F(SupersededHomeTest, CannotMarkAFileAsDamaged) {
  const DamageMark mark = {home_.id(), MakeStamp(current_.incarnation, 0)};
  EXPECT_EQ(CallPeer(DamageRequest{file_.id(), {mark}, superseded_}), kFencedError);
  // The home would copy the mark in its next scan, and then fail reads with EIO.
  scenario_.RepairDisk(home_, {});
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

TEST_F(SupersededHomeTest, GetsNoAnswerToAProbe) {
  EXPECT_EQ(CallPeer(ProbeRequest{file_.id(), key_, {peer_.id()}, superseded_}), kFencedError);
  EXPECT_EQ(CallPeer(ProbeRequest{file_.id(), key_, {peer_.id()}, current_}), 0);
}

TEST_F(SupersededHomeTest, CannotFreeACopyAsAnActingOwner) {
  EXPECT_EQ(CallPeer(FreeCopiesRequest{file_.id(), {key_}, superseded_}), kFencedError);
  EXPECT_EQ(CallPeer(FreeCopiesRequest{file_.id(), {key_}, current_}), 0);
}

}  // namespace
}  // namespace stripeflow::simulation
