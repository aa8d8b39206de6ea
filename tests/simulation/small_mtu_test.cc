#include "simulation/failover_fixture.h"

// Links between a client and the servers drop only large packets.
namespace stripeflow::simulation {
namespace {

class SmallMtuTest : public FailoverTest {
 protected:
  SmallMtuTest() {
    config_.lease_duration = 10s;
    Start(kNeverRebuilds);
  }
  ~SmallMtuTest() override {
    for (const ServerInfo& server : scenario_->GetView().servers) EXPECT_EQ(server.incarnation, 1);
  }
};

TEST_F(SmallMtuTest, ClientThatSendsNoLargePacketsCausesNoFailover) {
  for (const auto& server : scenario_->servers())
    scenario_->fabric().DropLargePackets(scenario_->clients()[0]->host(), server->host());
  const auto write = scenario_->Start(scenario_->client().Write(*file_, {{0, kStripeSize}}, 1min));
  while (!*write) {
    scenario_->RunFor(1s);
    for (const auto& server : scenario_->servers()) ASSERT_FALSE(IsActing(server->id()));
  }
  scenario_->Write(*file_, kWholeFile);
}

TEST_F(SmallMtuTest, WriteReachesAServerThatReceivesNoLargePackets) {
  scenario_->fabric().DropLargePackets(scenario_->clients()[0]->host(), GetServer(1).host());
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 1min)));
  EXPECT_LT(scenario_->MeasureTime([&] { scenario_->Write(*file_, kWholeFile); }), 1s);
}

TEST_F(SmallMtuTest, ReadFromAServerThatSendsNoLargePacketsEndsBesideSmallCalls) {
  scenario_->fabric().DropLargePackets(GetServer(1).host(), scenario_->clients()[0]->host());
  std::uint64_t small_offset = kFileSize;
  while (scenario_->GetHome(*file_, small_offset).id() != 1) small_offset += kStripeSize;
  const auto read = scenario_->Start(scenario_->client().Read(*file_, {kWholeFile}, 1min));
  while (!*read) {
    std::ignore = scenario_->Run(scenario_->client().Write(*file_, {{small_offset, 1}}, 1min));
    scenario_->RunFor(10ms);
  }
  SF_EXPECT_OK(scenario_->Wait(read));
}

}  // namespace
}  // namespace stripeflow::simulation
