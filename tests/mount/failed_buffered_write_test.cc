// Many programs ignore the result of close, so a file whose buffered write has failed gets no new
// name.

#include <sys/xattr.h>

#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "mount/support/relayed_mount.h"

namespace stripeflow::test {
namespace {

int TryRename(const std::string& source, const std::string& target) {
  return GetErrno(::rename(source.c_str(), target.c_str()));
}

// The disks are full at the start.
class FailedBufferedWriteTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "1", "--redundancy", "none", "--capacity", "64MiB"};
  }
  Arguments GetMountArguments() const override { return {"--write-behind"}; }

  void FillDisks() {
    WriteWholeFile(GetPath("state"), "old");
    const FileDescriptor filler = OpenFile(GetSecondPath("filler"));
    for (off_t offset = 0; TryWriteAt(filler, offset, text_) == 0;) offset += kMiB;
  }
  // Returns the descriptor of a buffered write that will fail.
  FileDescriptor StartFailingWrite() {
    FillDisks();
    FileDescriptor file = OpenFile(GetPath("partial"), O_WRONLY | O_CREAT);
    for (off_t index = 0; index < 3; ++index) TryWriteAt(file, index * kMiB, text_);
    return file;
  }

  const std::string text_ = GenerateText(kMiB, 1);
};

TEST_F(FailedBufferedWriteTest, NoMountRenamesOrLinksTheFileUntilItIsEmptied) {
  ASSERT_EQ(GetErrno(::close(StartFailingWrite().Release())), ENOSPC);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
  EXPECT_EQ(GetErrno(::link(GetPath("partial").c_str(), GetPath("link").c_str())), EIO);
  ASSERT_EQ(::unlink(GetPath("filler").c_str()), 0);
  ASSERT_EQ(::truncate(GetPath("partial").c_str(), 3), 0);
  EXPECT_EQ(TryRename(GetPath("partial"), GetPath("state")), EIO);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("state")), "old");

  WriteWholeFile(GetSecondPath("partial"), "new");
  EXPECT_EQ(TryRename(GetPath("partial"), GetPath("state")), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("state")), "new");
}

TEST_F(FailedBufferedWriteTest, ARenameBeforeTheCloseWaitsForTheOutcome) {
  const FileDescriptor file = StartFailingWrite();
  EXPECT_EQ(TryRename(GetPath("partial"), GetPath("state")), EIO);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("state")), "old");

  ASSERT_EQ(::removexattr(GetSecondPath("partial").c_str(), "user.stripeflow.failed_write"), 0);
  EXPECT_EQ(TryRename(GetPath("partial"), GetPath("damaged")), 0);
}

TEST_F(FailedBufferedWriteTest, AnEarlierTruncateOfAnotherRankDoesNotHideTheFailure) {
  FillDisks();
  FileDescriptor file = OpenFile(GetPath("partial"), O_WRONLY | O_CREAT | O_TRUNC);
  OpenFile(GetSecondPath("partial"), O_WRONLY | O_TRUNC);
  for (off_t index = 0; index < 3; ++index) TryWriteAt(file, index * kMiB, text_);
  ASSERT_EQ(GetErrno(::close(file.Release())), ENOSPC);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
}

TEST_F(FailedBufferedWriteTest, AMountThatWasCutOffLeavesARewrittenFileAlone) {
  FillDisks();
  OpenFile(GetSecondPath("partial"));
  ASSERT_TRUE(IsOk(cluster().Run({"write-behind", "--enable", GetSecondPath("partial")})));
  const RelayedMount relayed(cluster());
  FileDescriptor file = OpenFile(relayed.mount.GetPath("partial"), O_WRONLY);
  relayed.relay->SetCondition(check::kBlockedLink);
  ASSERT_TRUE(WaitUntil([&] { return TryWriteAt(file, 0, text_) == ENOSPC; }));
  // The mount allows for that difference of the clocks.
  std::this_thread::sleep_for(600ms);
  ASSERT_EQ(::unlink(GetSecondPath("filler").c_str()), 0);
  WriteWholeFile(GetSecondPath("partial"), "new");
  relayed.relay->SetCondition({});
  EXPECT_EQ(GetErrno(::close(file.Release())), ENOSPC);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), 0);
}

