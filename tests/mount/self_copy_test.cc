// `stripeflow cp` of a file onto itself.

#include <sys/file.h>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using SelfCopyTest = MountFixture;

TEST_F(SelfCopyTest, ALockedFileIsRefused) {
  const FileDescriptor holder = OpenFile(GetPath("file"));
  ASSERT_EQ(::flock(holder.get(), LOCK_EX), 0);
  EXPECT_TRUE(FailsWith(cluster().Run({"cp", "sf:/file", "sf:/file"}), "lock"));
  WriteAt(holder, 0, "text");
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

}  // namespace
}  // namespace stripeflow::test
