#include <set>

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

// The peer has dropped the only copy of the size mark for a truncate that the home has not applied.
TEST(CatchUpTest, SizeSurvivesATruncateDuringTheScanAfterAnUndetectedRollback) {
  Scenario scenario({.server_count = 2, .meta_count = 1, .has_failover = false});
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  ServerNode& peer = scenario.GetHome(file, kStripeSize);
  const auto& meta_host = scenario.metas()[0]->host();
  const simulator::DriveContents snapshot = home.drive().contents();
  scenario.Write(file, {0, kStripeSize});
  home.ReplaceDrive(snapshot);
  scenario.ResetPublishedPosition(home.id(), 0);
  scenario.fabric().Partition(home.host(), peer.host());
  home.Start();
  ASSERT_TRUE(scenario.RunUntil([&] { return home.GetStatus().state == ServerState::kCatchingUp; },
                                1min, "expected the start of the catch-up"));
  scenario.RunFor(100ms);

  scenario.fabric().Partition(home.host(), meta_host);
  constexpr std::uint64_t kTruncatedSize = kStripeSize / 2;
  const auto truncate = scenario.Start(scenario.client().Truncate(file, kTruncatedSize, 1min));
  scenario.RunFor(100ms);
  scenario.fabric().Heal(home.host(), peer.host());
  const auto query_size = [&] {
    return scenario.Run(
        scenario.CallServer(home, SizeRequest{file.id()}, scenario.simulator.Now() + 2s));
  };
  const Result<SizeReply> early_reply = query_size();
  if (early_reply.ok()) {
    EXPECT_GE(early_reply->size, kTruncatedSize);
  }

  scenario.fabric().Heal(home.host(), meta_host);
  SF_EXPECT_OK(scenario.Wait(truncate));
  ASSERT_TRUE(scenario.RunUntilHealthy());
  EXPECT_EQ(scenario.Read(file, {0, kStripeSize}, 1).size(), kTruncatedSize);
}

// Lets the first home of `file` return from a failover, and scan a peer during that peer's repair.
// The repair ends, but the scan of `second_peer`, which a partition holds back, does not.
void RepairPeerDuringScanAfterReturn(Scenario& scenario, TrackedFile& file,
                                     ServerNode*& second_peer) {
  scenario.RunFor(2 * kHeartbeatInterval);
  ServerNode& home = scenario.GetHome(file, 0);
  home.CutPower();
  const auto get_acting_owner = [&] {
    return scenario.GetView().FindServer(home.id())->shard.acting_owner;
  };
  ASSERT_TRUE(scenario.RunUntil([&] { return get_acting_owner() != kNoServer; }, 1min,
                                "expected a failover"));
  std::set<ServerId> other_ids = {0, 1, 2, 3, 4, 5, 6, 7};
  for (const ServerId id : file.handle.layout.servers) other_ids.erase(id);
  other_ids.erase(get_acting_owner());
  ASSERT_FALSE(other_ids.empty());
  // Only `second_peer` is in the file's server set, so the repair of `first_peer` needs no pass.
  ServerNode& first_peer = *scenario.servers()[*other_ids.begin()];
  const bool is_next_home_acting = scenario.GetHome(file, kStripeSize).id() == get_acting_owner();
  second_peer = &scenario.GetHome(file, (is_next_home_acting ? 2 : 1) * kStripeSize);
  const auto wait_for_state = [&](ServerNode& server, ServerState state) {
    return scenario.RunUntil([&] { return server.GetStatus().state == state; }, 1min,
                             "expected a change of the server's state");
  };

  // Until the end of this function, no server can relay calls from `home` to `second_peer`.
  for (const auto& server : scenario.servers()) {
    if (server.get() != second_peer)
      scenario.fabric().Partition(server->host(), second_peer->host());
  }
  first_peer.ReplaceDrive({});
  first_peer.Start();
  ASSERT_TRUE(wait_for_state(first_peer, ServerState::kCatchingUp));
  home.SkipNextPositionQuery();  // It would wait for one of the two peers.
  home.Start();
  ASSERT_TRUE(wait_for_state(home, ServerState::kCatchingUp));
  scenario.RunFor(5s);
  scenario.fabric().Partition(home.host(), first_peer.host());
  scenario.fabric().Heal(first_peer.host(), second_peer->host());
  ASSERT_TRUE(wait_for_state(first_peer, ServerState::kHealthy));
  ASSERT_EQ(home.GetStatus().state, ServerState::kCatchingUp);
  scenario.fabric().Heal(home.host(), first_peer.host());
  for (const auto& server : scenario.servers()) {
    if (server.get() != &home) scenario.fabric().Heal(server->host(), second_peer->host());
  }
}

