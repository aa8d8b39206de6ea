#include "meta/namespace/placement.h"

#include <gtest/gtest.h>

#include <set>

namespace stripeflow::meta {
namespace {

ClusterView MakeView(ServerId server_count, Redundancy redundancy = Redundancy::kParity) {
  ClusterView view{.settings = {.redundancy = redundancy}};
  for (ServerId id = 0; id < server_count; ++id)
    view.servers.push_back({.id = id, .is_live = true});
  return view;
}

TEST(PlacementTest, ServerSetHasTheStripeAndDistinctSpares) {
  const Layout wide = *ChooseLayout(MakeView(1000), 7, 0, 0);
  EXPECT_EQ(wide.stripe_size, 64 * kKiB);
  EXPECT_EQ(wide.stripe_count, 64);
  EXPECT_EQ(std::set(wide.servers.begin(), wide.servers.end()).size(), 67);
  EXPECT_EQ(ChooseLayout(MakeView(16), 7, 0, 1)->servers.size(), 4);
  EXPECT_EQ(ChooseLayout(MakeView(16, Redundancy::kNone), 7, 0, 1)->servers.size(), 2);
  EXPECT_EQ(ChooseLayout(MakeView(2), 7, 0, 8)->stripe_count, 2);
}

TEST(PlacementTest, SparesOfOneHomeAreSpreadOverAllOtherServers) {
  const ClusterView view = MakeView(16);
  std::vector<int> counts(16);
  for (FileId id = 0; id < 16 * 1000; id += 16) {
    const Layout layout = *ChooseLayout(view, id, 0, 1);
    ASSERT_EQ(layout.servers[0], 0);
    for (const ServerId server : layout.servers) ++counts[server];
  }
  for (ServerId server = 1; server < 16; ++server) EXPECT_NEAR(counts[server], 3 * 1000 / 15, 50);
}

TEST(PlacementTest, ConsecutiveFilesStartOnEveryServer) {
  for (const ServerId server_count : {2, 16, 64, 128, 1000}) {
    const ClusterView view = MakeView(server_count);
    std::set<ServerId> first_servers;
    for (FileId id = 5000; id < 5000 + server_count; ++id) {
      first_servers.insert(ChooseLayout(view, id, 0, 0)->servers[0]);
    }
    EXPECT_EQ(first_servers.size(), server_count);
  }
}

TEST(PlacementTest, SilentThirdDomainIsASpareOnlyIfItCanFailOver) {
  ClusterView view = MakeView(3);
  view.servers[1].is_live = false;
  EXPECT_EQ(ChooseLayout(view, 0, 0, 0)->servers, (std::vector<ServerId>{0, 2}));
  view.has_failover = true;
  const Layout layout = *ChooseLayout(view, 0, 0, 0);
  EXPECT_EQ(layout.servers, (std::vector<ServerId>{0, 2, 1}));
  EXPECT_EQ(layout.stripe_count, 2);
}

ClusterView MakeGrownView(ServerId old_count, ServerId added_count) {
  ClusterView view = MakeView(old_count + added_count);
  for (ServerId id = 0; id < old_count; ++id) view.servers[id].is_short_of_space = true;
  return view;
}

TEST(PlacementTest, ServersThatAreShortOfSpaceRemainSpares) {
  const Layout wide = *ChooseLayout(MakeGrownView(8, 3), 7, 0, 0);
  EXPECT_EQ(wide.stripe_count, 3);
  EXPECT_EQ(std::set(wide.servers.begin(), wide.servers.begin() + 3),
            (std::set<ServerId>{8, 9, 10}));
  EXPECT_EQ(std::set(wide.servers.begin(), wide.servers.end()).size(), 11);
  // Files that were confined to the added servers would need a larger reserve than those keep.
  const ClusterView view = MakeGrownView(100, 10);
  std::set<ServerId> servers;
  for (FileId id = 0; id < 1000; ++id) {
    const Layout layout = *ChooseLayout(view, id, 0, 4);
    ASSERT_EQ(layout.servers.size(), 10);
    servers.insert(layout.servers.begin(), layout.servers.end());
  }
  EXPECT_EQ(servers.size(), 110);
  EXPECT_EQ(ChooseLayout(MakeGrownView(1, 15), 7, 0, 4)->servers.size(), 7);
}

TEST(PlacementTest, ShortageDoesNotNarrowAFileThatKeepsItsWidth) {
  const ClusterView view = MakeGrownView(8, 3);
  EXPECT_EQ(ChooseLayout(view, 7, 0, 8, /*keeps_width=*/true)->stripe_count, 8);
  EXPECT_EQ(ChooseLayout(view, 7, 0, 64, /*keeps_width=*/true)->stripe_count, 11);
  EXPECT_GE(ChooseLayout(view, 7, 0, 1, /*keeps_width=*/true)->servers[0], 8);
}

TEST(PlacementTest, FailedOverHostIsASpareOfFilesThatWouldHaveUsedIt) {
  ClusterView view = MakeView(32);
  view.has_failover = true;
  for (ServerInfo& server : view.servers) {
    server.domain_id = server.id % 4;
    if (server.domain_id == 1) server.shard.acting_owner = 0;
  }
  const Layout layout = *ChooseLayout(view, 7, 0, 0);
  EXPECT_EQ(layout.stripe_count, 24);
  EXPECT_EQ(layout.servers.size(), 32);
  EXPECT_EQ(ChooseLayout(view, 7, 0, 4)->servers.size(), 7);
}

TEST(PlacementTest, InvalidParametersAreRefused) {
  EXPECT_EQ(ChooseLayout(MakeView(4), 7, 1000, 0).status().code(), EINVAL);
  EXPECT_EQ(ChooseLayout(MakeView(4), 7, 2 * kMaxStripeSize, 0).status().code(), EINVAL);
  EXPECT_EQ(ChooseLayout(MakeView(4), 7, 0, kMaxServerSetSize + 1).status().code(), EINVAL);
  EXPECT_EQ(ChooseLayout(MakeView(0, Redundancy::kNone), 7, 0, 0).status().code(),
            kMetaUnavailableError);
}

TEST(PlacementTest, TwoParitiesNeedThreeDomainsAndPreferFive) {
  ClusterView view = MakeView(24);
  view.settings.parity_count = 2;
  for (ServerInfo& server : view.servers) server.domain_id = server.id % 6;
  std::set<DomainId> domains;
  const Layout layout = *ChooseLayout(view, 7, 0, 1);
  for (const ServerId server : layout.servers) domains.insert(view.GetDomain(server));
  EXPECT_EQ(domains.size(), 5);
  for (ServerInfo& server : view.servers) server.domain_id = server.id % 2;
  EXPECT_EQ(ChooseLayout(view, 7, 0, 0).status().code(), kMetaUnavailableError);
}

}  // namespace
}  // namespace stripeflow::meta
