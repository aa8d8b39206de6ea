#include "protocol/lost_domains.h"

#include "protocol/shard_map.h"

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

TEST(LostDomainsTest, ShardsOfParityCountDomainsFailOver) {
  for (const std::uint8_t parity_count : {1, 2}) {
    ClusterView view = MakeView(12, 6);
    view.settings.parity_count = parity_count;
    for (ServerId id = 0; id < parity_count; ++id) {
      EXPECT_TRUE(CanFailOver(view, id));
      view.servers[id].shard.acting_owner = 5;
    }
    EXPECT_TRUE(CanFailOver(view, 6));
    EXPECT_FALSE(CanFailOver(view, 4));
    view.servers[0].shard.is_rebuilt = true;
    EXPECT_TRUE(CanFailOver(view, 4));
  }
}

}  // namespace
}  // namespace stripeflow
