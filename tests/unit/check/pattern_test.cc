#include "check/pattern.h"

#include <gtest/gtest.h>

#include "base/crc32c.h"

namespace stripeflow::check {
namespace {

ByteVector MakePattern(WriteId id, std::uint64_t offset, std::size_t size) {
  ByteVector data(size);
  FillPattern(id, offset, data);
  return data;
}

TEST(PatternTest, WholeSectorsOfOddWritesHaveTheChecksumOfZeros) {
  const auto compute_crc = [](WriteId id) {
    return ComputeCrc32c(MakePattern(id, kKiB, 4 * kKiB));
  };
  EXPECT_EQ(compute_crc(7), compute_crc(kHoleId));
  EXPECT_NE(compute_crc(8), compute_crc(kHoleId));
}

TEST(PatternTest, BytesDoNotDependOnTheRangeOfTheCall) {
  const ByteVector expected = MakePattern(7, 0, 2 * kKiB);
  for (std::size_t offset = 0; offset + 11 <= expected.size(); ++offset) {
    ASSERT_EQ(AsString(MakePattern(7, offset, 11)), AsString(expected).substr(offset, 11));
  }
}

}  // namespace
}  // namespace stripeflow::check
