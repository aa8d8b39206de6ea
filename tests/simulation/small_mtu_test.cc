#include "simulation/failover_fixture.h"
#include "support/test_helpers.h"

// Links between a client and the servers drop only large packets.
namespace stripeflow::simulation {
namespace {

class SmallMtuTest : public FailoverTest {
 protected:
  SmallMtuTest() {
    config_.lease_duration = 10s;
    Start(kNeverRebuilds);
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
}

// Known issues: the small replies on each new connection end the server's silence.
TEST_F(SmallMtuTest, ServerThatReceivesNoLargePacketsFailsOver) {
  scenario_->fabric().DropLargePackets(scenario_->clients()[0]->host(), GetServer(1).host());
  const Status status = scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 1min));
  test::ExpectKnownFailure(status.code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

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
