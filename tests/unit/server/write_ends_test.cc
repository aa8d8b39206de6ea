#include "server/control/write_ends.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/layout.h"

namespace stripeflow {
namespace {

TEST(WriteEndsTest, BoundIsExactAtATruncateAndUnknownBeforeTheFirstVersion) {
  WriteEnds ends(/*unknown_version=*/1);
  ends.AddWrite(2, 500, /*last_truncate_version=*/1);
  ends.AddWrite(4, 100, /*last_truncate_version=*/3);
  EXPECT_EQ(ends.GetEndAfter(0), kMaxFileSize);
  EXPECT_EQ(ends.GetEndAfter(1), 500);
  EXPECT_EQ(ends.GetEndAfter(3), 100);
  EXPECT_EQ(ends.GetEndAfter(4), 0);
}

TEST(WriteEndsTest, BoundCoversEveryLaterWrite) {
  std::mt19937 random(1);
  WriteEnds ends(/*unknown_version=*/0);
  std::vector<std::uint64_t> end_offsets = {0};  // By version.
  Version last_truncate_version = 0;
  for (Version version = 1; version < 1000; ++version) {
    const bool is_truncate = random() % 2 == 0;
    // Mostly decreasing ends need the most bounds.
    end_offsets.push_back(is_truncate ? 0 : 2000 - version + random() % 5);
    if (is_truncate) last_truncate_version = version;
    ends.AddWrite(version, end_offsets.back(), last_truncate_version);
    if (version % 100 == 0) ends.ForgetThrough(version - 10);
    std::uint64_t expected_end = 0;
    for (Version first = version; first > 0; --first) {
      expected_end = std::max(expected_end, end_offsets[first]);
      ASSERT_GE(ends.GetEndAfter(first - 1), expected_end);
    }
  }
}

}  // namespace
}  // namespace stripeflow
