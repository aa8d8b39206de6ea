#include "client/write/group_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "base/bytes.h"

namespace stripeflow::client {
namespace {

// Each share has a domain of its own, unless there are fewer.
std::vector<ShareShape> MakeShares(const std::vector<std::size_t>& counts,
                                   DomainId domain_count = 1000) {
  std::vector<ShareShape> shares;
  for (const std::size_t count : counts) {
    shares.push_back({static_cast<DomainId>(shares.size() % domain_count), count});
  }
  return shares;
}

TEST(PlanGroupsTest, InterleavedDomainsFillGroupsWithoutRepeatingOne) {
  for (const DomainId domain_count : {2, 3, 4, 16}) {
    const auto shares = MakeShares(std::vector<std::size_t>(4 * domain_count, 8), domain_count);
    const auto groups = PlanGroups(shares, domain_count - 1, 5);
    EXPECT_EQ(groups.size(), DivideRoundingUp(8 * shares.size(), domain_count - 1));
    for (const std::vector<FragmentIndex>& group : groups) {
      std::set<DomainId> domains;
      for (const FragmentIndex& member : group) domains.insert(shares[member.share_index].domain);
      EXPECT_EQ(domains.size(), group.size());
    }
  }
}

TEST(PlanGroupsTest, EachFragmentIsInOneValidGroup) {
  for (int seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<std::size_t> counts(1 + random() % 70);
    for (std::size_t& count : counts) count = random() % 9;
    const std::size_t max_member_count = 1 + random() % 32;

    std::set<std::pair<std::size_t, std::size_t>> fragments;
    const auto groups = PlanGroups(MakeShares(counts), max_member_count, random());
    for (const std::vector<FragmentIndex>& group : groups) {
      ASSERT_FALSE(group.empty());
      ASSERT_LE(group.size(), max_member_count);
      std::set<std::size_t> shares;
      for (const FragmentIndex& member : group) {
        ASSERT_LT(member.row_index, counts.at(member.share_index));
        ASSERT_TRUE(shares.insert(member.share_index).second);
        ASSERT_TRUE(fragments.emplace(member.share_index, member.row_index).second);
      }
    }
    const std::size_t total_count = std::reduce(counts.begin(), counts.end());
    ASSERT_EQ(fragments.size(), total_count);
    ASSERT_LE(groups.size(),
              DivideRoundingUp(total_count, max_member_count) + std::ranges::max(counts));
  }
}

TEST(PlanGroupsTest, EqualSharesNeedTheFewestGroupsPossible) {
  for (std::size_t share_count = 1; share_count <= 64; ++share_count) {
    for (std::size_t row_count = 1; row_count <= 8; ++row_count) {
      for (const std::size_t max_member_count : {1, 7, 15, 32}) {
        const std::vector<std::size_t> counts(share_count, row_count);
        ASSERT_EQ(PlanGroups(MakeShares(counts), max_member_count, 5).size(),
                  std::max(row_count, DivideRoundingUp(share_count * row_count, max_member_count)))
            << share_count << " shares, " << row_count << " rows, " << max_member_count;
      }
    }
  }
}

TEST(PlanGroupsTest, GroupsAreBalancedAndStartAtTheRotation) {
  const auto groups = PlanGroups(MakeShares(std::vector<std::size_t>(16, 1)), 15, 16 + 3);
  ASSERT_EQ(groups.size(), 2U);
  EXPECT_EQ(groups[0].size(), 8U);
  EXPECT_EQ(groups[0].front(), (FragmentIndex{3, 0}));
  EXPECT_EQ(groups[1].back(), (FragmentIndex{2, 0}));
}

}  // namespace
}  // namespace stripeflow::client
