#include "cluster/protection.h"

#include <gmock/gmock.h>

namespace stripeflow {
namespace {

TEST(ProtectionTest, FileWithinOneDomainLeavesARegroupedClusterExposed) {
  ClusterSnapshot snapshot{.view = {.are_domains_protected = true}};
  for (const ServerId id : {0, 1}) {
    const std::string name = fmt::format("host-{}", id);
    const ServerInfo info{.id = id, .is_live = true, .domain = {name, name}};
    ServerStatus status;
    status.state = ServerState::kHealthy;
    snapshot.view.servers.push_back(info);
    snapshot.servers.push_back({info, status});
  }
  EXPECT_EQ(AssessProtection(snapshot).exposure, "");
  snapshot.servers[1].info.has_single_domain_file = true;
  EXPECT_THAT(AssessProtection(snapshot).exposure,
              testing::HasSubstr("server 1 has a file within one failure domain"));
}

TEST(ProtectionTest, HostsWithOneNameAndSeveralDisksAreExposed) {
  const auto get_exposure = [](const std::vector<std::string>& addresses) {
    ClusterSnapshot snapshot;
    for (const std::string& address : addresses) {
      const ServerInfo info{.id = static_cast<ServerId>(snapshot.servers.size()),
                            .address = address,
                            .is_live = true,
                            .domain = {"localhost", "localhost"},
                            .domain_id = 0};
      snapshot.view.servers.push_back(info);
      snapshot.servers.push_back({info, ServerStatus{.state = ServerState::kHealthy}});
    }
    return AssessProtection(snapshot).exposure;
  };
  EXPECT_EQ(get_exposure({"192.0.2.1:1", "192.0.2.1:2"}), "");
  EXPECT_EQ(get_exposure({"192.0.2.1:1", "192.0.2.2:1"}), "");
  EXPECT_THAT(get_exposure({"192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1"}),
              testing::HasSubstr("2 IP addresses all have the failure domain localhost"));
}

TEST(ProtectionTest, EachUnhealthyDomainUsesUpOneToleratedLoss) {
  ClusterSnapshot snapshot{
      .view = {.settings = {.parity_count = 2}, .are_domains_protected = true}};
  for (ServerId id = 0; id < 10; ++id) {
    const std::string name = fmt::format("host-{}", id % 5);
    const ServerInfo info{.id = id, .is_live = true, .domain = {name, name}, .domain_id = id % 5};
    snapshot.view.servers.push_back(info);
    snapshot.servers.push_back({info, ServerStatus{.state = ServerState::kHealthy}});
  }
  EXPECT_EQ(AssessProtection(snapshot).tolerated_loss_count, 2);
  snapshot.servers[0].info.shard.acting_owner = 1;
  snapshot.servers[5].status->state = ServerState::kRebuilding;
  EXPECT_EQ(AssessProtection(snapshot).tolerated_loss_count, 1);
  EXPECT_EQ(AssessProtection(snapshot).exposure, "");
  snapshot.servers[7].status->state = ServerState::kCatchingUp;
  EXPECT_EQ(AssessProtection(snapshot).tolerated_loss_count, 0);
  EXPECT_EQ(AssessProtection(snapshot).exposure, "server 7 is catching-up");
}

}  // namespace
}  // namespace stripeflow
