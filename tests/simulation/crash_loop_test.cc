#include "simulation/failover_fixture.h"
#include "support/known_failure.h"

// Server 1 dies again soon after each restart.
namespace stripeflow::simulation {
namespace {

constexpr Duration kRebuildDelay = 2min;
constexpr Duration kAbsenceDuration = 45s;

class CrashLoopTest : public FailoverTest {
 protected:
  explicit CrashLoopTest(std::uint32_t server_count = 5) {
    config_.server_count = server_count;
    Start(kRebuildDelay);
  }

  void CrashAndRestart() {
    GetServer(1).CutPower();
    WaitForFailover(1);
    scenario_->RunFor(kAbsenceDuration);
    GetServer(1).Start();
  }
  bool WaitForReturn(Duration timeout) {
    return scenario_->RunUntil([this] { return !IsActing(1); }, timeout, "expected the return");
  }
  // The third absence brings their sum above kRebuildDelay.
  void EnterCrashLoop() {
    for (int round = 0; round < 2; ++round) {
      CrashAndRestart();
      ASSERT_TRUE(WaitForReturn(10s));
      scenario_->RunFor(10s);
    }
    CrashAndRestart();
    scenario_->RunFor(20s);
    ASSERT_TRUE(IsActing(1));
  }
};

TEST_F(CrashLoopTest, ServerIsRebuiltAndReturnsAfterTheRebuildDelay) {
  ASSERT_NO_FATAL_FAILURE(EnterCrashLoop());
  EXPECT_TRUE(GetShard(1).is_rebuilt);
  ExpectAllCallsSucceed();
  EXPECT_TRUE(WaitForReturn(kRebuildDelay));
  EXPECT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

TEST_F(CrashLoopTest, ServerTakesItsShardAtMostOnceInEachRebuildDelay) {
  ASSERT_NO_FATAL_FAILURE(EnterCrashLoop());
  int return_count = 0;
  for (Duration elapsed{}; elapsed < 3 * kRebuildDelay; elapsed += 10s) {
    const bool has_returned = !IsActing(1);
    GetServer(1).CutPower();
    if (has_returned) {
      ++return_count;
      WaitForFailover(1);
    }
    GetServer(1).Start();
    scenario_->RunFor(10s);
  }
  EXPECT_GE(return_count, 1);
  EXPECT_LE(return_count, 3);
  ExpectAllCallsSucceed();
}

TEST_F(CrashLoopTest, ServerReturnsAtOnceIfWritesNeedIt) {
  ASSERT_NO_FATAL_FAILURE(EnterCrashLoop());
  for (const ServerId id : {0, 2, 3, 4}) {
    if (id != GetShard(1).acting_owner) GetServer(id).CutPower();
  }
  EXPECT_TRUE(WaitForReturn(15s));
}

TEST_F(CrashLoopTest, ServerReturnsIfAChecksumErrorBlocksItsRebuild) {
  scenario_->FlipBitOfEachRecord(GetServer(2));
  for (int round = 0; round < 3; ++round) {
    CrashAndRestart();
    ASSERT_TRUE(WaitForReturn(30s));
    scenario_->RunFor(10s);
  }
  ExpectFileIntact();
}

TEST_F(CrashLoopTest, ReplacedDiskReturnsAtOnce) {
  ASSERT_NO_FATAL_FAILURE(EnterCrashLoop());
  GetServer(1).ReplaceDrive({});
  GetServer(1).Start();
  EXPECT_TRUE(WaitForReturn(15s));
}

TEST_F(CrashLoopTest, AbsencesWithLongServiceBetweenThemDoNotAddUp) {
  for (int round = 0; round < 4; ++round) {
    CrashAndRestart();
    ASSERT_FALSE(GetShard(1).is_rebuild_due);
    ASSERT_TRUE(WaitForReturn(10s));
    scenario_->RunFor(kRebuildDelay);
  }
}

class NarrowFileCrashLoopTest : public CrashLoopTest {
 protected:
  NarrowFileCrashLoopTest() : CrashLoopTest(/*server_count=*/2) {}
};

TEST_F(NarrowFileCrashLoopTest, ServerReturnsOnceItsRebuildHasStalled) {
  for (int count = 0; count < 2; ++count) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (int round = 0; round < 3; ++round) {
    CrashAndRestart();
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 90s)));
  }
}

// A known issue. See journal/bugs/crash-loop-prevents-rebuild.md.
TEST_F(NarrowFileCrashLoopTest, WriteDoesNotWaitForTheRebuildOfARunningServer) {
  for (int count = 0; count < 2; ++count) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (int round = 0; round < 2; ++round) {
    CrashAndRestart();
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 10s)));
  }
  CrashAndRestart();
  const Status status = scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 10s));
  test::ExpectKnownFailure(status.code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

}  // namespace
}  // namespace stripeflow::simulation