// The returning server scans both peers during their repairs, but these do not overlap.
TEST(CatchUpTest, ConsecutiveDiskLossesDuringTheScanAfterAReturnDamageNoFile) {
  Scenario scenario({.server_count = 8});
  TrackedFile& file = scenario.CreateFile("/file", /*stripe_count=*/3);
  const Extent extent = {0, 12 * kStripeSize};
  scenario.Write(file, extent);
  ServerNode* second_peer = nullptr;
  ASSERT_NO_FATAL_FAILURE(RepairPeerDuringScanAfterReturn(scenario, file, second_peer));
  second_peer->ReplaceDrive({});
  second_peer->Start();
  scenario.fabric().Heal(scenario.GetHome(file, 0).host(), second_peer->host());
  ASSERT_TRUE(scenario.RunUntilHealthy());
  EXPECT_EQ(scenario.Read(file, extent, 1).size(), 12 * kStripeSize);
}

TEST(CatchUpTest, RepairedPeerDoesNotMakeTheScanAfterAReturnWaitForAnAbsentDisk) {
  Scenario scenario({.server_count = 8, .rebuild_delay = 1min});
  TrackedFile& file = scenario.CreateFile("/file", /*stripe_count=*/3);
  const Extent extent = {0, 12 * kStripeSize};
  scenario.Write(file, extent);
  ServerNode* second_peer = nullptr;
  ASSERT_NO_FATAL_FAILURE(RepairPeerDuringScanAfterReturn(scenario, file, second_peer));
  second_peer->CutPower();
  const auto is_rebuilt = [&] {
    return scenario.GetView().FindServer(second_peer->id())->shard.is_rebuilt;
  };
  ASSERT_TRUE(scenario.RunUntil(is_rebuilt, 3min, "expected a rebuild"));
  EXPECT_EQ(scenario.GetHome(file, 0).GetStatus().state, ServerState::kHealthy);
  EXPECT_EQ(scenario.Read(file, extent, 1).size(), 12 * kStripeSize);
}

// Each peer's scan takes several seconds, with one of 200 files in a page.
class SlowScanTest : public testing::Test {
 protected:
  SlowScanTest() {
    for (int index = 0; index < 200; ++index) {
      scenario_.Write(scenario_.CreateFile(fmt::format("/other-{}", index)), kRow);
    }
    file_ = &scenario_.CreateFile();
    scenario_.Write(*file_, kRow);
    scenario_.RunFor(3s);
  }

  void RollBackChange(ServerNode& server, const Callback& change) {
    const simulator::DriveContents snapshot = server.drive().contents();
    change();
    server.CutPower();
    server.ReplaceDrive(snapshot);
    scenario_.ResetPublishedPosition(server.id(), 0);
    server.Start();
  }

  static constexpr Extent kRow = {0, 4 * kStripeSize};
  Scenario scenario_{{.meta_count = 1,
                      .lease_duration = 10s,
                      .version_lifetime = 15min,
                      .has_failover = false,
                      .scan_page_size = 1,
                      .fabric = {.min_delay = 15ms, .max_delay = 15ms}}};
  TrackedFile* file_ = nullptr;
};

TEST_F(SlowScanTest, ReadsAndSizeQueriesDoNotWaitAfterAPowerLoss) {
  for (const auto& server : scenario_.servers()) server->Kill();
  for (const auto& server : scenario_.servers()) server->Start();
  EXPECT_EQ(scenario_.GetSize(*file_, 1), kRow.size);
  EXPECT_EQ(scenario_.Read(*file_, kRow, 1).size(), kRow.size);
  for (const auto& server : scenario_.servers()) {
    EXPECT_EQ(server->GetStatus().state, ServerState::kCatchingUp);
  }
}

TEST_F(SlowScanTest, AReadDoesNotWaitForAServerThatStaysDownAfterAPowerLoss) {
  const ServerId absent_server = scenario_.GetHome(*file_, kStripeSize).id();
  for (const auto& server : scenario_.servers()) server->Kill();
  for (const auto& server : scenario_.servers()) {
    if (server->id() != absent_server) server->Start();
  }
  EXPECT_EQ(scenario_.Read(*file_, {0, kStripeSize}, 1).size(), kStripeSize);
}

TEST_F(SlowScanTest, ReadWaitsForAFragmentThatWasRolledBack) {
  RollBackChange(scenario_.GetHome(*file_, 0), [&] { scenario_.Write(*file_, {0, 100}); });
  EXPECT_EQ(scenario_.Read(*file_, kRow, 1).size(), kRow.size);
}

TEST_F(SlowScanTest, SizeQueryThatMissesAServerWaitsForAMarkThatWasRolledBack) {
  ServerNode& home = scenario_.GetHome(*file_, 0);
  RollBackChange(home, [&] {
    SF_EXPECT_OK(scenario_.Run(scenario_.client().Extend(*file_, kRow.size + 1, kLongTimeout)));
  });
  const ServerNode& mirror = *scenario_.servers()[(home.id() + 1) % scenario_.servers().size()];
  scenario_.fabric().Partition(scenario_.clients()[1]->host(), mirror.host());
  EXPECT_EQ(scenario_.GetSize(*file_, 1), kRow.size + 1);
}

}  // namespace
}  // namespace stripeflow::simulation
