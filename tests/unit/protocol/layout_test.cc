#include "protocol/layout.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

TEST(LayoutTest, LocalOffsetsAndSizesMatchAByteByByteCount) {
  const Layout layout{.stripe_size = 5, .stripe_count = 3};
  std::vector<std::uint64_t> byte_counts(4);
  for (std::uint64_t offset = 0; offset < 100; ++offset) {
    for (std::uint32_t index = 0; index < byte_counts.size(); ++index) {
      EXPECT_EQ(layout.GetLocalSize(index, offset), byte_counts[index]);
    }
    const std::uint32_t index = layout.GetStripeIndex(offset);
    EXPECT_EQ(layout.ToLocalOffset(offset), byte_counts[index]);
    EXPECT_EQ(layout.ToFileOffset(index, byte_counts[index]++), offset);
  }
}

TEST(LayoutTest, LargestOffsetRoundTrips) {
  const Layout layout{.stripe_count = 63};
  const std::uint64_t offset = kMaxFileSize - 1;
  EXPECT_EQ(layout.ToFileOffset(layout.GetStripeIndex(offset), layout.ToLocalOffset(offset)),
            offset);
}

}  // namespace
}  // namespace stripeflow
