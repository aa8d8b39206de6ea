#include <gmock/gmock.h>

#include "protocol/peer_messages.h"
#include "simulation/failover_fixture.h"

// Checksum errors destroy one fragment and its parity, and a read finds that.
namespace stripeflow::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Extent kFirstUnit = {0, kStripeSize};

class LossMarkTest : public FailoverTest {
 protected:
  void StartWithEmptyFile(Duration rebuild_delay = kNeverRebuilds) {
    Start(rebuild_delay);
    file_ = &scenario_->CreateFile("/lost");
  }
  ServerNode& GetHome() { return scenario_->GetHome(*file_, 0); }

  void WriteAndLoseFirstUnit() {
    scenario_->Write(*file_, kFirstUnit);
    scenario_->RunFor(10s);
    for (const auto& server : scenario_->servers()) {
      if (server->store() == nullptr) continue;
      const auto fragments = scenario_->Run(server->store()->ListFragments(file_->id(), {}, 10));
      for (const StoredFragment& stored : *fragments) scenario_->FlipBit(*server, stored.address);
      const auto groups = scenario_->Run(server->store()->ListGroups(file_->id(), 0, 10));
      for (const StoredGroup& stored : *groups) scenario_->FlipBit(*server, stored.address);
    }
    scenario_->history.allowances().has_lost_data = true;
    ASSERT_EQ(ReadFirstUnit().code(), EIO);
    ASSERT_THAT(ListDamagedFiles(), ElementsAre(file_->id()));
  }
  Status ReadFirstUnit() {
    return scenario_->Run(scenario_->client().Read(*file_, {kFirstUnit}, kLongTimeout)).status();
  }
  // A clean stop starts no repair, which could find the loss again.
  void RestartRunningServers() {
    for (const auto& server : scenario_->servers()) {
      if (server->store() == nullptr) continue;
      server->RequestStop();
      ASSERT_TRUE(scenario_->RunUntil([&] { return server->exit_status().has_value(); }, 1min,
                                      "expected the server to exit"));
      server->Start();
      scenario_->RunFor(5s);
    }
  }
  std::set<FileId> ListDamagedFiles() {
    std::set<FileId> files;
    for (const auto& server : scenario_->servers()) {
      if (server->store() == nullptr) continue;
      const auto page =
          scenario_->Run(scenario_->CallServer(*server, ListDamagedRequest(), TimePoint::max()));
      SF_EXPECT_OK(page);
      if (page.ok()) files.insert(page->files.begin(), page->files.end());
    }
    return files;
  }
};

TEST_F(LossMarkTest, FileIsListedAcrossRestartsUntilItIsOverwritten) {
  for (const Redundancy redundancy : {Redundancy::kNone, Redundancy::kParity}) {
    config_.redundancy = redundancy;
    StartWithEmptyFile();
    WriteAndLoseFirstUnit();
    RestartRunningServers();
    EXPECT_THAT(ListDamagedFiles(), ElementsAre(file_->id()));
    scenario_->Write(*file_, kFirstUnit);
    EXPECT_THAT(ListDamagedFiles(), IsEmpty());
    RestartRunningServers();
    EXPECT_THAT(ListDamagedFiles(), IsEmpty());
  }
}

TEST_F(LossMarkTest, FileIsListedAfterAFailoverOfItsHome) {
  StartWithEmptyFile();
  WriteAndLoseFirstUnit();
  GetHome().CutPower();
  WaitForFailover(GetHome().id());
  scenario_->RunFor(5s);
  EXPECT_THAT(ListDamagedFiles(), ElementsAre(file_->id()));
}

TEST_F(LossMarkTest, LossInARebuiltShardIsListedAfterARestartOfItsActingOwner) {
  StartWithEmptyFile(/*rebuild_delay=*/0s);
  GetHome().CutPower();
  WaitForRebuild(GetHome().id());
  WriteAndLoseFirstUnit();
  RestartRunningServers();
  EXPECT_THAT(ListDamagedFiles(), ElementsAre(file_->id()));
}

TEST_F(LossMarkTest, TransientReadErrorsAreNotListedAfterARestart) {
  Start(kNeverRebuilds);
  const auto set_error_probability = [&](double probability) {
    for (const auto& server : scenario_->servers())
      server->InjectIoErrors(&simulator::DriveOptions::read_error_probability, probability);
  };
  set_error_probability(1);
  EXPECT_EQ(ReadFirstUnit().code(), EIO);
  set_error_probability(0);
  RestartRunningServers();
  EXPECT_THAT(ListDamagedFiles(), IsEmpty());
}

}  // namespace
}  // namespace stripeflow::simulation
