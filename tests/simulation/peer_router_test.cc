#include "redundancy/peers/peer_router.h"

#include "protocol/status_messages.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

class PeerRouterTest : public testing::Test {
 protected:
  PeerRouterTest() { SF_EXPECT_OK(scenario_.Run(CallServer(1s))); }

  Task<Result<ByteVector>> CallServer(Duration timeout) {
    return router_.Call(server_.id(), PingRequest::kType, Encode(PingRequest()), timeout, nullptr);
  }

  Scenario scenario_{{.lease_duration = 10min, .has_failover = false}};
  ServerNode& server_ = *scenario_.servers()[0];
  const ClusterView view_ = scenario_.GetView();
  simulator::Process process_{scenario_.simulator, "caller"};
  PeerRouter router_{process_.loop(), process_.network(), scenario_.cluster_key, view_};
};

TEST_F(PeerRouterTest, ShortTimeoutFailsNoOtherCall) {
  server_.SetPaused(true);
  const auto long_call = scenario_.Start(CallServer(1min));
  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(scenario_.Run(CallServer(2s)).status().code(), ETIMEDOUT);
  server_.SetPaused(false);
  SF_EXPECT_OK(scenario_.Wait(long_call));
}

TEST_F(PeerRouterTest, TimeoutOfTheOnlyCallReplacesAStuckConnection) {
  scenario_.fabric().HoldBytes("caller", server_.host());
  EXPECT_EQ(scenario_.Run(CallServer(2s)).status().code(), ETIMEDOUT);
  SF_EXPECT_OK(scenario_.Run(CallServer(2s)));
}

TEST_F(PeerRouterTest, RepeatedShortTimeoutsReplaceAStuckConnectionBesideALongCall) {
  scenario_.fabric().HoldBytes("caller", server_.host());
  const auto long_call = scenario_.Start(CallServer(4min));
  for (int index = 0; index < 5; ++index)
    EXPECT_EQ(scenario_.Run(CallServer(2s)).status().code(), ETIMEDOUT);
  SF_EXPECT_OK(scenario_.Run(CallServer(2s)));
  EXPECT_EQ(scenario_.Wait(long_call).code(), ENOTCONN);
}

}  // namespace
}  // namespace stripeflow::simulation
