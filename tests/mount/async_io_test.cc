// libaio and io_uring on a mount with --async-io, whose requests outlive their system calls.
#include <gmock/gmock.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <future>
#include <list>
#include <thread>

#include "base/text_file.h"
#include "fuse/inodes/inflated_size.h"
#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mapped_file_fixture.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using std::string_view_literals::operator""sv;

constexpr off_t kUnitSize = 64 * kKiB;
constexpr int kFlags = O_RDWR | O_CREAT | O_DIRECT;

class AsyncIoTest : public MountFixture, public ::testing::WithParamInterface<IoInterface> {
 protected:
  void SetUp() override {
    if (!IsAvailable(GetParam())) GTEST_SKIP() << "io_uring is not available";
    if (!SupportsAsyncIo()) GTEST_SKIP() << "--async-io needs root";
    MountFixture::SetUp();
  }
  Arguments GetClusterArguments() const override { return {"--servers", "4", "--failover", "off"}; }
  Arguments GetMountArguments() const override { return {"--async-io", "--timeout", "1min"}; }

  // Returns a process that has submitted a write to the paused home of "file".
  std::unique_ptr<ChildProcess> StartStalledWriter(const ProcessName& home, int write_flags = 0) {
    const std::string marker = cluster().GetScratchPath("submitted");
    auto writer = std::make_unique<ChildProcess>([&] {
      const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
      CallQueue queue(GetParam());
      const FileDescriptor log =
          write_flags != 0 ? OpenFile(GetPath("file"), O_WRONLY | O_APPEND) : FileDescriptor();
      cluster().Pause(home);
      // An append blocks in its submission.
      if (write_flags != 0) WriteWholeFile(marker, "");
      queue.SubmitWrite(file, 0, "late"sv, write_flags);
      if (write_flags == 0) WriteWholeFile(marker, "");
      return static_cast<int>(queue.WaitForResult());
    });
    EXPECT_TRUE(WaitUntil([&] { return ::unlink(marker.c_str()) == 0; }));
    EXPECT_EQ(writer->Wait(300ms), -1);
    return writer;
  }
  void ExpectNoLateWrite() {
    EXPECT_FALSE(WaitUntil([&] { return ReadWholeFile(GetSecondPath("file")) != "initial"; }, 1s));
  }
};

class BackgroundLimitTest : public AsyncIoTest {
 protected:
  void SetUp() override {
    AsyncIoTest::SetUp();
    if (IsSkipped()) return;
    ASSERT_EQ(GetErrno(::mount("none", control_.path().c_str(), "fusectl", 0, nullptr)), 0);
    limit_path_ = control_.GetPath(
        fmt::format("{}/max_background", minor(GetAttributes(GetPath(".")).st_dev)));
  }
  void TearDown() override { ::umount2(control_.path().c_str(), MNT_DETACH); }

  TemporaryDirectory control_;
  std::string limit_path_;
};

TEST_P(BackgroundLimitTest, TheKernelAdmitsOnlyTheRequestsThatFitInMemory) {
  // The largest request has at least 1 MiB.
  EXPECT_LE(std::stoull(GetValue(ReadTextFile(limit_path_))) * kMiB,
            static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES)) * ::getpagesize() / 4);
}

TEST_P(BackgroundLimitTest, AnAppendWithMoreRequestsThanTheLimitIsWhole) {
  ASSERT_EQ(::write(OpenFile(limit_path_, O_WRONLY).get(), "2", 1), 1);
  const std::string text = GenerateText(70 * kMiB, 1);
  WriteWholeFile(GetSecondPath("file"), "start");
  ChildProcess writer([&] {
    const FileDescriptor file = OpenFile(GetPath("file"), kFlags | O_APPEND);
    CallQueue queue(GetParam());
    queue.SubmitWrite(file, 0, text);
    return queue.WaitForResult() == std::ssize(text) ? 0 : 1;
  });
  ASSERT_EQ(writer.Wait(), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == "start" + text);
}

INSTANTIATE_TEST_SUITE_P(Libaio, BackgroundLimitTest, ::testing::Values(IoInterface::kLibaio));

TEST_P(AsyncIoTest, APausedServerDelaysOnlyItsOwnCalls) {
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  WriteAt(file, 0, std::string(3 * kUnitSize, '-'));
  const ProcessName home = FindHome("file", 0);
  CallQueue queue(GetParam());
  std::string delayed_buffer(2, '\0');
  std::string buffer(4, '\0');
  cluster().Pause(home);
  queue.SubmitWrite(file, 0, "a"sv);
  queue.SubmitRead(file, 1, delayed_buffer);
  queue.SubmitWrite(file, kUnitSize, "bcd"sv);
  EXPECT_EQ(queue.WaitForResult(), 3);
  queue.SubmitRead(file, kUnitSize, buffer);
  EXPECT_EQ(queue.WaitForResult(), 4);
  EXPECT_EQ(buffer, "bcd-");
  cluster().Resume(home);
  EXPECT_EQ(queue.WaitForResult() + queue.WaitForResult(), 3);
  EXPECT_EQ(ReadAt(OpenFile(GetSecondPath("file")), 0, 3), "a" + delayed_buffer);
}

