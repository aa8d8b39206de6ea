#include "meta/membership/guarantees.h"
#include "simulation/failover_fixture.h"

// Failovers before the end of the lease, with the default durations. Times are virtual.
namespace stripeflow::simulation {
namespace {

class ShortLeaseTest : public FailoverTest {
 protected:
  ShortLeaseTest() {
    config_.server_count = 10;
    config_.domain_count = 5;
    config_.lease_duration = 10s;
    config_.failover_timeout = {};
  }

  void StartWithGuarantors() {
    Start(kNeverRebuilds);
    scenario_->RunFor(5s);
  }
  Duration MeasureWrite() {
    return scenario_->MeasureTime([&] { scenario_->Write(*file_, kWholeFile); });
  }
  std::vector<ServerId> ListGuarantors(ServerId id) {
    const auto record =
        scenario_->ReadEtcdValue<SetGuarantorsRequest>(meta::kGuarantors.GetKey(id));
    std::vector<ServerId> ids;
    ids.reserve(record.guarantors.size());
    for (const ServerIncarnation guarantor : record.guarantors) ids.push_back(guarantor.server);
    return ids;
  }
  void SetMetasPaused(bool is_paused) {
    for (const auto& meta : scenario_->metas()) meta->SetPaused(is_paused);
  }
  void ExpectFullRateFor(Duration duration) {
    const TimePoint end_time = scenario_->simulator.Now() + duration;
    while (scenario_->simulator.Now() < end_time) {
      for (const auto& server : scenario_->servers())
        ASSERT_NE(server->GetStatus().state, ServerState::kNoLease) << server->host();
      EXPECT_LT(MeasureWrite() / 1ms, 500);
      scenario_->RunFor(100ms);
    }
  }
  void ExpectNoFailover() {
    scenario_->RunFor(config_.lease_duration);
    for (const ServerInfo& server : scenario_->GetView().servers)
      EXPECT_EQ(server.incarnation, 1) << "server=" << server.id;
  }
};

TEST_F(ShortLeaseTest, KilledHostFailsOverBeforeItsLeasesEnd) {
  StartWithGuarantors();
  for (const ServerId id : scenario_->ListDomain(1)) GetServer(id).Kill();
  EXPECT_LT(MeasureWrite() / 1ms, 8000);
  ExpectAllCallsSucceed();
}

TEST_F(ShortLeaseTest, SilentHostFailsOverBeforeItsLeasesEnd) {
  StartWithGuarantors();
  for (const ServerId id : scenario_->ListDomain(1)) GetServer(id).CutPower();
  EXPECT_LT(MeasureWrite() / 1ms, 8000);
  ExpectAllCallsSucceed();
}

TEST_F(ShortLeaseTest, IsolatedServerStopsAnsweringBeforeItsShardMoves) {
  StartWithGuarantors();
  scenario_->fabric().SetIsolated(GetServer(1).host(), true);
  const auto has_expired = [&] {
    return scenario_->ReadEtcdValue<meta::ServerRecord>(meta::kServers.GetKey(1)).is_expired;
  };
  const Duration delay =
      scenario_->MeasureTime([&] { scenario_->RunUntil(has_expired, 1min, "expected an expiry"); });
  EXPECT_LT(delay / 1ms, config_.lease_duration / 2 / 1ms);
  EXPECT_EQ(GetServer(1).GetStatus().state, ServerState::kNoLease);
}

TEST_F(ShortLeaseTest, GuaranteeIsRefusedAfterTheRevocation) {
  StartWithGuarantors();
  for (const auto& meta : scenario_->metas())
    scenario_->fabric().Partition(GetServer(1).host(), meta->host());
  GetServer(1).SetPaused(true);
  WaitForFailover(1);
  GetServer(1).SetPaused(false);
  for (int step = 0; step < 20; ++step) {
    scenario_->RunFor(100ms);
    ASSERT_EQ(GetServer(1).GetStatus().state, ServerState::kNoLease);
  }
}

TEST_F(ShortLeaseTest, OpenFilesKeepTheirRateWithoutTheMetadataServices) {
  StartWithGuarantors();
  SetMetasPaused(true);
  ExpectFullRateFor(8s);
  SetMetasPaused(false);
  ExpectNoFailover();
}

TEST_F(ShortLeaseTest, OneGuarantorKeepsTheShardOfAServerThatIsCutOffFromEtcd) {
  StartWithGuarantors();
  ASSERT_EQ(ListGuarantors(1), (std::vector<ServerId>{2, 3, 4}));
  for (const auto& meta : scenario_->metas())
    scenario_->fabric().Partition(GetServer(1).host(), meta->host());
  for (const ServerId id : {2, 3})
    scenario_->fabric().Partition(GetServer(1).host(), GetServer(id).host());
  for (int step = 0; step < 80; ++step) {
    scenario_->RunFor(100ms);
    ASSERT_NE(GetServer(1).GetStatus().state, ServerState::kNoLease);
  }
  scenario_->fabric().HealAll();
  ExpectNoFailover();
}

TEST_F(ShortLeaseTest, PauseBelowTheTimeoutMovesNoShard) {
  StartWithGuarantors();
  for (int count = 0; count < 3; ++count) {
    GetServer(1).SetPaused(true);
    scenario_->RunFor(2s);
    GetServer(1).SetPaused(false);
    scenario_->RunFor(config_.lease_duration + 300ms);
  }
  ExpectNoFailover();
}

TEST_F(ShortLeaseTest, PauseOfAllServersMovesNoShard) {
  StartWithGuarantors();
  for (const auto& server : scenario_->servers()) server->SetPaused(true);
  scenario_->RunFor(7s);
  for (const auto& server : scenario_->servers()) {
    server->SetPaused(false);
    scenario_->RunFor(100ms);
  }
  ExpectNoFailover();
}

TEST_F(ShortLeaseTest, ServersThatWerePausedTogetherResumeWithoutTheMetadataServices) {
  StartWithGuarantors();
  SetMetasPaused(true);
  for (const auto& server : scenario_->servers()) server->SetPaused(true);
  scenario_->RunFor(4s);
  for (const auto& server : scenario_->servers()) server->SetPaused(false);
  scenario_->RunFor(500ms);
  ExpectFullRateFor(3s);
  SetMetasPaused(false);
  ExpectNoFailover();
}

TEST_F(ShortLeaseTest, RestartedGuarantorIsNamedAgain) {
  StartWithGuarantors();
  GetServer(2).Kill();
  GetServer(2).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(5s);
  GetServer(1).CutPower();
  EXPECT_LT(MeasureWrite() / 1ms, 8000);
}

}  // namespace
}  // namespace stripeflow::simulation
