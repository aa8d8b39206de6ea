#include <gmock/gmock.h>

#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// Overwritten data that cannot be freed while a server is unavailable.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 4;
constexpr std::uint64_t kRowSize = kServerCount * kStripeSize;
constexpr std::uint64_t kRowCount = 380;

class BlockedSpaceTest : public testing::Test {
 protected:
  // Fills two servers to over 70% with groups of two members, and pauses one of their holders.
  void FillAndPauseHolder(bool has_failover) {
    ClusterConfig config = {.server_count = kServerCount,
                            .version_lifetime = 15min,
                            .has_failover = has_failover,
                            .rebuild_delay = 1000min};
    config.store.capacity = 24 * config.store.segment_size;
    scenario_.emplace(config);
    scenario_->RunFor(5s);
    file_ = &scenario_->CreateFile();
    for (std::uint64_t row = 0; row < kRowCount; ++row) {
      scenario_->Write(*file_, {row * kRowSize, 2 * kStripeSize});
    }
    scenario_->RunFor(5s);
    GetHolder().SetPaused(true);
  }

  ServerNode& GetHolder() { return scenario_->GetHome(*file_, kRowSize - 1); }
  ShardState GetHolderShard() { return scenario_->GetView().FindServer(GetHolder().id())->shard; }

  // The second member of each group stays live.
  Task<Status> OverwriteFirstMembers(std::uint64_t row_count, Duration timeout) {
    for (std::uint64_t row = 0; row < row_count; ++row) {
      const std::vector<Extent> extents = {{row * kRowSize, kStripeSize}};
      SF_CO_RETURN_IF_ERROR(co_await scenario_->client().Write(*file_, extents, timeout));
    }
    co_return Status();
  }

  void ExpectFileToSurviveLossOfLiveMembers() {
    scenario_->RunFor(1min);
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    SF_EXPECT_OK(AuditProtection(*scenario_));
    scenario_->RepairDisk(scenario_->GetHome(*file_, kStripeSize), {});
    scenario_->Read(*file_, {0, kRowCount * kRowSize}, 1);
  }

  std::optional<Scenario> scenario_;
  TrackedFile* file_ = nullptr;
};

TEST_F(BlockedSpaceTest, StartsTheRebuildBeforeItsDelay) {
  FillAndPauseHolder(/*has_failover=*/true);
  SF_EXPECT_OK(scenario_->Run(OverwriteFirstMembers(kRowCount, 1min)));
  EXPECT_TRUE(GetHolderShard().is_rebuilt);
  GetHolder().SetPaused(false);
  ExpectFileToSurviveLossOfLiveMembers();
}

TEST_F(BlockedSpaceTest, StartsNoRebuildWhileMoreSpaceIsFree) {
  FillAndPauseHolder(/*has_failover=*/true);
  SF_EXPECT_OK(scenario_->Run(OverwriteFirstMembers(kRowCount / 10, 1min)));
  scenario_->RunFor(1min);
  EXPECT_NE(GetHolderShard().acting_owner, kNoServer);
  EXPECT_FALSE(GetHolderShard().is_rebuilt);
}

TEST_F(BlockedSpaceTest, WriteWaitsForTheServerWithoutFailover) {
  FillAndPauseHolder(/*has_failover=*/false);
  const auto writes = scenario_->Start(OverwriteFirstMembers(kRowCount, 2min));
  scenario_->RunFor(90s);
  EXPECT_FALSE(writes->has_value());
  GetHolder().SetPaused(false);
  SF_EXPECT_OK(scenario_->Wait(writes));
  ExpectFileToSurviveLossOfLiveMembers();
}

TEST_F(BlockedSpaceTest, TimeoutNamesTheUnavailableServer) {
  FillAndPauseHolder(/*has_failover=*/false);
  const Status status = scenario_->Run(OverwriteFirstMembers(kRowCount, 20s));
  EXPECT_EQ(status.code(), ETIMEDOUT);
  EXPECT_THAT(status.message(),
              testing::HasSubstr(fmt::format("unavailable server={}", GetHolder().id())));
}

}  // namespace
}  // namespace stripeflow::simulation
