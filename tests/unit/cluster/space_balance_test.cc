#include "cluster/space_balance.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

SpaceBalance MakeBalance(const std::vector<std::uint64_t>& used_sizes) {
  SpaceBalance balance;
  for (ServerId id = 0; id < used_sizes.size(); ++id) balance.AddServer(id, used_sizes[id], 100);
  return balance;
}

TEST(SpaceBalanceTest, SharesFollowTheStripesTheHolesAndTheParity) {
  const Layout layout{.stripe_size = 100, .stripe_count = 3, .servers = {5, 6, 7, 8}};
  EXPECT_EQ(EstimateShares(layout, {450, 450}, 0),
            (SpaceShares{{5, 200}, {6, 150}, {7, 100}, {8, 0}}));
  EXPECT_EQ(EstimateShares(layout, {600, 300}, 1),
            (SpaceShares{{5, 175}, {6, 175}, {7, 175}, {8, 75}}));
  EXPECT_TRUE(EstimateShares(layout, {600, 0}, 1).empty());
}

TEST(SpaceBalanceTest, FullnessIsRelativeToTheCapacity) {
  SpaceBalance balance = MakeBalance({50, 50});
  balance.AddServer(2, 400, 800);
  EXPECT_DOUBLE_EQ(balance.GetMaxDeviation(), 0);
  balance.AddServer(3, 0, 250);
  EXPECT_DOUBLE_EQ(balance.GetMaxDeviation(), 0.4);
  EXPECT_EQ(balance.ListEmptiestServers(1), std::vector<ServerId>{3});
}

TEST(SpaceBalanceTest, OnlyAMoveTowardTheMeanIsAnImprovement) {
  const SpaceBalance balance = MakeBalance({60, 59, 1});
  EXPECT_TRUE(balance.IsImprovement({{0, 10}}, {{2, 10}}));
  EXPECT_TRUE(balance.IsImprovement({{0, 6}, {1, 6}}, {{0, 4}, {1, 4}, {2, 4}}));
  EXPECT_FALSE(balance.IsImprovement({{0, 0.5}}, {{1, 0.5}})) << "the gain is too small";
  EXPECT_FALSE(balance.IsImprovement({{0, 60}}, {{2, 60}})) << "it overshoots";
  EXPECT_FALSE(balance.IsImprovement({{2, 1}}, {{0, 1}}));
}

}  // namespace
}  // namespace stripeflow
