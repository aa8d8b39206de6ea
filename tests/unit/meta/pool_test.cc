#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "meta/namespace/placement.h"
#include "meta/placement/pool_plan.h"
#include "meta/placement/weights.h"
#include "simulator/random.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint64_t kCapacity = 1000 * kGiB;

void AddDomains(ClusterView& view, std::size_t domain_count, std::size_t domain_size) {
  for (std::size_t index = 0; index < domain_count * domain_size; ++index) {
    const auto id = static_cast<ServerId>(view.servers.size());
    view.servers.push_back({.id = id,
                            .is_live = true,
                            .domain_id = id - index % domain_size,
                            .pool = view.pool_links.empty() ? PoolId{0} : kNoPool});
  }
}

void UpdatePools(ClusterView& view, const PoolLimits& limits = {}) {
  const std::optional<PoolPlan> plan = PlanPools(view, limits);
  if (!plan) return;
  view.pool_links = plan->links;
  for (ServerInfo& server : view.servers)
    server.pool = plan->members.empty() ? 0 : plan->members[server.id].pool;
  EXPECT_FALSE(PlanPools(view, limits));
}

ClusterView MakeView(std::size_t domain_count, std::size_t domain_size) {
  ClusterView view;
  AddDomains(view, domain_count, domain_size);
  UpdatePools(view);
  view.pool_links = MakeUnlinkedPools(view.pool_links.size());
  return view;
}

std::vector<int> CountStripes(const ClusterView& view, FileId file_count) {
  std::vector<int> counts(view.servers.size());
  for (FileId id = 100; id < 100 + file_count; ++id) {
    const Layout layout = *ChooseLayout(view, id, 0, 0);
    EXPECT_EQ(std::popcount(GetPools(view, layout)), 1);
    EXPECT_EQ(layout.stripe_count, 64);
    EXPECT_EQ(std::set(layout.servers.begin(), layout.servers.end()).size(), 67);
    for (std::uint32_t index = 0; index < layout.stripe_count; ++index)
      ++counts[layout.servers[index]];
  }
  return counts;
}

TEST(PoolTest, OnlyLargeClustersAreDivided) {
  EXPECT_TRUE(MakeView(255, 1).pool_links.empty());
  EXPECT_TRUE(MakeView(61, 8).pool_links.empty());
  EXPECT_EQ(MakeView(64, 8).pool_links.size(), 2);
  EXPECT_EQ(MakeView(125, 8).pool_links.size(), 4);
}

TEST(PoolTest, AddedServersJoinWithoutALink) {
  ClusterView view = MakeView(64, 8);
  AddDomains(view, 2, 8);
  view.servers.push_back({.id = 528, .is_live = true, .domain_id = 504, .pool = kNoPool});
  EXPECT_EQ(CountStripes(view, 600)[528], 0);
  UpdatePools(view);
  EXPECT_EQ(view.pool_links, MakeUnlinkedPools(2));
  EXPECT_NE(view.GetPool(512), view.GetPool(520));
  EXPECT_EQ(view.GetPool(528), view.GetPool(504));
}

TEST(PoolTest, DomainsOfDifferentSizesFormPoolsThatReachBothLimits) {
  ClusterView view = MakeView(31, 2);
  AddDomains(view, 31, 7);
  UpdatePools(view);
  ASSERT_EQ(view.pool_links.size(), 2);
  for (const PoolId pool : {0, 1})
    EXPECT_GE(std::ranges::count(view.servers, pool, &ServerInfo::pool), 128);
  EXPECT_GT(std::ranges::min(CountStripes(view, 1000)), 0);
}

TEST(PoolTest, ClusterIsNotDividedIfAPoolWouldBeTooSmall) {
  ClusterView view = MakeView(61, 1);
  AddDomains(view, 1, 200);
  UpdatePools(view);
  EXPECT_TRUE(view.pool_links.empty());
}

TEST(PoolTest, TooSmallPoolOfAnEarlierReleaseIsFormedAgain) {
  ClusterView view = MakeView(31, 2);
  AddDomains(view, 31, 7);
  view.pool_links = MakeUnlinkedPools(2);
  for (ServerInfo& server : view.servers) server.pool = server.id < 62 ? 0 : 1;
  UpdatePools(view);
  EXPECT_GT(std::ranges::min(CountStripes(view, 1000)), 0);
}

TEST(PoolTest, PoolsAreMergedOnlyOnceDrainsHaveHalvedOne) {
  ClusterView view = MakeView(64, 4);
  for (ServerId id = 0; id < 64; ++id) {
    ASSERT_EQ(view.pool_links, MakeUnlinkedPools(2)) << "drained_count=" << id;
    view.servers[id].is_draining = true;
    UpdatePools(view);
  }
  EXPECT_TRUE(view.pool_links.empty());
}

