#include "net/service.h"
#include "simulation/scenario.h"

// A client's connections on a slow network and after an outage.
namespace stripeflow::simulation {
namespace {

class ConnectionTest : public RedundancyTest {
 protected:
  static constexpr Extent kAllServers = {0, 4 * kStripeSize};

  static const std::string& GetClientHost(const Scenario& scenario) {
    return scenario.clients()[0]->host();
  }
};
SF_INSTANTIATE_REDUNDANCY_TEST(ConnectionTest);

TEST_P(ConnectionTest, SlowConnectionAttemptIsNotDiscarded) {
  for (const Duration delay : {6s, 12s, 25s}) {
    Scenario scenario(config_);
    TrackedFile& file = scenario.CreateFile();
    scenario.fabric().SetConnectDelay(GetClientHost(scenario), delay);
    const Duration time = scenario.MeasureTime([&] { scenario.Write(file, kAllServers); });
    EXPECT_LT(time / 1ms, (delay + 1s) / 1ms);
  }
}

// The delay stands for the kernel's backoff of an attempt that began during the outage.
TEST_P(ConnectionTest, AttemptInBackoffDoesNotOutlastTheOutage) {
  for (const Duration outage : {1s, 5s, 11s, 21s}) {
    Scenario scenario(config_);
    TrackedFile& file = scenario.CreateFile();
    scenario.fabric().SetConnectDelay(GetClientHost(scenario), 1min);
    const auto write = scenario.Start(scenario.client().Write(file, {kAllServers}, kLongTimeout));
    scenario.RunFor(outage);
    scenario.fabric().SetConnectDelay(GetClientHost(scenario), 0s);
    EXPECT_LT(scenario.MeasureTime([&] { SF_EXPECT_OK(scenario.Wait(write)); }) / 1ms, 4500);
  }
}

// The held bytes stand for the kernel's backoff of a retransmission.
TEST_P(ConnectionTest, ConnectionInBackoffIsReplacedWhenTheOutageEnds) {
  config_.has_failover = false;  // Otherwise the write would stop using this connection.
  for (const Duration outage : {7s, 13s, 21s}) {
    Scenario scenario(config_);
    TrackedFile& file = scenario.CreateFile();
    scenario.Write(file, kAllServers);
    const std::string& home = scenario.GetHome(file, 0).host();
    scenario.fabric().HoldBytes(GetClientHost(scenario), home);
    scenario.fabric().Partition(GetClientHost(scenario), home);
    const auto write = scenario.Start(scenario.client().Write(file, {kAllServers}, kLongTimeout));
    scenario.RunFor(outage);
    scenario.fabric().Heal(GetClientHost(scenario), home);
    EXPECT_LT(scenario.MeasureTime([&] { SF_EXPECT_OK(scenario.Wait(write)); }) / 1ms, 1000);
  }
}

TEST_P(ConnectionTest, DelayedPacketsCostNoRetry) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kAllServers);
  scenario.fabric().SetIsolated(GetClientHost(scenario), true);
  const auto write = scenario.Start(scenario.client().Write(file, {kAllServers}, kLongTimeout));
  scenario.RunFor(25s);
  scenario.fabric().HealAll();
  EXPECT_LT(scenario.MeasureTime([&] { SF_EXPECT_OK(scenario.Wait(write)); }) / 1ms, 500);
  if (GetParam() == Redundancy::kNone) {
    EXPECT_EQ(scenario.client().statistics().retry_count, 0U);
  }
}

// No reply arrives for 16 s, and the probe waits behind the data.
TEST(SlowLinkTest, ConnectionThatDeliversDataIsKept) {
  Scenario scenario({.redundancy = Redundancy::kNone, .engine = {.avoids_stragglers = false}});
  TrackedFile& file = scenario.CreateFile("/file", /*stripe_count=*/1);
  scenario.fabric().options().socket_buffer_size = 2 * kKiB;
  scenario.fabric().SetBandwidth(scenario.clients()[0]->host(), 1 * kKiB);
  scenario.Write(file, {0, 4 * kStripeSize});
  EXPECT_EQ(scenario.client().statistics().retry_count, 0U);
}

TEST(ForeignServerTest, CallsWaitWhileAnotherClusterHasTheAddressOfAServer) {
  Scenario scenario({.has_failover = false});
  const Extent extent{0, 8 * kStripeSize};
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, extent);
  ServerNode& server = *scenario.servers()[0];
  server.Kill();
  simulator::Process process(scenario.simulator, server.host());
  auto foreign_server = Service::Create(process.loop(), process.network(),
                                        {.listen_address = server.options().listen_address,
                                         .cluster_key = {std::byte{7}},
                                         .identity = {0, 1}});
  ASSERT_TRUE(foreign_server.ok());
  const auto read = scenario.Start(scenario.client(1).Read(file, {extent}, kLongTimeout));
  const auto write = scenario.Start(scenario.client().Write(file, {extent}, kLongTimeout));
  const auto truncate = scenario.Start(scenario.client().Truncate(file, extent.size, kLongTimeout));
  scenario.RunFor(2s);
  foreign_server->reset();
  server.Start();
  SF_EXPECT_OK(scenario.Wait(read));
  SF_EXPECT_OK(scenario.Wait(write));
  SF_EXPECT_OK(scenario.Wait(truncate));
}

}  // namespace
}  // namespace stripeflow::simulation
