#include <gtest/gtest-spi.h>

#include "protocol/meta_append_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using AppendVersionTest = MetaFixture;

// A known bug: see journal/bugs/other-files-append-fails-buffered-write.md.
TEST_F(AppendVersionTest, AppendsToOtherFilesAreNotLaterAppends) {
  constexpr FileId kBucketCount = 4093;
  StartServers(4);
  const FileId id = Create("/checkpoint")->id;
  for (int index = 0, log_count = 0; log_count < 2; ++index) {
    const FileId log_id = Create(fmt::format("/{}", index))->id;
    if (log_id % kBucketCount != id % kBucketCount) continue;
    EXPECT_FALSE(Call(FindLaterAppendRequest{id, {{0, 1}}})->may_exist);
    ASSERT_EQ(GetCode(RecordAppendVersionsRequest{log_id, {{0, 2}}}), 0);
    ++log_count;
  }
  const bool may_exist = Call(FindLaterAppendRequest{id, {{0, 1}}})->may_exist;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(may_exist), "may_exist");
}

}  // namespace
}  // namespace stripeflow::meta
