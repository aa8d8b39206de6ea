#include <gtest/gtest.h>

#include "check/workload.h"

namespace stripeflow::check {
namespace {

TEST(SavedQueriesTest, DecodesTheFormatOfEarlierReleases) {
  using std::string_literals::operator""s;
  // A size query of "/f", followed by the 49 bytes of the call's other fields.
  const std::string call = "\2\2\0\0\0/f"s + std::string(49, '\0');
  // No ranges, and the single size 77.
  const std::string expectation = "\0\0\0\0\1\0\0\0\115\0\0\0\0\0\0\0\0"s;
  const Result<ExpectedQuery> query = Decode<ExpectedQuery>(AsBytes(call + expectation));
  ASSERT_TRUE(query.ok()) << query.status().message();
  EXPECT_EQ(query->call.kind, CallKind::kGetSize);
  EXPECT_EQ(query->call.path, "/f");
  EXPECT_EQ(query->expectation.sizes, std::vector<std::uint64_t>{77});
}

}  // namespace
}  // namespace stripeflow::check
