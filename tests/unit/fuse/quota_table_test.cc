#include "fuse/access/quota_table.h"

#include <gtest/gtest.h>

namespace stripeflow::mount {
namespace {

constexpr QuotaOwner kUser{OwnerKind::kUser, 7};
constexpr QuotaAmount kLimits{.byte_count = 100};

QuotaCharge MakeCharge(std::uint64_t end_offset) {
  return {.owners = QuotaOwners(1, kUser), .file = 2, .end_offset = end_offset};
}

void Refresh(QuotaTable& table, TimePoint time) {
  table.BeginRefresh(QuotaOwners(1, kUser), time);
  table.EndRefresh({.owner = kUser, .limits = kLimits, .usage_age_ms = 1}, time, /*is_exact=*/true);
}

TEST(QuotaTableTest, UnfinishedWritesShareTheGrowthOfAFileAcrossRefreshes) {
  QuotaTable table;
  Refresh(table, TimePoint() + 1s);
  const Result<QuotaReservation> first = table.TryCharge(MakeCharge(70));
  ASSERT_TRUE(first.ok());
  Refresh(table, TimePoint() + 2s);
  EXPECT_TRUE(table.TryCharge(MakeCharge(80)).ok());
  EXPECT_EQ(table.TryCharge(MakeCharge(101)).status().code(), EAGAIN);
}

}  // namespace
}  // namespace stripeflow::mount