TEST_P(AsyncIoTest, OverlappingWritesOfAThreadApplyInOrder) {
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  const std::string earlier(kMiB, 'a');
  const std::string later(4 * kKiB, 'b');
  CallQueue queue(GetParam());
  for (int round = 0; round < 200; ++round) {
    const std::size_t earlier_size = round % 2 == 0 ? earlier.size() : later.size();
    queue.SubmitWrite(file, 0, std::span(earlier).first(earlier_size));
    queue.SubmitWrite(file, 0, later);
    ASSERT_EQ(queue.WaitForResult() + queue.WaitForResult(), earlier_size + later.size());
    ASSERT_EQ(ReadAt(file, 0, 1), "b") << "round=" << round;
  }
}

// The preload library passes the pwrite in an ioctl.
TEST_P(AsyncIoTest, APwriteFollowsAnOverlappingWriteOfItsThread) {
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  const std::string earlier(kMiB, 'a');
  const std::string later(kMiB / 4, 'b');
  WriteAt(file, 0, earlier);
  CallQueue queue(GetParam());
  for (int round = 0; round < 200; ++round) {
    queue.SubmitWrite(file, 0, earlier);
    WriteAt(file, 0, later);
    ASSERT_EQ(queue.WaitForResult(), earlier.size());
    ASSERT_TRUE(ReadAt(file, 0, later.size()) == later) << "round=" << round;
  }
}

// The preload library's write raises the inode's size without the inode's lock.
TEST_P(AsyncIoTest, AWriterWithAFileSizeLimitOverwritesTheStartOfItsLastWrite) {
  ChildProcess writer([&] {
    const rlimit limit{kGiB, kGiB};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
    CallQueue queue(GetParam());
    for (off_t index = 0; index < 20; ++index) {
      WriteAt(file, index * kMiB, std::string(kMiB, '-'));
      queue.SubmitWrite(file, index * kMiB, "header"sv);
      if (const long result = queue.WaitForResult(); result < 0) return static_cast<int>(-result);
    }
    return 0;
  });
  EXPECT_EQ(writer.Wait(), 0);
}

class MappedAsyncIoTest : public AsyncIoTest {};

TEST_P(MappedAsyncIoTest, StalledWritesToStoredPagesShareTheMountsThreads) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  constexpr int kQueueCount = 20;
  constexpr int kCallCount = 50;
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  WriteAt(file, 0, std::string(2048, '-'));
  SharedMapping mapping(OpenFile(GetPath("file")), 3, PROT_READ | PROT_WRITE);
  mapping.Store(0, "new");
  const std::string task_path = fmt::format("/proc/{}/task", first_mount().pid());
  const auto count_threads = [&] {
    return std::ranges::distance(std::filesystem::directory_iterator(task_path));
  };
  const auto initial_count = count_threads();
  const ProcessName home = FindHome("file", 0);
  cluster().Pause(home);
  std::list<CallQueue> queues;
  off_t offset = 3;
  while (queues.size() < kQueueCount) {
    CallQueue& queue = queues.emplace_back(GetParam());
    for (int index = 0; index < kCallCount; ++index) queue.SubmitWrite(file, offset++, "x"sv);
  }
  EXPECT_FALSE(WaitUntil([&] { return count_threads() > initial_count + 500; }, 2s));
  cluster().Resume(home);
  for (CallQueue& queue : queues) {
    for (int index = 0; index < kCallCount; ++index) ASSERT_EQ(queue.WaitForResult(), 1);
  }
  EXPECT_EQ(ReadAt(file, 0, offset), "new" + std::string(offset - 3, 'x'));
}

INSTANTIATE_TEST_SUITE_P(Libaio, MappedAsyncIoTest, ::testing::Values(IoInterface::kLibaio));

// Each truncate to a smaller size takes one step of the inflation.
TEST_P(AsyncIoTest, AnOverwriteAndAnAppendWorkAfterAnyNumberOfTruncates) {
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  CallQueue queue(GetParam());
  for (std::uint64_t round = 0; round < 2 * kInflationStepCount; ++round) {
    ASSERT_EQ(::ftruncate(file.get(), 0), 0);
    struct statx inode {};
    ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &inode), 0);
    ASSERT_TRUE(IsInflatedOffset(inode.stx_size)) << "round=" << round;
    queue.SubmitWrite(file, 1, "body"sv);
    queue.SubmitWrite(file, 0, "HEAD"sv);
    ASSERT_EQ(queue.WaitForResult(), 4);
    ASSERT_EQ(queue.WaitForResult(), 4);
  }
  queue.SubmitWrite(file, 0, "!"sv, RWF_APPEND);
  EXPECT_EQ(queue.WaitForResult(), 1);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "HEADy!");
}

