#include "check/call_generator.h"

#include <gtest/gtest.h>

namespace stripeflow::check {
namespace {

TEST(CallGeneratorTest, ASizeQueryPrecedesEachTruncate) {
  CallGenerator generator(CheckOptions(), Random(1, 0), /*first_write_id=*/1);
  const std::vector<Call> calls =
      generator.DrawSequence(generator.CreateCall(CallKind::kTruncate, "/file"));
  ASSERT_EQ(calls.size(), 2);
  EXPECT_EQ(calls[0].kind, CallKind::kGetSize);
  EXPECT_EQ(calls[0].path, "/file");
  EXPECT_EQ(calls[1].kind, CallKind::kTruncate);
}

}  // namespace
}  // namespace stripeflow::check
