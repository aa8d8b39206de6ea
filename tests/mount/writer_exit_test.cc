#include <sys/mount.h>
// A write gets no new version once its process has ended (I6), so it cannot replace the data of
// the job's restart.

#include <aio.h>

#include <thread>

#include "base/text_file.h"
#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class WriterExitTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "1", "--redundancy", "none"};
  }
  Arguments GetMountArguments() const override { return {"--write-behind"}; }

  // Starts a process that opens "file", pauses the server and calls `write`.
  std::unique_ptr<ChildProcess> StartStalledWriter(
      int flags, const std::function<int(const FileDescriptor&)>& write) {
    WriteWholeFile(GetSecondPath("file"), "initial");
    auto writer = std::make_unique<ChildProcess>([&] {
      const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | flags);
      cluster().Pause(Server(0));
      WriteWholeFile(cluster().GetScratchPath("paused"), "");
      return write(file);
    });
    EXPECT_TRUE(
        WaitUntil([&] { return TryOpen(cluster().GetScratchPath("paused"), O_RDONLY) == 0; }));
    return writer;
  }

  void ExpectNoLateWrite() {
    cluster().Resume(Server(0));
    EXPECT_FALSE(WaitUntil([&] { return ReadWholeFile(GetSecondPath("file")) != "initial"; }, 2s));
  }
};

TEST_F(WriterExitTest, ABufferedWriteThatWaitsForItsVersionEndsWithItsProcess) {
  const auto writer =
      StartStalledWriter(0, [](const FileDescriptor& file) { return TryWriteAt(file, 0, "late"); });
  ASSERT_EQ(writer->Wait(500ms), -1);
  ::kill(writer->pid(), SIGKILL);
  ASSERT_EQ(writer->Wait(), 128 + SIGKILL);
  ExpectNoLateWrite();
}

TEST_F(WriterExitTest, TheIoUringWriteOfAKilledProcessEnds) {
  if (!IsAvailable(IoInterface::kIoUring)) GTEST_SKIP() << "io_uring is not available";
  const auto writer = StartStalledWriter(O_DIRECT, [](const FileDescriptor& file) {
    return static_cast<int>(WriteWith(IoInterface::kIoUring, file, 0, std::string_view("late")));
  });
  ASSERT_EQ(writer->Wait(500ms), -1);
  ::kill(writer->pid(), SIGKILL);
  ASSERT_EQ(writer->Wait(), 128 + SIGKILL);
  ExpectNoLateWrite();
}

TEST_F(WriterExitTest, AnAioWriteEndsAtExec) {
  const auto writer = StartStalledWriter(O_SYNC, [](const FileDescriptor& file) {
    std::string text = "late";
    ::fcntl(file.get(), F_SETFD, 0);
    aiocb block{.aio_fildes = file.get(), .aio_buf = text.data(), .aio_nbytes = text.size()};
    if (::aio_write(&block) != 0) return 1;
    std::this_thread::sleep_for(200ms);
    return ::execlp("sleep", "sleep", "1000", nullptr);
  });
  const std::string name_path = fmt::format("/proc/{}/comm", writer->pid());
  ASSERT_TRUE(WaitUntil([&] { return GetValue(ReadTextFile(name_path)) == "sleep\n"; }));
  ExpectNoLateWrite();
}

TEST_F(WriterExitTest, ACopyToASynchronousDescriptorIsDurableWhenItReturns) {
  WriteWholeFile(GetPath("source"), "text");
  const FileDescriptor source = OpenFile(GetPath("source"), O_RDONLY);
  const FileDescriptor target = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_SYNC);
  ASSERT_EQ(::copy_file_range(source.get(), nullptr, target.get(), nullptr, 4, 0), 4);
  first_mount().Kill();
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

// The parity server of "file" is paused at the start.
class StalledBufferTest : public WriteBehindFixture {
 protected:
  void SetUp() override {
    WriteBehindFixture::SetUp();
    if (IsSkipped()) return;
    file_ = OpenFile(GetPath("file"));
    survivor_ = OpenFile(GetPath("file"));
    parity_server_ = FindParityServer("file");
    cluster().Pause(parity_server_);
  }

  void ExpectDroppedWrite() {
    cluster().Resume(parity_server_);
    WriteAt(OpenFile(GetSecondPath("file")), 0, "restart");
    EXPECT_EQ(GetErrno(::fsync(survivor_.get())), EIO);
    EXPECT_EQ(GetErrno(::rename(GetSecondPath("file").c_str(), GetSecondPath("new").c_str())), EIO);
    EXPECT_FALSE(WaitUntil([&] { return ReadWholeFile(GetSecondPath("file")) != "restart"; }, 2s));
  }

  FileDescriptor file_;
  FileDescriptor survivor_;
  ProcessName parity_server_;
};

