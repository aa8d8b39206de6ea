#include "simulation/failover_fixture.h"

// A file in two failure domains can be neither written nor rebuilt after the loss of one.
namespace stripeflow::simulation {
namespace {

class TwoDomainFileTest : public FailoverTest {
 protected:
  TwoDomainFileTest() {
    config_.server_count = 4;
    config_.lease_duration = 10s;
  }

  // Creates `file_`, and calls `end_outage` a second after the start of that call.
  void CreateFileDuringOutage(Callback end_outage) {
    Timer timer(scenario_->control_meta().loop());
    timer.StartAfter(1s, std::move(end_outage));
    file_ = &scenario_->CreateFile("/new");
    scenario_->RunFor(2s);
    ASSERT_TRUE(scenario_->RunUntilHealthy());
  }
  void ExpectFileToSurviveLoss() {
    ASSERT_GE(file_->handle.layout.servers.size(), 3);
    scenario_->Write(*file_, kWholeFile);
    ServerNode& home = scenario_->GetHome(*file_, 0);
    home.CutPower();
    ExpectAllCallsSucceed();
    WaitForRebuild(home.id());
  }
  void SetDraining(ServerId id, bool is_draining) {
    const SetDrainingRequest request{id, is_draining};
    SF_EXPECT_OK(scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max())));
  }
};

TEST_F(TwoDomainFileTest, IsNotCreatedWhileTwoServersRestart) {
  for (const bool is_clean_stop : {false, true}) {
    SCOPED_TRACE(fmt::format("is_clean_stop={}", is_clean_stop));
    Start(/*rebuild_delay=*/1min);
    for (const ServerId id : {0, 1})
      is_clean_stop ? GetServer(id).RequestStop() : GetServer(id).Kill();
    scenario_->RunFor(kHeartbeatInterval);
    CreateFileDuringOutage([&] {
      for (const ServerId id : {0, 1}) GetServer(id).Start();
    });
    ExpectFileToSurviveLoss();
  }
}

TEST_F(TwoDomainFileTest, IsNotCreatedWhileTwoServersCannotReachTheMetadataServices) {
  Start(/*rebuild_delay=*/1min);
  for (const auto& meta : scenario_->metas()) {
    for (const ServerId id : {0, 1})
      scenario_->fabric().Partition(GetServer(id).host(), meta->host());
  }
  scenario_->RunFor(config_.lease_duration / 2);
  CreateFileDuringOutage([&] { scenario_->fabric().HealAll(); });
  ExpectFileToSurviveLoss();
}

TEST_F(TwoDomainFileTest, IsNotCreatedDuringALongOutageOfTwoServers) {
  Start(/*rebuild_delay=*/1min);
  for (const ServerId id : {0, 1}) GetServer(id).Kill();
  scenario_->RunFor(3 * config_.lease_duration);
  CreateFileDuringOutage([&] {
    for (const ServerId id : {0, 1}) GetServer(id).Start();
  });
  ExpectFileToSurviveLoss();
}

TEST_F(TwoDomainFileTest, IsCreatedOnceTwoLostServersAreDraining) {
  Start(kNeverRebuilds);
  for (const ServerId id : {0, 1}) GetServer(id).Kill();
  scenario_->RunFor(kHeartbeatInterval);
  for (const ServerId id : {0, 1}) SetDraining(id, true);
  const Duration delay = scenario_->MeasureTime([&] { file_ = &scenario_->CreateFile("/new"); });
  EXPECT_LT(delay / 1ms, (config_.lease_duration + 2s) / 1ms);
  scenario_->Write(*file_, kWholeFile);
  ExpectAllCallsSucceed();
}

TEST_F(TwoDomainFileTest, DoesNotStopTheRebuildOfLaterFiles) {
  // More than the rebuild processes concurrently.
  constexpr int kFileCount = 130;
  Start(/*rebuild_delay=*/0s);
  for (const ServerId id : {2, 3}) SetDraining(id, true);
  for (int index = 0; index < kFileCount; ++index)
    scenario_->Write(scenario_->CreateFile(fmt::format("/{}", index)), {0, 2 * kStripeSize});
  for (const ServerId id : {2, 3}) SetDraining(id, false);
  file_ = &scenario_->CreateFile("/later");
  scenario_->Write(*file_, kWholeFile);
  GetServer(0).CutPower();
  WaitForFailover(0);
  scenario_->RunFor(1min);
  std::uint64_t rebuilt_size = 0;
  for (const ServerId id : {1, 2, 3}) {
    const auto fragments =
        scenario_->Run(GetServer(id).store()->ListFragments(file_->id(), {}, kFileSize));
    for (const StoredFragment& stored : *fragments) {
      if (stored.entry.fragment.home == 0) rebuilt_size += stored.entry.fragment.GetSize();
    }
  }
  EXPECT_EQ(rebuilt_size, kFileSize / config_.server_count);
  EXPECT_FALSE(GetShard(0).is_rebuilt);
}

}  // namespace
}  // namespace stripeflow::simulation
