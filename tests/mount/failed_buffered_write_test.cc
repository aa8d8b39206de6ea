// Many programs ignore the result of close, so a file whose buffered write has failed gets no new
// name.

#include <sys/mount.h>
#include <sys/xattr.h>

#include <fstream>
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

TEST_F(FailedBufferedWriteTest, ACopyReplacesTheFileWithoutItsMark) {
  ASSERT_EQ(GetErrno(::close(StartFailingWrite().Release())), ENOSPC);
  ASSERT_EQ(::unlink(GetPath("filler").c_str()), 0);
  const std::string source = cluster().GetScratchPath("empty");
  WriteWholeFile(source, "");
  ASSERT_TRUE(IsOk(cluster().Run({"cp", source, "sf:/partial"})));
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), 0);
}

TEST_F(FailedBufferedWriteTest, TheDirectoryOfTheFileGetsNoNewName) {
  FillDisks();
  ASSERT_EQ(::mkdir(GetPath("next").c_str(), 0755), 0);
  FileDescriptor file = OpenFile(GetPath("next/partial"), O_WRONLY | O_CREAT);
  for (off_t index = 0; index < 3; ++index) TryWriteAt(file, index * kMiB, text_);
  ASSERT_EQ(GetErrno(::close(file.Release())), ENOSPC);
  EXPECT_EQ(TryRename(GetSecondPath("next"), GetSecondPath("current")), EIO);
  ASSERT_EQ(::unlink(GetSecondPath("next/partial").c_str()), 0);
  EXPECT_EQ(TryRename(GetSecondPath("next"), GetSecondPath("current")), 0);
}

// The parameter is the size to which the file is extended after it was rewritten, or 0.
class CutOffWriterTest : public FailedBufferedWriteTest,
                         public ::testing::WithParamInterface<off_t> {};
INSTANTIATE_TEST_SUITE_P(Sizes, CutOffWriterTest, ::testing::Values(0, 100));

TEST_P(CutOffWriterTest, ItsMountLeavesARewrittenFileAlone) {
  FillDisks();
  OpenFile(GetSecondPath("partial"));
  ASSERT_TRUE(IsOk(cluster().Run({"write-behind", "--enable", GetSecondPath("partial")})));
  const RelayedMount relayed(cluster());
  FileDescriptor file = OpenFile(relayed.mount.GetPath("partial"), O_WRONLY);
  // Only a file with a write intent is buffered during the outage.
  TryWriteAt(file, 0, text_);
  relayed.relay->SetCondition(check::kBlockedLink);
  ASSERT_TRUE(WaitUntil([&] { return TryWriteAt(file, 0, text_) == ENOSPC; }));
  // The mount allows for that difference of the clocks.
  std::this_thread::sleep_for(600ms);
  ASSERT_EQ(::unlink(GetSecondPath("filler").c_str()), 0);
  WriteWholeFile(GetSecondPath("partial"), "new");
  if (GetParam() != 0) {
    ASSERT_EQ(::truncate(GetSecondPath("partial").c_str(), GetParam()), 0);
  }
  relayed.relay->SetCondition({});
  EXPECT_EQ(GetErrno(::close(file.Release())), ENOSPC);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), 0);
}

class KilledMountTest : public WriteBehindFixture {
 protected:
  // Returns the descriptor of a write that cannot become durable until `parity_server_` resumes.
  FileDescriptor StartStalledWrite(const std::string& name) {
    FileDescriptor file = OpenFile(GetPath(name), O_WRONLY | O_CREAT);
    parity_server_ = FindParityServer(name);
    cluster().Pause(parity_server_);
    WriteAt(file, 0, "new");
    return file;
  }
  // As the end of its control group does.
  void KillMountAndChildren() {
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", first_mount().pid()));
    first_mount().Pause();
    for (pid_t child = 0; children >> child;) ::kill(child, SIGKILL);
    first_mount().Kill();
  }

  ProcessName parity_server_;
};

