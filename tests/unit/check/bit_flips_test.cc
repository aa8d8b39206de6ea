#include "check/bit_flips.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/text_file.h"
#include "check/executor.h"
#include "support/test_helpers.h"

namespace stripeflow::check {
namespace {

std::string GetData(WriteId id) {
  return CreateBuffer({.kind = CallKind::kWrite, .ranges = {{12'345, 10'001}}, .write_id = id});
}

TEST(BitFlipsTest, ChangesOnlyTheDataOfTheMatchingWritesAtAnyAlignment) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.GetPath("log");
  const std::string other_data = GetData(6) + GetData(kHoleId);
  const std::string original = other_data + GetData(7) + GetData(8);
  ASSERT_TRUE(test::IsOk(WriteTextFile(path, original)));

  Random random(1, 0);
  const std::size_t flipped_count =
      test::GetValue(FlipBits(path, PatternMatcher({7, 8}, kMiB), 100, random));
  const std::string changed = test::GetValue(ReadTextFile(path));
  ASSERT_EQ(changed.size(), original.size());
  EXPECT_TRUE(changed.starts_with(other_data));
  std::size_t changed_count = 0;
  for (std::size_t index = 0; index < changed.size(); ++index) {
    changed_count += std::popcount(static_cast<std::uint8_t>(changed[index] ^ original[index]));
  }
  EXPECT_EQ(changed_count, flipped_count);
  EXPECT_NEAR(flipped_count, 50, 15);
}

}  // namespace
}  // namespace stripeflow::check
