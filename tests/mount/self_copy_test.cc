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
  EXPECT_TRUE(FailsWith(cluster().Run({"cp", "--salvage", "sf:/file", "sf:/file"}), "lock"));
  EXPECT_TRUE(FailsWith(cluster().Run({"cp", GetPath("file"), "sf:/file"}), "lock"));
  EXPECT_TRUE(FailsWith(cluster().Run({"cp", "sf:/file", GetPath("file")}), "lock"));
  WriteAt(holder, 0, "text");
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

TEST_F(SelfCopyTest, ACopyBetweenMountPathsKeepsLaterWrites) {
  ASSERT_EQ(::mkdir(GetPath("tree").c_str(), 0755), 0);
  const std::string path = GetPath("tree/file");
  const FileDescriptor writer = OpenFile(path);
  WriteAt(writer, 0, "text");
  ASSERT_TRUE(IsOk(cluster().Run({"cp", path, path})));
  ASSERT_TRUE(IsOk(cluster().Run({"cp", "-r", GetSecondPath("tree"), first_mount().path()})));
  EXPECT_TRUE(FailsWith(cluster().Run({"cp", "--salvage", path, path}), "the same file"));
  WriteAt(writer, 0, "n");
  EXPECT_EQ(ReadWholeFile(GetSecondPath("tree/file")), "next");
  EXPECT_EQ(cluster().Run({"ls", "sf:/tree"}).output, "file\n");
}

TEST_F(SelfCopyTest, ACopyFromAMountPathGetsANewLayout) {
  WriteWholeFile(GetPath("file"), "text");
  ASSERT_TRUE(IsOk(cluster().Run({"cp", "--stripe-size", "8KiB", GetPath("file"), "sf:/"})));
  EXPECT_EQ(GetValue(cluster().Connect().Stat("/file")).stripe_size, 8 * kKiB);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

// The root directories of all clusters have the same id.
TEST_F(SelfCopyTest, TheSamePathInAnotherClusterIsReplaced) {
  const TestCluster other_cluster({"--servers", "2"});
  for (const char* text : {"old", "new"}) {
    WriteWholeFile(GetPath("file"), text);
    ASSERT_TRUE(IsOk(other_cluster.Run({"cp", GetPath("file"), "sf:/file"})));
    EXPECT_EQ(other_cluster.Run({"cp", "sf:/file", "-"}).output, text);
  }
  EXPECT_EQ(other_cluster.Run({"ls"}).output, "file\n");
}

// Their modes and owners from the listing could undo a concurrent change.
TEST_F(SelfCopyTest, ATreeKeepsItsDirectoriesAndSymlinksUnchanged) {
  ASSERT_EQ(::mkdir(GetPath("tree").c_str(), 0755), 0);
  ASSERT_EQ(::mkdir(GetPath("tree/directory").c_str(), 0755), 0);
  ASSERT_EQ(::symlink("directory", GetPath("tree/link").c_str()), 0);
  const Client client = cluster().Connect();
  WriteWholeFile(GetPath("tree/directory/file"), "text");
  // A copy of the mode would drop this bit.
  ASSERT_TRUE(IsOk(client.SetAttributes("/tree/directory", {.mode = S_ISUID | 0755})));
  const FileAttributes expected = GetValue(client.Stat("/tree/directory"));
  const ino_t link_id = GetAttributes(GetPath("tree/link")).st_ino;
  ASSERT_TRUE(IsOk(cluster().Run({"cp", "-rp", "sf:/tree", "sf:/"})));
  const FileAttributes actual = GetValue(client.Stat("/tree/directory"));
  EXPECT_EQ(actual.mode, S_IFDIR | S_ISUID | 0755);
  EXPECT_EQ(actual.modification_time_ns, expected.modification_time_ns);
  EXPECT_EQ(GetAttributes(GetSecondPath("tree/link")).st_ino, link_id);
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