// sendfile of the file's end ends the inflation.
TEST_P(AsyncIoTest, AWriteAfterSendfileOverwritesTheExtensionOfAnotherHost) {
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  WriteAt(other, 0, "-");
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  const FileDescriptor copy = OpenFile(cluster().GetScratchPath("copy"));
  ASSERT_EQ(::sendfile(copy.get(), OpenFile(GetPath("file"), O_RDONLY).get(), nullptr, 10), 1);
  CallQueue queue(GetParam());
  WriteAt(other, 1, "old");
  queue.SubmitWrite(file, 1, "new"sv);
  EXPECT_EQ(queue.WaitForResult(), 3);
  EXPECT_EQ(ReadAt(other, 0, 10), "-new");
}

// With io_uring, the server answers before the mount's next periodic check of the process.
TEST_P(AsyncIoTest, AKilledProcessEndsWithoutItsWrite) {
  WriteWholeFile(GetSecondPath("file"), "initial");
  const ProcessName home = FindHome("file", 0);
  for (const int write_flags : {0, RWF_APPEND}) {
    const auto writer = StartStalledWriter(home, write_flags);
    ::kill(writer->pid(), SIGKILL);
    ASSERT_EQ(writer->Wait(), 128 + SIGKILL);
    cluster().Resume(home);
    ExpectNoLateWrite();
  }
}

TEST_P(AsyncIoTest, ACallOutlivesItsThread) {
  WriteWholeFile(GetSecondPath("file"), "initial");
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  const ProcessName home = FindHome("file", 0);
  CallQueue queue(GetParam());
  cluster().Pause(home);
  std::thread([&] {
    queue.SubmitWrite(file, 0, "text"sv);
    queue.SubmitWrite(file, kUnitSize, "x"sv);
    EXPECT_EQ(queue.WaitForResult(), 1);
  }).join();
  std::this_thread::sleep_for(300ms);
  cluster().Resume(home);
  EXPECT_EQ(queue.WaitForResult(), 4);
  EXPECT_EQ(ReadAt(OpenFile(GetSecondPath("file")), 0, 7), "textial");
}

TEST_P(AsyncIoTest, ACallOutlivesTheMainThreadOfItsProcess) {
  if (!HasKernelVersion(6, 9)) GTEST_SKIP() << "the mount cannot reach the ring of such a process";
  WriteWholeFile(GetSecondPath("file"), "initial");
  const ProcessName home = FindHome("file", 0);
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  cluster().Pause(home);
  ChildProcess writer([&]() -> int {
    std::thread([&] {
      CallQueue queue(GetParam());
      queue.SubmitWrite(file, 0, "text"sv);
      ::_exit(static_cast<int>(queue.WaitForResult()));
    }).detach();
    return static_cast<int>(::syscall(SYS_exit, 0));
  });
  EXPECT_EQ(writer.Wait(500ms), -1);
  cluster().Resume(home);
  EXPECT_EQ(writer.Wait(), 4);
}

// The inode is inflated when the writes start, and has the file's size when they end.
TEST_P(AsyncIoTest, AnAppendFollowsWritesThatHaveOutlivedTheInflation) {
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  const ProcessName home = FindHome("file", 0);
  CallQueue queue(GetParam());
  const std::string text = GenerateText(3 * kMiB, 1);
  cluster().Pause(home);
  queue.SubmitWrite(file, 0, text);
  auto opening = std::async([&] { return OpenFile(GetPath("file"), O_WRONLY | O_APPEND); });
  std::this_thread::sleep_for(100ms);
  cluster().Resume(home);
  const FileDescriptor log = opening.get();
  ASSERT_EQ(queue.WaitForResult(), text.size());
  ASSERT_EQ(WriteWith(GetParam(), file, 0, "end"sv, RWF_APPEND), 3);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text + "end");
}

