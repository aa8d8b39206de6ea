#include "fuse/pages/page_hash.h"

#include <gtest/gtest.h>

#include "fuse/pages/page_extents.h"

namespace stripeflow::mount {
namespace {

ByteVector ChangeBytes(ByteVector page, const std::vector<std::size_t>& indices) {
  for (const std::size_t index : indices) page[index] ^= std::byte{0x80};
  return page;
}

TEST(PageHashTest, FindsTheBaseOfChangesInSeparateRanges) {
  const ByteVector base(kPageSize, std::byte{'-'});
  const std::vector<ByteVector> pages = {base, ChangeBytes(base, {0, kPageSize - 1}),
                                         ChangeBytes(base, {1, 2, 9}), ChangeBytes(base, {10})};
  for (const ByteVector& first : pages) {
    for (const ByteVector& second : pages) {
      if (first == second && first != base) continue;
      EXPECT_TRUE(FindCommonBase(first, second, HashPage(base)) == base);
    }
  }
}

TEST(PageHashTest, FindsNoBaseOfInterleavedOrCommonChanges) {
  const ByteVector base(kPageSize, std::byte{'-'});
  const ByteVector first = ChangeBytes(base, {1, 3});
  EXPECT_FALSE(FindCommonBase(first, ChangeBytes(base, {2, 4}), HashPage(base)));
  EXPECT_FALSE(FindCommonBase(first, ChangeBytes(base, {3}), HashPage(base)));
}

}  // namespace
}  // namespace stripeflow::mount