using KilledMountTest = WriteBehindFixture;

TEST_F(KilledMountTest, OnlyAFileWithUnfinishedWritesGetsNoNewName) {
  WriteWholeFile(GetSecondPath("state"), "old");
  const FileDescriptor complete = OpenFile(GetPath("complete"), O_WRONLY | O_CREAT);
  WriteAt(complete, 0, "new");
  ASSERT_EQ(::fsync(complete.get()), 0);
  FileDescriptor partial = OpenFile(GetPath("partial"), O_WRONLY | O_CREAT);
  const ProcessName parity_server = FindParityServer("partial");
  cluster().Pause(parity_server);
  WriteAt(partial, 0, "new");
  first_mount().Kill();
  cluster().Resume(parity_server);
  EXPECT_NE(::close(partial.Release()), 0);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("state")), "old");
  EXPECT_EQ(TryRename(GetSecondPath("complete"), GetSecondPath("state")), 0);
}

TEST_F(KilledMountTest, ACloseInProgressReturnsOnlyOnceTheFileIsMarked) {
  WriteWholeFile(GetSecondPath("state"), "old");
  OpenFile(GetPath("partial"), O_WRONLY | O_CREAT);
  const ProcessName parity_server = FindParityServer("partial");
  const std::string marker = cluster().GetScratchPath("written");
  ChildProcess writer([&] {
    FileDescriptor file = OpenFile(GetPath("partial"), O_WRONLY);
    cluster().Pause(parity_server);
    WriteAt(file, 0, "new");
    WriteWholeFile(marker, "");
    return GetErrno(::close(file.Release()));
  });
  ASSERT_TRUE(WaitUntil([&] { return ::unlink(marker.c_str()) == 0; }));
  ASSERT_EQ(writer.Wait(300ms), -1);
  cluster().Pause(Meta(0));
  first_mount().Kill();
  EXPECT_EQ(writer.Wait(300ms), -1);
  cluster().Resume(Meta(0));
  cluster().Resume(parity_server);
  EXPECT_GT(writer.Wait(), 0);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
}

class StoppedMountTest : public WriteBehindFixture {
 protected:
  // Returns a process whose close of "partial" waits for `parity_server_`.
  std::unique_ptr<ChildProcess> StartStalledClose() {
    WriteWholeFile(GetSecondPath("state"), "old");
    OpenFile(GetPath("partial"), O_WRONLY | O_CREAT);
    parity_server_ = FindParityServer("partial");
    const std::string marker = cluster().GetScratchPath("written");
    auto writer = std::make_unique<ChildProcess>([&] {
      FileDescriptor file = OpenFile(GetPath("partial"), O_WRONLY);
      cluster().Pause(parity_server_);
      WriteAt(file, 0, "new");
      WriteWholeFile(marker, "");
      return GetErrno(::close(file.Release()));
    });
    EXPECT_TRUE(WaitUntil([&] { return ::unlink(marker.c_str()) == 0; }));
    EXPECT_EQ(writer->Wait(300ms), -1);
    return writer;
  }

  ProcessName parity_server_;
};

TEST_F(StoppedMountTest, ACloseInProgressKeepsItsWrites) {
  const auto writer = StartStalledClose();
  first_mount().RequestStop();
  EXPECT_EQ(writer->Wait(300ms), -1);
  cluster().Resume(parity_server_);
  EXPECT_GE(writer->Wait(), 0);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("state")), "new");
}

TEST_F(StoppedMountTest, TheFileIsMarkedAfterAnOutageThatOutlastsTheFlush) {
  const auto writer = StartStalledClose();
  cluster().Pause(Meta(0));
  first_mount().RequestStop();
  // The mount gives the writes up after 10 s.
  EXPECT_EQ(writer->Wait(17s), -1);
  cluster().Resume(Meta(0));
  cluster().Resume(parity_server_);
  EXPECT_GT(writer->Wait(), 0);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
}

}  // namespace
}  // namespace stripeflow::test
