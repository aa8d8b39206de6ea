#include "support/test_helpers.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class WitnessQuorumTest : public MetaFixture {
 protected:
  // Starts one server for each entry, which is the time that its disk needs for a position.
  void StartWitnesses(const std::vector<Duration>& save_times) {
    StartServers(save_times.size());
    ConnectWitnesses(save_times);
    simulator_.RunFor(2s);
  }

  void ConnectWitnesses(const std::vector<Duration>& save_times) {
    saved_changes_.resize(save_times.size());
    for (ServerId server = 0; server < save_times.size(); ++server) {
      witnesses_.push_back(StartClient(fmt::format("witness{}", server), 0));
      tasks_.Spawn(ExchangePositions(server, save_times[server]));
    }
  }

  Task<> ExchangePositions(ServerId server, Duration save_time) {
    MetaClient& meta = witnesses_[server]->meta;
    for (EtcdPosition position;;) {
      const ExchangeEtcdPositionRequest request{position, server, saved_changes_[server]};
      const auto reply = co_await meta.Call(request, GetDeadline());
      position = reply->position;
      if (!reply->requires_save) continue;
      saved_database_ = database_;
      co_await SleepFor(meta.loop(), save_time);
      saved_changes_[server] = position.last_change;
    }
  }

  Duration MeasureCreate() {
    const TimePoint start_time = simulator_.Now();
    const CreateRequest request{.path = {.path = "/new"}, .type = FileType::kDirectory};
    EXPECT_TRUE(RunTask(creator_->meta.Call(request, GetDeadline())).ok());
    return simulator_.Now() - start_time;
  }

  std::size_t CountWitnessesOfCreate() {
    const Revision revision =
        database_.Apply({.reads = {kEntries.GetRange()}})->ranges[0].entries.at(0).revision;
    return std::ranges::count_if(
        saved_changes_, [&](const EtcdChange& change) { return change.revision >= revision; });
  }

  const std::unique_ptr<ClientProcess> creator_ = StartClient("creator", 0);
  std::vector<std::unique_ptr<ClientProcess>> witnesses_;
  std::vector<EtcdChange> saved_changes_;
  MemoryDatabase saved_database_;  // Includes every position that a server has saved.
  TaskScope tasks_;
};

TEST_F(WitnessQuorumTest, AChangeWaitsForAMajorityButNotForTheSlowestDisk) {
  StartWitnesses({60min, 100ms, 200ms, 300ms});
  EXPECT_LT(MeasureCreate(), 500ms);
  EXPECT_EQ(CountWitnessesOfCreate(), 3);
}

TEST_F(WitnessQuorumTest, AChangeWaitsForOneDiskIfAllAreSlow) {
  StartWitnesses({60min, 5s, 60min});
  EXPECT_LT(MeasureCreate(), 7s);
  EXPECT_EQ(CountWitnessesOfCreate(), 1);
}

TEST_F(WitnessQuorumTest, AChangeWaitsForLiveServersThatHaveNotConnectedYet) {
  ASSERT_TRUE(StartService(0, {.expects_position_keepers = true}).ok());
  StartServers(3);
  simulator_.ScheduleAfter(500ms, [this] { ConnectWitnesses({10ms, 20ms, 30ms}); });
  EXPECT_LT(MeasureCreate(), 1s);
  EXPECT_GE(CountWitnessesOfCreate(), 2);
}

TEST_F(WitnessQuorumTest, TheFlushesForAChangeDoNotGrowWithTheCluster) {
  StartWitnesses(std::vector<Duration>(32, 10ms));
  EXPECT_LT(MeasureCreate(), 100ms);
  EXPECT_GE(CountWitnessesOfCreate(), 4);
  simulator_.RunFor(2s);
  EXPECT_LE(CountWitnessesOfCreate(), 5);
}

// A known issue. After a power loss of all hosts, etcd's members need to reach only the saved
// position, but a server has stored the revision of a later heartbeat.
TEST_F(WitnessQuorumTest, TheLossOfEntriesPastTheSavedPositionIsNoRollback) {
  StartWitnesses({10ms, 10ms, 10ms});
  auto heartbeats = std::exchange(heartbeats_, {});
  MeasureCreate();
  const Result<HeartbeatReply> reply = Call(heartbeats[0]);
  ASSERT_TRUE(reply.ok() && reply->AdvancesWitness(heartbeats[0].witness));
  heartbeats[0].witness = {reply->generation, reply->lease_revision};
  tasks_.CancelAll();
  database_ = saved_database_;
  database_.ElectLeader();
  for (std::size_t index = 0; index < kServiceCount; ++index)
    ASSERT_TRUE(StartService(index, {}).ok());
  heartbeats_ = heartbeats;
  simulator_.RunFor(2 * kHeartbeatInterval);
  test::ExpectKnownFailure(LookUp("/new").status().code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

// The silent servers could be the four that have saved the last change.
TEST_F(WitnessQuorumTest, SixOfTenServersConfirmOnlyAfterALeaseDuration) {
  StartServers(10);
  std::erase_if(heartbeats_, [](const auto& entry) { return entry.first < 4; });
  simulator_.RunFor(100ms);
  database_.ElectLeader();
  const TimePoint start_time = simulator_.Now();
  EXPECT_TRUE(LookUp("/").ok());
  EXPECT_GT(simulator_.Now() - start_time, ClusterSettings().GetLeaseDuration());
}

}  // namespace
}  // namespace stripeflow::meta
