#include "simulation/failover_fixture.h"

// A file is created during the failover of server 1, which becomes its spare. Client 0 has a view
// from before that, and client 1 has none yet.
namespace stripeflow::simulation {
namespace {

class AbsentSpareTest : public FailoverTest {
 protected:
  AbsentSpareTest() {
    Start(kNeverRebuilds);
    GetServer(1).CutPower();
    WaitForFailover(1);
    new_file_ = &scenario_->CreateFile("/new");
    EXPECT_EQ(new_file_->handle.layout.servers.back(), 1);
    scenario_->Write(*new_file_, kWholeFile);
  }

  Result<std::uint64_t> QuerySize(TrackedFile& file, std::size_t client_index, Duration timeout) {
    return scenario_->Run(scenario_->client(client_index).GetSize(file, timeout));
  }

  TrackedFile* new_file_ = nullptr;
};

TEST_F(AbsentSpareTest, SizeQueryDoesNotWaitAfterTheLossOfTheActingOwner) {
  GetServer(GetShard(1).acting_owner).CutPower();
  SF_EXPECT_OK(QuerySize(*new_file_, 1, 1s));
  scenario_->RunFor(5 * config_.lease_duration);
  SF_EXPECT_OK(QuerySize(*new_file_, 1, 1s));
  EXPECT_EQ(QuerySize(*file_, 1, 20s).status().code(), ETIMEDOUT);
}

TEST_F(AbsentSpareTest, SizeQueryOfAClientThatHasMissedTheFailoverEnds) {
  GetServer(GetShard(1).acting_owner).CutPower();
  SF_EXPECT_OK(QuerySize(*new_file_, 0, 10s));
}

TEST_F(AbsentSpareTest, SizeQueryWaitsForASpareThatHasReturnedSinceTheCreation) {
  GetServer(GetShard(1).acting_owner).SetPaused(true);
  SF_EXPECT_OK(QuerySize(*new_file_, 1, 1s));
  GetServer(GetShard(1).acting_owner).SetPaused(false);
  GetServer(1).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  GetServer(1).CutPower();
  WaitForFailover(1);
  scenario_->Write(*new_file_, {kFileSize, kFileSize});
  GetServer(GetShard(1).acting_owner).CutPower();
  EXPECT_EQ(QuerySize(*new_file_, 1, 20s).status().code(), ETIMEDOUT);
}

}  // namespace
}  // namespace stripeflow::simulation