TEST_P(AsyncIoTest, OverwritesSeeksAndTheAppendsOfTwoMountsKeepAllRecords) {
  constexpr std::size_t kHeaderSize = 16;
  constexpr int kRecordCount = 6;
  WriteWholeFile(GetPath("file"), std::string(kHeaderSize, '-'));
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  const FileDescriptor log = OpenFile(GetPath("file"), kFlags | O_APPEND);
  const FileDescriptor other_log = OpenFile(GetSecondPath("file"), O_WRONLY | O_APPEND);
  const std::string record = GenerateText(3 * kMiB + 1, 1);
  std::size_t other_count = 0;
  {
    const std::jthread overwriter([&](const std::stop_token& stop) {
      CallQueue queue(GetParam());
      do {
        for (off_t offset = 1; offset < off_t{kHeaderSize}; ++offset)
          queue.SubmitWrite(file, offset, "h"sv);
        EXPECT_LT(::lseek(log.get(), 0, SEEK_END), off_t{kGiB});
        for (std::size_t count = 1; count < kHeaderSize; ++count)
          EXPECT_EQ(queue.WaitForResult(), 1);
      } while (!stop.stop_requested());
    });
    const std::jthread other_appender([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++other_count) WriteAt(other_log, 0, "o");
    });
    for (int count = 0; count < kRecordCount; ++count)
      ASSERT_EQ(WriteWith(GetParam(), log, 0, record), record.size());
  }
  std::string text = ReadWholeFile(GetSecondPath("file"));
  for (int count = 0; count < kRecordCount; ++count) {
    const std::size_t offset = text.find(record);
    ASSERT_NE(offset, std::string::npos) << "count=" << count;
    text.erase(offset, record.size());
  }
  EXPECT_EQ(text, "-" + std::string(kHeaderSize - 1, 'h') + std::string(other_count, 'o'));
}

TEST_P(AsyncIoTest, ManyLargeCallsKeepTheirBytes) {
  constexpr std::size_t kCallCount = 32;
  constexpr std::size_t kCallSize = 300 * kKiB;
  const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
  const std::string text = GenerateText(kCallCount * kCallSize, 1);
  std::string buffer(text.size(), '\0');
  CallQueue queue(GetParam());
  for (const bool is_write : {true, false}) {
    // All calls are then in progress at once, on several event loops.
    cluster().Pause(Server(0));
    for (std::size_t offset = 0; offset < text.size(); offset += kCallSize) {
      if (is_write) {
        queue.SubmitWrite(file, static_cast<off_t>(offset), {&text[offset], kCallSize});
      } else {
        queue.SubmitRead(file, static_cast<off_t>(offset), {&buffer[offset], kCallSize});
      }
    }
    cluster().Resume(Server(0));
    for (std::size_t count = 0; count < kCallCount; ++count)
      EXPECT_EQ(queue.WaitForResult(), kCallSize);
  }
  EXPECT_TRUE(buffer == text);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

INSTANTIATE_TEST_SUITE_P(Interfaces, AsyncIoTest,
                         ::testing::Values(IoInterface::kLibaio, IoInterface::kIoUring));

using AsyncRingTest = AsyncIoTest;

// The mount resumes with the server's answer and the end of the process at the same time.
TEST_P(AsyncRingTest, AWriteGetsNoVersionAfterItsProcessWasReaped) {
  WriteWholeFile(GetSecondPath("file"), "initial");
  const ProcessName home = FindHome("file", 0);
  const auto writer = StartStalledWriter(home);
  first_mount().Pause();
  ::kill(writer->pid(), SIGKILL);
  std::this_thread::sleep_for(100ms);
  cluster().Resume(home);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "initial");
  first_mount().Resume();
  ASSERT_EQ(writer->Wait(), 128 + SIGKILL);
  ExpectNoLateWrite();
}

TEST_P(AsyncRingTest, CallsAtTheFileOffsetFail) {
  WriteWholeFile(GetPath("file"), "initial");
  std::string buffer(4, '\0');
  for (const int flags : {kFlags, O_RDWR}) {
    // Older kernels advance the offset without O_DIRECT.
    if (flags == O_RDWR && !HasKernelVersion(7, 0)) break;
    const FileDescriptor file = OpenFile(GetPath("file"), flags);
    EXPECT_EQ(ReadWith(GetParam(), file, 0, buffer), 4);
    EXPECT_EQ(WriteWith(GetParam(), file, /*offset=*/-1, "text"sv), -EIO);
    EXPECT_EQ(ReadWith(GetParam(), file, /*offset=*/-1, buffer), -EIO);
  }
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "initial");
}

TEST_P(AsyncRingTest, AWriteSurvivesTheReuseOfItsSlotAndTheCloseOfItsDescriptor) {
  Ring ring(1);
  const std::string text = GenerateText(32, 1);
  for (off_t offset = 0; offset < std::ssize(text); ++offset) {
    const FileDescriptor file = OpenFile(GetPath("file"), kFlags);
    ASSERT_EQ(::lseek(file.get(), offset, SEEK_SET), offset);
    ring.Submit({MakeRingEntry(IORING_OP_WRITE, file.get(), offset, {&text[offset], 1})});
    ring.ClearSlots();
  }
  EXPECT_THAT(ring.WaitForResults(), ::testing::Each(1));
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), text);
}

INSTANTIATE_TEST_SUITE_P(Interfaces, AsyncRingTest, ::testing::Values(IoInterface::kIoUring));

}  // namespace
}  // namespace stripeflow::test
