#include "simulation/failover_fixture.h"
#include "support/test_helpers.h"

// What may start a failover, and what may delay it.
namespace stripeflow::simulation {
namespace {

class FailoverTriggerTest : public FailoverTest {
 protected:
  void StartPools() {
    config_.server_count = 8;
    config_.pool_limits = {4, 4};
    scenario_.emplace(config_);
    const auto is_unlinked = [&] { return !scenario_->GetView().MayShareFile(0, 7); };
    ASSERT_TRUE(scenario_->RunUntil(is_unlinked, 1min, "expected unlinked pools"));
    scenario_->RunFor(3s);
  }

  // Kills server 3, and repeats `change` until that server has failed over.
  Duration MeasureFailoverDuring(const Callback& change) {
    GetServer(3).Kill();
    return scenario_->MeasureTime([&] {
      for (int count = 0; count < 30 && !IsActing(3); ++count) change();
    });
  }

  void RestartServerOfOtherPool() {
    ServerNode& server = GetServer(4 + restart_count_++ % 4);
    server.Kill();
    scenario_->RunFor(700ms);
    server.Start();
    scenario_->RunFor(700ms);
  }

  std::string GetClientHost() { return scenario_->clients()[0]->host(); }
  void ExpectNoFailover() {
    for (const ServerInfo& server : scenario_->GetView().servers)
      EXPECT_EQ(server.incarnation, 1) << "server=" << server.id;
  }

  ServerId restart_count_ = 0;
};

TEST_F(FailoverTriggerTest, AddedServersDelayNoFailover) {
  Start(kNeverRebuilds);
  // A service then sees each of them before its first heartbeat.
  for (const auto& meta : scenario_->metas())
    meta->etcd_options() = {.min_latency = 5ms, .max_latency = 5ms};
  const Duration delay = MeasureFailoverDuring([&] {
    scenario_->AddServer();
    scenario_->RunFor(500ms);
  });
  EXPECT_LT(delay / 1ms, (config_.lease_duration + 4s) / 1ms);
}

TEST_F(FailoverTriggerTest, RestartsInAnotherPoolDelayNoFailover) {
  config_.lease_duration = 10s;
  config_.failover_timeout = 3s;
  StartPools();
  EXPECT_LT(MeasureFailoverDuring([&] { RestartServerOfOtherPool(); }) / 1ms, 8000);
}

TEST_F(FailoverTriggerTest, ClientThatCannotOpenConnectionsMovesNoShard) {
  Start(kNeverRebuilds);
  scenario_->fabric().SetConnectDelay(GetClientHost(), 60min);
  scenario_->fabric().DropConnections(GetClientHost(), GetServer(1).host());
  const Status status = scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 30s));
  EXPECT_EQ(status.code(), ETIMEDOUT);
  ExpectNoFailover();
}

TEST_F(FailoverTriggerTest, ClientThatCannotReachOneServerOfEachPoolReportsTheOneThatItNeeds) {
  StartPools();
  TrackedFile& file = scenario_->CreateFile("/file", 4);
  const ServerId home = scenario_->GetHome(file, 0).id();
  const ServerId other = (home + 4) % 8;
  for (const ServerId id : {home, other})
    scenario_->fabric().Partition(GetClientHost(), GetServer(id).host());
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Write(file, {{0, kStripeSize}}, 30s)));
  EXPECT_EQ(scenario_->GetView().FindServer(other)->incarnation, 1);
}

// A known issue: parity covers only one of the domains, and a client has no relay.
TEST_F(FailoverTriggerTest, ClientThatCannotReachTwoDomainsOfAPoolWrites) {
  Start(kNeverRebuilds);
  for (const ServerId id : {1, 3})
    scenario_->fabric().Partition(GetClientHost(), GetServer(id).host());
  const Status status = scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 1min));
  test::ExpectKnownFailure(status.code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

}  // namespace
}  // namespace stripeflow::simulation