TEST_F(KilledMountTest, OnlyAFileWithUnfinishedWritesGetsNoNewName) {
  WriteWholeFile(GetSecondPath("state"), "old");
  const FileDescriptor complete = OpenFile(GetPath("complete"), O_WRONLY | O_CREAT);
  WriteAt(complete, 0, "new");
  ASSERT_EQ(::fsync(complete.get()), 0);
  FileDescriptor partial = StartStalledWrite("partial");
  KillMountAndChildren();
  cluster().Resume(parity_server_);
  EXPECT_NE(::close(partial.Release()), 0);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("state")), "old");
  EXPECT_EQ(TryRename(GetSecondPath("complete"), GetSecondPath("state")), 0);
}

TEST_F(KilledMountTest, NoDirectoryAboveTheFileGetsANewNameUntilTheFileIsEmptied) {
  for (const char* name : {"next", "next/rank", "other"})
    ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  WriteWholeFile(GetPath("other/complete"), "new");
  const FileDescriptor partial = StartStalledWrite("next/rank/partial");
  KillMountAndChildren();
  cluster().Resume(parity_server_);
  EXPECT_EQ(TryRename(GetSecondPath("next"), GetSecondPath("current")), EIO);
  EXPECT_EQ(TryRename(GetSecondPath("next/rank"), GetSecondPath("current")), EIO);
  EXPECT_EQ(TryRename(GetSecondPath("other"), GetSecondPath("previous")), 0);
  WriteWholeFile(GetSecondPath("next/rank/partial"), "new");
  EXPECT_EQ(TryRename(GetSecondPath("next"), GetSecondPath("current")), 0);
}

TEST_F(KilledMountTest, AFileWithSeveralNamesIsNotBuffered) {
  ASSERT_EQ(::mkdir(GetPath("next").c_str(), 0755), 0);
  const FileDescriptor file = OpenFile(GetPath("first"), O_WRONLY | O_CREAT);
  ASSERT_EQ(::link(GetPath("first").c_str(), GetPath("next/second").c_str()), 0);
  WriteAt(file, 0, "new");
  KillMountAndChildren();
  EXPECT_EQ(TryRename(GetSecondPath("next"), GetSecondPath("current")), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("current/second")), "new");
}

TEST_F(KilledMountTest, AFileThatIsTooDeepForTheIndexIsNotBuffered) {
  std::string path;
  for (int depth = 0; depth < 66; ++depth, path += "/d")
    ASSERT_EQ(::mkdir(GetPath("next" + path).c_str(), 0755), 0);
  const FileDescriptor file = OpenFile(GetPath("next" + path), O_WRONLY | O_CREAT);
  WriteAt(file, 0, "new");
  KillMountAndChildren();
  EXPECT_EQ(TryRename(GetSecondPath("next"), GetSecondPath("current")), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("current" + path)), "new");
}

TEST_F(KilledMountTest, TheNamesThatAnotherHostHasAddedCountToo) {
  for (const char* name : {"rank", "with_move", "with_link"})
    ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  const FileDescriptor file = OpenFile(GetPath("rank/file"), O_WRONLY | O_CREAT);
  WriteAt(file, 0, "first");
  ASSERT_EQ(TryRename(GetSecondPath("rank"), GetSecondPath("with_move/rank")), 0);
  ASSERT_EQ(
      ::link(GetSecondPath("with_move/rank/file").c_str(), GetSecondPath("with_link/file").c_str()),
      0);
  WriteAt(file, 5, "second");
  KillMountAndChildren();
  EXPECT_EQ(TryRename(GetSecondPath("with_move"), GetSecondPath("state")), EIO);
  EXPECT_EQ(TryRename(GetSecondPath("with_link"), GetSecondPath("state")), EIO);
}

TEST_F(KilledMountTest, AWriteAfterAnotherHostsTruncateCountsToo) {
  const FileDescriptor file = OpenFile(GetPath("next"), O_WRONLY | O_CREAT);
  WriteAt(file, 0, "first");
  ASSERT_EQ(::truncate(GetSecondPath("next").c_str(), 0), 0);
  WriteAt(file, 0, "second");
  KillMountAndChildren();
  EXPECT_EQ(TryRename(GetSecondPath("next"), GetSecondPath("state")), EIO);
}

