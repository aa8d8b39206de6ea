#include "cluster_redundancy/modeled_file.h"

// The default failover timeout of 3 s, which TestCluster otherwise raises. On a loaded machine, any
// server may fail over with it, so these tests wait only for events that follow in any case.
namespace stripeflow::test {
namespace {

constexpr std::uint32_t kLostServer = 1;

class DefaultFailoverTest : public testing::Test {
 protected:
  DefaultFailoverTest()
      : cluster_({"--servers", "5", "--failover-timeout", "3s"}),
        load_(cluster_.Connect(), 2, 1 * kMiB) {
    load_.WaitForOperations(20);
  }

  void ExpectFailover() {
    EXPECT_TRUE(WaitUntil(
        [this] { return cluster_.GetStatus()["servers"][kLostServer]["state"] == "failed-over"; }));
    load_.WaitForOperations(20);
  }
  void ExpectRecovery() {
    load_.WaitForOperations(20);
    load_.Stop();
    cluster_.WaitUntilHealthy();
    EXPECT_TRUE(load_.Verify(cluster_.Connect()));
  }

  const TestCluster cluster_;
  RandomLoad load_;
};

TEST_F(DefaultFailoverTest, KilledServerFailsOverAndReturns) {
  cluster_.Kill(Server(kLostServer));
  ExpectFailover();
  cluster_.Start(Server(kLostServer));
  ExpectRecovery();
}

TEST_F(DefaultFailoverTest, ServerThatDiesDuringAnOutageOfTheMetadataServicesFailsOverAfterIt) {
  const std::vector<ProcessName> services = cluster_.directory().ListProcesses(Role::kMeta);
  for (const ProcessName service : services) cluster_.Kill(service);
  cluster_.Kill(Server(kLostServer));
  for (const ProcessName service : services) cluster_.Start(service);
  ExpectFailover();
  cluster_.Start(Server(kLostServer));
  ExpectRecovery();
}

TEST_F(DefaultFailoverTest, PausedServerFailsOverAndReturns) {
  cluster_.Pause(Server(kLostServer));
  ExpectFailover();
  cluster_.Resume(Server(kLostServer));
  ExpectRecovery();
}

}  // namespace
}  // namespace stripeflow::test
