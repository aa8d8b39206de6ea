#include <sys/file.h>
#include <sys/inotify.h>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "protocol/process_identity.h"

namespace stripeflow::test {
namespace {

// The first mount has an open, unlinked file.
class OrphanTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--lease-duration", "3s"};
  }

  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    file_ = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_CLOEXEC);
    WriteAt(file_, 0, "text");
    remote_ = OpenFile(GetSecondPath("file"), O_RDONLY | O_CLOEXEC);
    ASSERT_EQ(::unlink(GetPath("file").c_str()), 0);
  }

  bool IsDeleted() const {
    char byte = 0;
    return GetErrno(::pread(remote_.get(), &byte, 1, 0)) == ESTALE;
  }

  FileDescriptor file_;
  FileDescriptor remote_;
};

TEST_F(OrphanTest, OutlivesThePauseOfItsMountUntilItsLastClose) {
  first_mount().Pause();
  // That covers the lease, and the second mount's next search for dead mounts.
  EXPECT_FALSE(WaitUntil([&] { return IsDeleted(); }, 20s));
  first_mount().Resume();
  WriteAt(file_, 4, "s");
  EXPECT_EQ(ReadAt(file_, 0, 100), "texts");
  file_ = FileDescriptor();
  EXPECT_TRUE(WaitUntil([&] { return IsDeleted(); }));
}

TEST_F(OrphanTest, LivesUntilTheCloseOfADescriptorWithoutAHandle) {
  if (!HasKernelVersion(6, 18)) GTEST_SKIP() << "FUSE_NOTIFY_PRUNE needs Linux 6.18";
  const auto reopen = [](const FileDescriptor& file, int flags) {
    return OpenFile(fmt::format("/proc/self/fd/{}", file.get()), flags | O_CLOEXEC);
  };
  // This gives the inode a second dentry, which the kernel keeps after the last close.
  ASSERT_EQ(::lseek(file_.get(), 0, SEEK_END), 4);
  FileDescriptor reference = reopen(file_, O_PATH);
  file_ = FileDescriptor();
  for (int round = 0; round < 2; ++round) {
    ASSERT_FALSE(WaitUntil([&] { return IsDeleted(); }, 1500ms));
    EXPECT_EQ(GetAttributes(reference).st_size, 4);
    EXPECT_EQ(ReadAt(reopen(reference, O_RDONLY), 0, 100), "text");
  }
  reference = FileDescriptor();
  EXPECT_TRUE(WaitUntil([&] { return IsDeleted(); }));
}

TEST_F(OrphanTest, IsDeletedDespiteAnInotifyWatch) {
  constexpr int kFileCount = 10;  // `rm -r` removes most of them without the kernel.
  const FileDescriptor watches(::inotify_init1(IN_CLOEXEC));
  ASSERT_EQ(::mkdir(GetPath("directory").c_str(), 0755), 0);
  std::vector<FileDescriptor> remote_files;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string name = fmt::format("directory/{}", index);
    WriteWholeFile(GetPath(name), "text");
    ASSERT_GE(::inotify_add_watch(watches.get(), GetPath(name).c_str(), IN_MODIFY), 0);
    remote_files.push_back(OpenFile(GetSecondPath(name), O_RDONLY | O_CLOEXEC));
  }
  ASSERT_TRUE(IsOk(cluster().Run({"rm", "-r", GetPath("directory")})));
  for (FileDescriptor& file : remote_files) {
    remote_ = std::move(file);
    ASSERT_TRUE(WaitUntil([&] { return IsDeleted(); }));
  }
}

// The mount's own requests after the truncate must not give the kernel's inode a link again.
TEST_F(OrphanTest, IsDeletedDespiteAnInotifyWatchAndAChangeOfItsSize) {
  const FileDescriptor watches(::inotify_init1(IN_CLOEXEC));
  for (const std::string name : {"first", "second", "third"}) {
    WriteWholeFile(GetPath(name), std::string(10'000, '-'));
    remote_ = OpenFile(GetSecondPath(name), O_RDONLY | O_CLOEXEC);
    ASSERT_GE(::inotify_add_watch(watches.get(), GetPath(name).c_str(), IN_MODIFY), 0);
    file_ = OpenFile(GetPath(name), O_WRONLY | O_APPEND | O_CLOEXEC);
    ASSERT_EQ(::write(file_.get(), "x", 1), 1);
    ASSERT_EQ(::unlink(GetPath(name).c_str()), 0);
    ASSERT_EQ(::ftruncate(file_.get(), 5000), 0);
    file_ = FileDescriptor();
    ASSERT_TRUE(WaitUntil([&] { return IsDeleted(); })) << name;
  }
}

TEST_F(OrphanTest, IsDeletedByAnotherMountOfTheHostOnceItsMountHasDied) {
  first_mount().Kill();
  EXPECT_TRUE(WaitUntil([&] { return IsDeleted(); }));
}

TEST_F(OrphanTest, IsListedAndDeletedByReclaimWhileItsMountIsSilent) {
  // A command that inherits the descriptor would wait for the mount when it closes it.
  const ChildProcess holder([] { return ::pause(); });
  file_ = FileDescriptor();
  first_mount().Pause();
  const std::string expected_text = fmt::format("pid={}\n", first_mount().pid());
  EXPECT_TRUE(WaitUntil([&] {
    return cluster().Run({"reclaim", "--silent-mounts"}).output.ends_with(expected_text);
  }));
  EXPECT_FALSE(IsDeleted());
  EXPECT_EQ(cluster().Run({"reclaim", "--silent-mounts", "--delete"}).exit_status, 0);
  EXPECT_TRUE(WaitUntil([&] { return IsDeleted(); }));
  first_mount().Resume();
}

TEST(ProcessIdentityTest, OnlyAProcessOfThisHostIsKnownToHaveExited) {
  ProcessIdentity process = GetOwnProcessIdentity();
  EXPECT_FALSE(HasExited(process));
  ChildProcess child([] { return 0; });
  ASSERT_EQ(child.Wait(), 0);
  process.pid = child.pid();
  EXPECT_TRUE(HasExited(process));
  ++process.pid_namespace;
  EXPECT_FALSE(HasExited(process));
  process.boot_id = "earlier";
  EXPECT_EQ(HasExited(process), !process.host.empty());
  process.host = "other";
  EXPECT_FALSE(HasExited(process));
  EXPECT_FALSE(HasExited({}));
}

}  // namespace
}  // namespace stripeflow::test