TEST_F(KilledMountTest, AWriteAfterATruncateCountsToo) {
  const FileDescriptor partial = OpenFile(GetPath("partial"), O_WRONLY | O_CREAT);
  const ProcessName parity_server = FindParityServer("partial");
  WriteAt(partial, 0, "new");
  ASSERT_EQ(::ftruncate(partial.get(), 0), 0);
  cluster().Pause(parity_server);
  WriteAt(partial, 0, "new");
  KillMountAndChildren();
  cluster().Resume(parity_server);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
}

TEST_F(KilledMountTest, AForcedUnmountLeavesTheFileWithoutANewName) {
  if (::geteuid() != 0) GTEST_SKIP() << "MNT_FORCE needs root";
  FileDescriptor partial = StartStalledWrite("partial");
  first_mount().Pause();
  ::umount2(first_mount().path().c_str(), MNT_FORCE);
  cluster().Resume(parity_server_);
  EXPECT_NE(::close(partial.Release()), 0);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
  first_mount().Kill();
}

TEST_F(KilledMountTest, TheFileAndDirectoryOfALivingWriterGetNewNames) {
  ASSERT_EQ(::mkdir(GetPath("logs").c_str(), 0755), 0);
  const FileDescriptor file = OpenFile(GetPath("logs/log"), O_WRONLY | O_CREAT);
  WriteAt(file, 0, "line");
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_EQ(TryWriteAt(file, 0, "line"), 0);
  });
  EXPECT_EQ(TryRename(GetSecondPath("logs/log"), GetSecondPath("logs/log.1")), 0);
  EXPECT_EQ(TryRename(GetSecondPath("logs"), GetSecondPath("old_logs")), 0);
}

TEST_F(KilledMountTest, AWriterThatHasLostItsSessionReplacesItsIntent) {
  ASSERT_EQ(::mkdir(GetPath("logs").c_str(), 0755), 0);
  OpenFile(GetSecondPath("logs/log"));
  ASSERT_TRUE(IsOk(cluster().Run({"write-behind", "--enable", GetSecondPath("logs/log")})));
  const RelayedMount relayed(cluster());
  const FileDescriptor file = OpenFile(relayed.mount.GetPath("logs/log"), O_WRONLY);
  WriteAt(file, 0, "line");
  const std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms))
      EXPECT_EQ(TryWriteAt(file, 0, "line"), 0);
  });
  const auto rename_logs = [&] { return TryRename(GetSecondPath("logs"), GetSecondPath("old")); };
  relayed.relay->SetCondition(check::kBlockedLink);
  EXPECT_EQ(rename_logs(), EIO);
  relayed.relay->SetCondition({});
  EXPECT_TRUE(WaitUntil([&] { return rename_logs() == 0; }));
}

TEST_F(KilledMountTest, ACloseInProgressNeedsNoMetadataService) {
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
  EXPECT_GT(writer.Wait(), 0);
  cluster().Resume(Meta(0));
  cluster().Resume(parity_server);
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

TEST_F(StoppedMountTest, OnlyAFileWhoseWriterHasNotFinishedGetsNoNewName) {
  WriteWholeFile(GetSecondPath("state"), "old");
  const FileDescriptor complete = OpenFile(GetPath("complete"), O_WRONLY | O_CREAT);
  WriteAt(complete, 0, "new");
  ASSERT_EQ(::fsync(complete.get()), 0);
  FileDescriptor partial = OpenFile(GetPath("partial"), O_WRONLY | O_CREAT);
  WriteAt(partial, 0, "n");
  first_mount().RequestStop();
  ASSERT_TRUE(WaitUntil([&] { return TryWriteAt(partial, 1, "e") != 0; }));
  EXPECT_NE(::close(partial.Release()), 0);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("partial")).starts_with("n"));
  EXPECT_EQ(TryRename(GetSecondPath("complete"), GetSecondPath("state")), 0);
}

TEST_F(StoppedMountTest, TheFileIsMarkedAfterAnOutageThatOutlastsTheFlush) {
  const auto writer = StartStalledClose();
  cluster().Pause(Meta(0));
  first_mount().RequestStop();
  // The mount gives the writes up after 10 s.
  EXPECT_GT(writer->Wait(), 0);
  cluster().Resume(Meta(0));
  cluster().Resume(parity_server_);
  EXPECT_EQ(TryRename(GetSecondPath("partial"), GetSecondPath("state")), EIO);
}

}  // namespace
}  // namespace stripeflow::test
