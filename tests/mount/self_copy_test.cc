// `stripeflow cp` of a file onto itself.

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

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

TEST_F(SelfCopyTest, ATreeKeepsItsHardLinks) {
  ASSERT_EQ(::mkdir(GetPath("tree").c_str(), 0755), 0);
  WriteAt(OpenFile(GetPath("tree/first")), 0, "text");
  ASSERT_EQ(::link(GetPath("tree/first").c_str(), GetPath("tree/second").c_str()), 0);
  ASSERT_TRUE(IsOk(cluster().Run({"cp", "-rp", "sf:/tree", "sf:/"})));
  WriteAt(OpenFile(GetSecondPath("tree/first")), 0, "n");
  EXPECT_EQ(ReadWholeFile(GetSecondPath("tree/second")), "next");
}

}  // namespace
}  // namespace stripeflow::test
