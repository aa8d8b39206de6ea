#include "protocol/lost_domains.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

using Servers = std::vector<ServerId>;

// Server `id` is in domain `id % domain_count`.
ClusterView MakeView(ServerId server_count, ServerId domain_count) {
  ClusterView view{.has_failover = true, .are_domains_protected = true};
  for (ServerId id = 0; id < server_count; ++id)
    view.servers.push_back({.id = id, .is_live = true, .domain_id = id % domain_count});
  return view;
}

TEST(LostDomainsTest, ServersOfOneDomainCountOnce) {
  ClusterView view = MakeView(12, 4);
  EXPECT_EQ(CountLostDomains(view, Servers{}), 0);
  EXPECT_EQ(CountLostDomains(view, Servers{1, 5, 9, 1}), 1);
  EXPECT_EQ(CountLostDomains(view, Servers{1, 2, 5, 7}), 3);
  view.are_domains_protected = false;
  EXPECT_EQ(CountLostDomains(view, Servers{1, 5, 9, 1}), 3);
}

TEST(LostDomainsTest, EachDiskCountsInAFileWithinOneDomain) {
  ClusterView view = MakeView(12, 4);
  const Servers lost = {1, 5};
  EXPECT_EQ(CountLostDomains(view, {.servers = {0, 1, 2, 5}}, lost), 1);
  EXPECT_EQ(CountLostDomains(view, {.servers = {1, 5, 9}}, lost), 2);
  view.servers[1].has_single_domain_file = true;
  EXPECT_TRUE(IsLossCoveredInAllFiles(view, lost));
  view.servers[5].has_single_domain_file = true;
  EXPECT_FALSE(IsLossCoveredInAllFiles(view, lost));
}

}  // namespace
}  // namespace stripeflow