TEST(PoolTest, ServersThatMayShareAFileStillMayAfterAnyChange) {
  simulator::Random random(1);
  ClusterView view;
  for (int round = 0; round < 60; ++round) {
    AddDomains(view, random.GenerateBetween(1, 2), random.GenerateBetween(1, 2));
    for (ServerInfo& server : view.servers) server.is_draining ^= random.Draw(0.05);
    if (random.Draw(0.5)) view.pool_links = MakeUnlinkedPools(view.pool_links.size());
    const ClusterView earlier = view;
    UpdatePools(view, {.min_domain_count = 4, .min_server_count = 4});
    for (const ServerInfo& first : earlier.servers) {
      for (const ServerInfo& second : earlier.servers) {
        if (first.pool == kNoPool || second.pool == kNoPool) continue;
        ASSERT_GE(view.MayShareFile(first.id, second.id),
                  earlier.MayShareFile(first.id, second.id));
      }
    }
  }
  EXPECT_GT(view.pool_links.size(), 4);
}

TEST(PoolTest, FilesStayInOnePoolAndLoadAllServersEqually) {
  for (const int count : CountStripes(MakeView(125, 8), 1000)) EXPECT_EQ(count, 64);
}

TEST(PoolTest, WideFileTakesAsFewPoolsAsItNeeds) {
  const ClusterView view = MakeView(125, 8);
  EXPECT_EQ(std::popcount(GetPools(view, *ChooseLayout(view, 7, 0, 400))), 2);
  EXPECT_EQ(ChooseLayout(view, 7, 0, 1000)->stripe_count, 1000);
}

// The servers from `old_count` on are empty.
void SetWeights(ClusterView& view, ServerId old_count, double old_fill_fraction) {
  std::map<ServerId, FreeSpace> spaces;
  for (const ServerInfo& server : view.servers) {
    const double free_fraction = server.id < old_count ? 1 - old_fill_fraction : 1;
    spaces[server.id] = {kCapacity, static_cast<std::uint64_t>(free_fraction * kCapacity)};
  }
  for (const auto& [server, weight] : ComputeWeights(spaces))
    view.servers[server].placement_weight = weight;
}

TEST(WeightTest, SimilarDisksHaveEqualWeights) {
  for (const std::uint64_t size : {std::uint64_t{0}, kCapacity / 2}) {
    EXPECT_TRUE(
        ComputeWeights({{0, {kCapacity, size}}, {1, {kCapacity, size + kCapacity / 20}}}).empty());
  }
}

TEST(WeightTest, AddedServersAreNoBottleneckWhileTheOthersHaveRoom) {
  ClusterView view = MakeView(80, 8);
  SetWeights(view, 512, 0.7);
  const std::vector<int> counts = CountStripes(view, 2000);
  constexpr int kMeanCount = 2000 * 64 / 640;
  EXPECT_LE(std::ranges::max(counts), kMeanCount * 1.15);
  for (ServerId id = 512; id < 640; ++id) EXPECT_GE(counts[id], kMeanCount * 1.1);
}

TEST(WeightTest, OneAddedServerIsNoBottleneckOfANearlyFullCluster) {
  ClusterView view = MakeView(200, 1);
  SetWeights(view, 199, 0.9);
  EXPECT_NEAR(CountStripes(view, 1000)[199], 1.125 * 1000 * 64 / 200, 5);
}

TEST(WeightTest, MajorityThatIsShortOfSpaceKeepsASmallerShare) {
  ClusterView view = MakeView(40, 8);
  SetWeights(view, 256, 0.9);
  for (ServerId id = 0; id < 256; ++id) view.servers[id].is_short_of_space = true;
  const std::vector<int> counts = CountStripes(view, 1000);
  EXPECT_GT(counts[0], 0);
  EXPECT_GT(counts[256], 3 * counts[0]);
}

// Without weights, the first disk is full when the cluster is at 84%.
TEST(WeightTest, AddedServersFillBeforeAnyOtherIsFull) {
  std::map<ServerId, FreeSpace> spaces;
  for (ServerId id = 0; id < 80; ++id)
    spaces[id] = {kCapacity, id < 64 ? kCapacity / 5 : kCapacity};
  constexpr std::uint64_t kStepSize = kCapacity / 32'000;
  while (spaces[0].available_bytes > kCapacity / 100) {
    std::map<ServerId, int> weights;
    for (const auto& [server, weight] : ComputeWeights(spaces)) weights[server] = weight;
    for (auto& [server, space] : spaces)
      space.available_bytes -= kStepSize * weights.try_emplace(server, 32).first->second;
  }
  EXPECT_LT(1.0 * spaces[64].available_bytes / kCapacity, 0.25);
}

}  // namespace
}  // namespace stripeflow::meta
