#include "simulation/failover_fixture.h"
#include "support/test_helpers.h"

// The link between a client and server 1 drops only large packets.
namespace stripeflow::simulation {
namespace {

class SmallMtuTest : public FailoverTest {
 protected:
  SmallMtuTest() {
    config_.lease_duration = 10s;
    Start(kNeverRebuilds);
  }
};

TEST_F(SmallMtuTest, ServerThatReceivesNoLargePacketsFailsOver) {
  scenario_->fabric().DropLargePackets(scenario_->clients()[0]->host(), GetServer(1).host());
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 1min)));
  EXPECT_TRUE(IsActing(1));
  ExpectFileIntact();
}

// A known issue: the small replies on each new connection end the server's silence.
TEST_F(SmallMtuTest, ServerThatSendsNoLargePacketsFailsOverBesideSmallCalls) {
  scenario_->fabric().DropLargePackets(GetServer(1).host(), scenario_->clients()[0]->host());
  std::uint64_t small_offset = kFileSize;
  while (scenario_->GetHome(*file_, small_offset).id() != 1) small_offset += kStripeSize;
  const auto read = scenario_->Start(scenario_->client().Read(*file_, {kWholeFile}, 1min));
  while (!*read) {
    std::ignore = scenario_->Run(scenario_->client().Write(*file_, {{small_offset, 1}}, 1min));
    scenario_->RunFor(10ms);
  }
  test::ExpectKnownFailure(scenario_->Wait(read).code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

}  // namespace
}  // namespace stripeflow::simulation
