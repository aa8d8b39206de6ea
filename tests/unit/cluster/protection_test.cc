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

}  // namespace
}  // namespace stripeflow
