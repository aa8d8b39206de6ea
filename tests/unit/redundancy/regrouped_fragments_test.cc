#include "redundancy/unconfirmed_writes/regrouped_fragments.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

constexpr Version kFirstVersion = 100;

FragmentKey MakeKey(std::uint64_t index) { return {0, index * kKiB, kFirstVersion + index}; }

TEST(RegroupedFragmentsTest, ContainsAddedKeysEarlierVersionsAndTrimmedCopies) {
  RegroupedFragments regrouped(kFirstVersion);
  regrouped.Add(1, std::vector{MakeKey(5)});
  EXPECT_TRUE(regrouped.Contains(1, MakeKey(5)));
  EXPECT_FALSE(regrouped.Contains(1, MakeKey(4)));
  EXPECT_FALSE(regrouped.Contains(2, MakeKey(5)));
  EXPECT_TRUE(regrouped.Contains(2, {.version = kFirstVersion - 1}));
  EXPECT_TRUE(regrouped.Contains(2, {.version = kFirstVersion, .tag = kFirstVersion + 1}));
}

TEST(RegroupedFragmentsTest, FileWithTooManyKeysDoesNotAffectOthers) {
  constexpr std::uint64_t kCount = 2 * RegroupedFragments::kMaxKeyCount;
  RegroupedFragments regrouped(kFirstVersion);
  regrouped.Add(1, std::vector{MakeKey(5)});
  for (std::uint64_t index = 0; index < kCount; ++index)
    regrouped.Add(2, std::vector{MakeKey(index)});
  for (std::uint64_t index = 0; index < kCount; ++index)
    ASSERT_TRUE(regrouped.Contains(2, MakeKey(index)));
  EXPECT_FALSE(regrouped.Contains(2, MakeKey(kCount)));
  EXPECT_TRUE(regrouped.Contains(1, MakeKey(5)));
  EXPECT_FALSE(regrouped.Contains(1, MakeKey(4)));
}

TEST(RegroupedFragmentsTest, ForgetsNoKeyOfTooManyFiles) {
  constexpr std::uint64_t kCount = 3 * RegroupedFragments::kMaxFileCount;
  RegroupedFragments regrouped(kFirstVersion);
  for (FileId file = 0; file < kCount; ++file) regrouped.Add(file, std::vector{MakeKey(file)});
  for (FileId file = 0; file < kCount; ++file) ASSERT_TRUE(regrouped.Contains(file, MakeKey(file)));
  EXPECT_FALSE(regrouped.Contains(0, MakeKey(kCount)));
}

}  // namespace
}  // namespace stripeflow
