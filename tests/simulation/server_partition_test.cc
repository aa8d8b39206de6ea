#include "simulation/failover_fixture.h"
#include "support/test_helpers.h"

// Lasting partitions between storage servers, which all reach clients and the metadata services.
namespace stripeflow::simulation {
namespace {

class ServerPartitionTest : public FailoverTest {
 protected:
  void Partition(ServerId first, ServerId second) {
    scenario_->fabric().Partition(GetServer(first).host(), GetServer(second).host());
  }
  // Overwrites the file at unaligned offsets, so that only passes can free the old data. Returns
  // whether its space comes back.
  bool OverwriteAndWaitForReclamation() {
    const std::uint64_t initial_used_bytes = GetUsedBytes();
    for (std::uint64_t index = 1; index <= 8; ++index) {
      for (std::uint64_t offset = 0; offset < kFileSize; offset += 2 * kStripeSize)
        scenario_->Write(*file_, {offset + index * 101, 2 * kStripeSize - 1000});
    }
    for (int index = 0; index < 120 && GetUsedBytes() > 2 * initial_used_bytes; ++index)
      scenario_->RunFor(1s);
    return GetUsedBytes() <= 2 * initial_used_bytes;
  }
  void ExpectFirstIncarnations(const std::vector<ServerId>& ids) {
    for (const ServerId id : ids) EXPECT_EQ(scenario_->GetView().FindServer(id)->incarnation, 1);
  }
};

TEST_F(ServerPartitionTest, OverwrittenSpaceComesBackAndNoShardMoves) {
  for (const bool is_one_way : {false, true}) {
    for (ServerId id = 0; id < config_.server_count; ++id) {
      SCOPED_TRACE(fmt::format("server={} is_one_way={}", id, is_one_way));
      Start(kNeverRebuilds);
      const ServerId peer = (id + 1) % config_.server_count;
      scenario_->fabric().PartitionOneWay(GetServer(id).host(), GetServer(peer).host());
      if (!is_one_way) Partition(id, peer);
      EXPECT_TRUE(OverwriteAndWaitForReclamation());
      ExpectAllCallsSucceed();
      ExpectFirstIncarnations({0, 1, 2, 3, 4});
    }
  }
}

TEST_F(ServerPartitionTest, ThirdServerIsRebuiltAndAFourthMayThenFail) {
  for (ServerId peer = 1; peer < 4; ++peer) {
    SCOPED_TRACE(peer);
    Start(/*rebuild_delay=*/5s);
    Partition(0, peer);
    GetServer(4).CutPower();
    ASSERT_NO_FATAL_FAILURE(WaitForRebuild(4));
    ExpectFirstIncarnations({0, 1, 2, 3});
    GetServer(peer % 3 + 1).CutPower();
    ExpectAllCallsSucceed();
  }
}

TEST_F(ServerPartitionTest, ServerOnAnEmptyDiskIsRepaired) {
  Start(kNeverRebuilds);
  Partition(0, 1);
  GetServer(0).ReplaceDrive({});
  GetServer(0).Start();
  ExpectFileIntact();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_EQ(scenario_->GetView().FindServer(0)->incarnation, 2);
  ExpectFirstIncarnations({1, 2, 3, 4});
  GetServer(2).CutPower();
  ExpectAllCallsSucceed();
}

// A handshake passes such a link, so no relay is chosen.
TEST_F(ServerPartitionTest, ServerOnAnEmptyDiskServesReadsBesideALinkThatDropsLargePackets) {
  Start(kNeverRebuilds);
  scenario_->fabric().DropLargePackets(GetServer(1).host(), GetServer(0).host());
  GetServer(0).ReplaceDrive({});
  GetServer(0).Start();
  const auto bytes = scenario_->Run(scenario_->client().Read(*file_, {kWholeFile}, 1min));
  SF_EXPECT_OK(bytes);
  EXPECT_TRUE(scenario_->RunUntilHealthy());
}

// Neither end of the link can fail over.
TEST_F(ServerPartitionTest, ServerRestartsBesideAnAbsentDisk) {
  Start(kNeverRebuilds);
  GetServer(4).CutPower();
  WaitForFailover(4);
  Partition(0, 1);
  GetServer(0).Kill();
  GetServer(0).Start();
  ExpectAllCallsSucceed();
}

TEST_F(ServerPartitionTest, AnotherServerReplacesARelayThatIsPartitionedToo) {
  Start(kNeverRebuilds);
  for (const ServerId id : {1, 3, 4}) Partition(0, id);
  ASSERT_TRUE(OverwriteAndWaitForReclamation());
  for (const ServerId id : {1, 4}) Partition(2, id);
  scenario_->fabric().Heal(GetServer(0).host(), GetServer(3).host());
  EXPECT_TRUE(OverwriteAndWaitForReclamation());
  ExpectAllCallsSucceed();
  ExpectFirstIncarnations({0, 1, 2, 3, 4});
}

TEST_F(ServerPartitionTest, DomainIsRebuiltWhileTwoOthersArePartitioned) {
  config_.server_count = 12;
  config_.domain_count = 4;
  Start(/*rebuild_delay=*/5s);
  ASSERT_TRUE(scenario_->RunUntilDomainsAreProtected());
  for (const ServerId first : scenario_->ListDomain(0)) {
    for (const ServerId second : scenario_->ListDomain(1)) Partition(first, second);
  }
  for (const ServerId id : scenario_->ListDomain(2)) GetServer(id).CutPower();
  for (const ServerId id : scenario_->ListDomain(2)) ASSERT_NO_FATAL_FAILURE(WaitForRebuild(id));
  ExpectAllCallsSucceed();
}

// A known issue: no relay exists, and only a catch-up reports an unreachable peer.
TEST_F(ServerPartitionTest, SpaceComesBackBesideAServerThatReachesNoPeer) {
  Start(kNeverRebuilds);
  for (const ServerId id : {1, 2, 3, 4}) Partition(0, id);
  test::ExpectKnownFailure(OverwriteAndWaitForReclamation(), /*failure=*/false, /*success=*/true);
  scenario_->fabric().HealAll();
  EXPECT_TRUE(OverwriteAndWaitForReclamation());
}

// A known issue: neither the server nor any acting owner can scan two of the domains.
TEST_F(ServerPartitionTest, ServerThatCrashesInOneHalfOfThePartitionServesReads) {
  config_.server_count = 4;
  Start(kNeverRebuilds);
  for (const ServerId first : {0, 1}) {
    for (const ServerId second : {2, 3}) Partition(first, second);
  }
  GetServer(0).Kill();
  GetServer(0).Start();
  const auto bytes = scenario_->Run(scenario_->client().Read(*file_, {kWholeFile}, 1min));
  test::ExpectKnownFailure(bytes.status().code(), /*failure=*/ETIMEDOUT, /*success=*/0);
  scenario_->fabric().HealAll();
  ExpectAllCallsSucceed();
}

}  // namespace
}  // namespace stripeflow::simulation
