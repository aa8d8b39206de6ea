#include <sys/file.h>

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
