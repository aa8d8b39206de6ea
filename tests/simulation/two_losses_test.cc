#include "simulation/failover_fixture.h"

// Two absent domains with two parities. A scenario fails on any wrong byte or size.
namespace stripeflow::simulation {
namespace {

class TwoLossesTest : public FailoverTest {
 protected:
  TwoLossesTest() { config_.parity_count = 2; }

  void FailOver(const std::vector<ServerId>& ids) {
    for (const ServerId id : ids) GetServer(id).CutPower();
    for (const ServerId id : ids) WaitForFailover(id);
  }
  void StartOnEmptyDisks(const std::vector<ServerId>& ids) {
    for (const ServerId id : ids) GetServer(id).ReplaceDrive({});
    for (const ServerId id : ids) GetServer(id).Start();
  }
  // Shows that the data of a healthy cluster has both parities again.
  void ExpectFileToSurviveLossOf(const std::vector<ServerId>& ids) {
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    StartOnEmptyDisks(ids);
    ExpectFileIntact();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    ExpectFileIntact();
  }
};

TEST_F(TwoLossesTest, TwoDeadHostsDelayCallsByOneLease) {
  config_.server_count = 10;
  config_.domain_count = 5;
  ExpectOneLeaseOfDelay([&] {
    for (const ServerId id : {0, 1, 5, 6}) GetServer(id).CutPower();
  });
  TrackedFile& later_file = scenario_->CreateFile("/later");
  scenario_->Write(later_file, kWholeFile);
  EXPECT_EQ(scenario_->Read(later_file, kWholeFile, 1).size(), kFileSize);
}

TEST_F(TwoLossesTest, HostOfAnActingOwnerFailsOverToo) {
  Start(kNeverRebuilds);
  FailOver({1});
  ExpectAllCallsSucceed();
  const ServerId host = GetShard(1).acting_owner;
  FailOver({host});
  ExpectAllCallsSucceed();
  EXPECT_NE(GetShard(1).acting_owner, host);
}

TEST_F(TwoLossesTest, OverlappingRebuildsRestoreBothParities) {
  config_.server_count = 7;
  Start(0s);
  for (const std::vector<ServerId>& ids : {std::vector<ServerId>{0, 3}, {4, 6}}) {
    FailOver(ids);
    ExpectAllCallsSucceed();
    for (const ServerId id : ids) WaitForRebuild(id);
  }
  FailOver({1, 5});
  ExpectFileIntact();
}

TEST_F(TwoLossesTest, ServersReturnInTurnOnOldOrEmptyDisks) {
  for (const int empty_disks : {0, 1, 2, 3}) {
    SCOPED_TRACE(empty_disks);
    Start(kNeverRebuilds);
    FailOver({0, 1});
    for (const ServerId id : {0, 1}) {
      ExpectAllCallsSucceed();
      if ((empty_disks >> id & 1) != 0) GetServer(id).ReplaceDrive({});
      GetServer(id).Start();
      ASSERT_TRUE(scenario_->RunUntil([&] { return !IsActing(id); }, 1min, "expected a return"));
    }
    ExpectAllCallsSucceed();
    ExpectFileToSurviveLossOf({2, 4});
  }
}

TEST_F(TwoLossesTest, ThirdServerRestartsAfterAPowerLossBesideTwoAbsentOnes) {
  config_.server_count = 6;
  Start(kNeverRebuilds);
  FailOver({0, 1});
  ExpectAllCallsSucceed();
  GetServer(2).CutPower();
  GetServer(2).Start();
  ExpectAllCallsSucceed();
}

TEST_F(TwoLossesTest, ThirdAbsentServerMakesCallsWaitUntilOneReturns) {
  config_.server_count = 7;
  Start(kNeverRebuilds);
  FailOver({0, 1});
  ExpectAllCallsSucceed();
  GetServer(2).CutPower();
  ExpectReadToTimeOut();
  EXPECT_FALSE(IsActing(2));
  GetServer(2).Start();
  ExpectAllCallsSucceed();
}

// Each scan skips the absent server before it learns of the other empty disk.
TEST_F(TwoLossesTest, TwoEmptyDisksWaitForAnAbsentOneAndLoseNothing) {
  Start(kNeverRebuilds);
  // The groups of small writes have all pairs of holders.
  for (std::uint64_t offset = 0; offset < kFileSize; offset += kStripeSize)
    scenario_->Write(*file_, {offset, kStripeSize});
  FailOver({0});
  for (const ServerId id : {1, 2}) GetServer(id).options().accepts_data_loss = true;
  StartOnEmptyDisks({1, 2});
  scenario_->RunFor(10s);
  for (std::uint64_t offset = 0; offset < kFileSize; offset += kStripeSize) {
    if (scenario_->GetHome(*file_, offset).id() != 1) continue;
    const auto bytes =
        scenario_->Run(scenario_->client().Read(*file_, {{offset, kStripeSize}}, 1s));
    EXPECT_EQ(bytes.status().code(), ETIMEDOUT);
  }
  GetServer(0).Start();
  ExpectFileIntact();
  ExpectFileToSurviveLossOf({3, 4});
}

TEST_F(TwoLossesTest, ThirdEmptyDiskWaitsUntilTheLossIsAccepted) {
  config_.server_count = 6;
  Start(kNeverRebuilds);
  FailOver({0, 1});
  ExpectAllCallsSucceed();
  StartOnEmptyDisks({2});
  ExpectReadToTimeOut();
  EXPECT_EQ(GetServer(2).GetStatus().state, ServerState::kStarting);
  scenario_->history.allowances().has_lost_data = true;
  StartOnEmptyDisks({0, 1, 2});
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (std::uint64_t offset = 0; offset < kFileSize / 2; offset += kStripeSize) {
    const auto bytes =
        scenario_->Run(scenario_->client().Read(*file_, {{offset, kStripeSize}}, kLongTimeout));
    EXPECT_EQ(bytes.status().code(), scenario_->GetHome(*file_, offset).id() <= 2 ? EIO : 0);
  }
}

}  // namespace
}  // namespace stripeflow::simulation