TEST_F(StalledBufferTest, TheStalledBufferedWritesOfAKilledProcessFail) {
  ChildProcess writer([&] {
    WriteAt(file_, 0, "late");
    return ::kill(::getpid(), SIGKILL);
  });
  ASSERT_EQ(writer.Wait(), 128 + SIGKILL);
  ExpectDroppedWrite();
}

TEST_F(StalledBufferTest, AHandledSignalDoesNotEndAClose) {
  ChildProcess writer([&]() -> int {
    WriteAt(file_, 0, "text");
    std::signal(SIGTERM, [](int /*signal*/) {});
    const std::jthread signaler([closer = ::pthread_self()] {
      while (::pthread_kill(closer, SIGTERM) == 0) std::this_thread::sleep_for(50ms);
    });
    ::_exit(GetErrno(::close(file_.get())));
  });
  EXPECT_EQ(writer.Wait(2s), -1);
  cluster().Resume(parity_server_);
  EXPECT_EQ(writer.Wait(), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

TEST_F(StalledBufferTest, TheStalledBufferedWritesOfATerminatedProcessFail) {
  ChildProcess writer([&] {
    WriteAt(file_, 0, "late");
    return ::kill(::getpid(), SIGTERM);
  });
  ASSERT_EQ(writer.Wait(), 128 + SIGTERM);
  ExpectDroppedWrite();
}

// The last thread to exit closes the descriptors.
TEST_F(StalledBufferTest, AProcessEndsAfterSigtermIfItsOtherThreadsBlockThatSignal) {
  ChildProcess writer([&] {
    WriteAt(file_, 0, "late");
    sigset_t signals;
    ::sigfillset(&signals);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    for (int count = 0; count < 16; ++count) std::thread(::pause).detach();
    ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    return ::kill(::getpid(), SIGTERM);
  });
  EXPECT_EQ(writer.Wait(), 128 + SIGTERM);
  ExpectDroppedWrite();
}

TEST_F(StalledBufferTest, AProcessThatExitsWithABlockedSignalKeepsItsWrites) {
  ChildProcess writer([&] {
    WriteAt(file_, 0, "text");
    sigset_t signals;
    ::sigfillset(&signals);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    ::kill(::getpid(), SIGTERM);
    return SIGTERM;
  });
  EXPECT_EQ(writer.Wait(2s), -1);
  cluster().Resume(parity_server_);
  EXPECT_EQ(writer.Wait(), SIGTERM);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

// The two writes usually share a batch. Otherwise only that of the killed process fails.
TEST_F(StalledBufferTest, AKilledProcessLeavesTheWritesOfOthersInItsBatch) {
  WriteAt(survivor_, 0, "text");
  ChildProcess writer([&] {
    WriteAt(file_, 4, "late");
    return ::kill(::getpid(), SIGKILL);
  });
  writer.Wait(2s);
  cluster().Resume(parity_server_);
  EXPECT_EQ(writer.Wait(), 128 + SIGKILL);
  ::fsync(file_.get());
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")).substr(0, 4), "text");
}

TEST_F(StalledBufferTest, AKilledChildLeavesTheBufferedWritesOfItsParent) {
  std::thread([&] { WriteAt(file_, 0, "text"); }).join();
  EXPECT_EQ(ChildProcess([] { return ::kill(::getpid(), SIGKILL); }).Wait(), 128 + SIGKILL);
  cluster().Resume(parity_server_);
  EXPECT_EQ(GetErrno(::fsync(file_.get())), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

using AbortedMountTest = MountFixture;

TEST_F(AbortedMountTest, AFailedWriteDoesNotContinueWhenItsMountResumes) {
  if (::geteuid() != 0) GTEST_SKIP() << "a forced unmount needs root";
  const std::string old_text(64 * kMiB, 'a');
  const std::string new_text(old_text.size(), 'b');
  for (int round = 0; round < 4; ++round) {
    TestMount mount(cluster(), {});
    ChildProcess writer([&] {
      const FileDescriptor file = OpenFile(mount.GetPath("file"));
      while (TryWriteAt(file, 0, old_text) == 0) continue;
      return 0;
    });
    const FileDescriptor restart = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_CLOEXEC);
    ASSERT_TRUE(WaitUntil([&] { return GetAttributes(restart).st_size != 0; }));
    std::this_thread::sleep_for(20ms * (round + 1));
    mount.Pause();
    ::umount2(mount.path().c_str(), MNT_FORCE);
    EXPECT_EQ(writer.Wait(), 0);
    WriteAt(restart, 0, new_text);
    mount.Resume();
    std::this_thread::sleep_for(500ms);
    EXPECT_TRUE(ReadAt(restart, 0, new_text.size()) == new_text);
    mount.Kill();
    ASSERT_EQ(::unlink(GetPath("file").c_str()), 0);
  }
}

}  // namespace
}  // namespace stripeflow::test
