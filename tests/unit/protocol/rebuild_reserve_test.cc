#include "protocol/rebuild_reserve.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

constexpr double kMargin = 31.0 / 32;

ClusterView MakeView(ServerId server_count, DomainId domain_count, bool is_local = false) {
  ClusterView view{.has_failover = true};
  for (ServerId id = 0; id < server_count; ++id) {
    const DomainId domain = id % domain_count;
    view.servers.push_back({.id = id,
                            .address = fmt::format("host{}:{}", is_local ? 0 : domain, 7000 + id),
                            .domain_id = domain});
  }
  return view;
}

double GetDefaultFraction(const ClusterView& view, double copied_fraction = 0) {
  return GetClientFraction(view, ReservePolicy::kAuto, copied_fraction);
}

TEST(RebuildReserveTest, CoversTheLargestDomainAndTheParityOfNarrowerGroups) {
  EXPECT_DOUBLE_EQ(GetDefaultFraction(MakeView(3, 3)), kMargin / 2);
  EXPECT_DOUBLE_EQ(GetDefaultFraction(MakeView(64, 16)), kMargin * 15 / 17);
  EXPECT_DOUBLE_EQ(GetDefaultFraction(MakeView(64, 64)), kMargin * 63 / 64);
  EXPECT_DOUBLE_EQ(GetDefaultFraction(MakeView(41, 40)), kMargin * 39 / 41);
}

TEST(RebuildReserveTest, IsNotKeptWhereNoRebuildIsPossible) {
  EXPECT_EQ(GetClientFraction(MakeView(8, 2), ReservePolicy::kOn), 1);
  ClusterView view = MakeView(8, 8);
  view.has_failover = false;
  EXPECT_EQ(GetClientFraction(view, ReservePolicy::kOn), 1);
}

TEST(RebuildReserveTest, DefaultLeavesSmallClustersOnOneHostTheirCapacity) {
  EXPECT_EQ(GetDefaultFraction(MakeView(32, 15, /*is_local=*/true)), 1);
  EXPECT_LT(GetDefaultFraction(MakeView(16, 16, /*is_local=*/true)), 1);
  EXPECT_LT(GetClientFraction(MakeView(4, 4, /*is_local=*/true), ReservePolicy::kOn), 1);
  EXPECT_EQ(GetClientFraction(MakeView(64, 64), ReservePolicy::kOff), 1);
}

TEST(RebuildReserveTest, ClusterWithOneDomainKeepsRoomForOneDisk) {
  EXPECT_DOUBLE_EQ(GetDefaultFraction(MakeView(16, 1)), GetDefaultFraction(MakeView(16, 16)));
}

TEST(RebuildReserveTest, IsReleasedAsTheRebuildUsesItAndKeptAgainAfterADrain) {
  ClusterView view = MakeView(5, 5);
  const double healthy_fraction = GetDefaultFraction(view);
  view.servers[0].shard.acting_owner = 1;
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view), healthy_fraction);
  // Four fifths of the lost disk are data, which goes to four survivors.
  const double final_copied_fraction = healthy_fraction / 5;
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view, final_copied_fraction / 2),
                   (healthy_fraction + kMargin) / 2);
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view, 1), kMargin);
  view.servers[0].shard.is_rebuilt = true;
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view), kMargin);
  view.servers[0].shard.is_evacuating = true;
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view), GetDefaultFraction(MakeView(4, 4)));
}

TEST(RebuildReserveTest, TwoParitiesKeepRoomForTwoDomainsUntilBothAreRebuilt) {
  ClusterView view = MakeView(64, 64);
  view.settings.parity_count = 2;
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view), kMargin * 62 / 64);
  view.servers[0].shard = {.acting_owner = 2, .is_rebuilt = true};
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view), kMargin * 62 / 63);
  view.servers[1].shard = {.acting_owner = 2, .is_rebuilt = true};
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view), kMargin);
  // Three survivors store each byte three times, instead of 5/3 times.
  view = MakeView(5, 5);
  view.settings.parity_count = 2;
  EXPECT_DOUBLE_EQ(GetDefaultFraction(view), kMargin / 3);
}

}  // namespace
}  // namespace stripeflow
