// What the mount saves for a later request of a system call does not serve another call.

#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class SavedCallStateTest : public MountFixture {
 protected:
  // Waits until the deletion shows in `observer`, a descriptor of the file, for another thread.
  void DeleteOnSecondMount(const std::string& name, const FileDescriptor& observer) {
    ASSERT_EQ(::unlink(GetSecondPath(name).c_str()), 0);
    std::jthread([&] {
      struct stat attributes {};
      EXPECT_TRUE(
          WaitUntil([&] { return GetErrno(::fstat(observer.get(), &attributes)) == ESTALE; }));
    }).join();
  }
  // The mount then takes this thread's lookups for the repetition of a call.
  void GetStaleError() {
    WriteWholeFile(GetSecondPath("stale"), "");
    const FileDescriptor file = OpenFile(GetPath("stale"), O_RDONLY);
    DeleteOnSecondMount("stale", file);
    ASSERT_EQ(GetErrno(::fchmod(file.get(), 0600)), ESTALE);
  }
  // There is room for only one checkpoint.
  void CreateCheckpoint() {
    ASSERT_TRUE(IsOk(cluster().Run(
        {"quota", "set", "--user", std::to_string(::geteuid()), "--bytes", "10MiB"})));
    ASSERT_EQ(TryAllocate("old"), 0);
  }
  int TryAllocate(const std::string& name) {
    return GetErrno(::ftruncate(OpenFile(GetPath(name)).get(), 8 * kMiB));
  }
};

TEST_F(SavedCallStateTest, AThreadThatHadAStaleErrorFreesTheFileThatItUnlinks) {
  CreateCheckpoint();
  GetStaleError();
  ASSERT_EQ(::unlink(GetPath("old").c_str()), 0);
  EXPECT_EQ(TryAllocate("new"), 0);
}

TEST_F(SavedCallStateTest, AFinishedStatDoesNotDelayTheDeletionOfItsFile) {
  CreateCheckpoint();
  GetStaleError();
  GetAttributes(GetPath("old"));
  std::jthread([&] {
    ASSERT_EQ(::unlink(GetPath("old").c_str()), 0);
    EXPECT_EQ(TryAllocate("new"), 0);
  }).join();
}

TEST_F(SavedCallStateTest, ACreateDoesNotHideALaterDeletion) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  DeleteOnSecondMount("file", file);
  EXPECT_EQ(GetErrno(::fchmod(file.get(), 0600)), ESTALE);
}

TEST_F(SavedCallStateTest, AnOpenAfterAStaleErrorDoesNotHideALaterDeletion) {
  WriteWholeFile(GetSecondPath("file"), "");
  GetStaleError();
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  DeleteOnSecondMount("file", file);
  EXPECT_EQ(GetErrno(::fchmod(file.get(), 0600)), ESTALE);
}

TEST_F(SavedCallStateTest, APathDescriptorShowsTheModeThatWasSetAfterItsOpen) {
  const FileDescriptor remote = OpenFile(GetSecondPath("file"));
  for (mode_t mode = 0600; mode < 0640; ++mode) {
    const FileDescriptor reference = OpenFile(GetPath("file"), O_PATH);
    ASSERT_EQ(::fchmod(remote.get(), mode), 0);
    ASSERT_EQ(GetAttributes(reference).st_mode & ALLPERMS, mode);
  }
}

}  // namespace
}  // namespace stripeflow::test
