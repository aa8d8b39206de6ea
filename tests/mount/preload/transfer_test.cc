// Reads and writes through shared buffers.

#include <aio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <future>

#include <thread>

#include "mount/preload/preload_fixture.h"

namespace stripeflow::test {
namespace {

// The parameter is --shared-memory-size, of which one thread gets a quarter.
class TransferTest : public PreloadFixture, public ::testing::WithParamInterface<const char*> {
  Arguments GetMountArguments() const override { return {"--shared-memory-size", GetParam()}; }
};

TEST_P(TransferTest, CallsOfEverySizeAndAlignmentReturnTheirBytes) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  std::string expected;
  for (const std::size_t size : {kMiB, 4 * kMiB, 4 * kMiB + 1, 9 * kMiB - 1, 21 * kMiB + 47'008}) {
    const std::string text = GenerateText(size, size);
    ASSERT_EQ(::pwrite(file.get(), text.data(), size, expected.size()), std::ssize(text));
    expected += text;
    EXPECT_EQ(GetAttributes(other).st_size, std::ssize(expected));
  }
  // The end of the file falls in the first, a middle and the last piece.
  for (const std::size_t offset : {expected.size() - 5, expected.size() / 2, std::size_t{3}}) {
    std::string data(expected.size(), '?');
    const std::size_t size = expected.size() - offset;
    ASSERT_EQ(::pread(file.get(), data.data(), data.size(), offset), size);
    EXPECT_TRUE(data == expected.substr(offset) + std::string(offset, '?')) << offset;
  }
  EXPECT_LT(GetKernelTransferSize(), kMaxIncidentalSize);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected);
}

TEST_P(TransferTest, OverlappingVectorsBehaveAsInTheKernel) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  std::string source = GenerateText(64 * kKiB, 1);
  std::vector<iovec> buffers;
  std::string expected;
  for (std::size_t index = 0; index < 200; ++index) {
    buffers.push_back({&source[index], index % 7 * 9001});
    expected += source.substr(index, buffers.back().iov_len);
  }
  ASSERT_EQ(::pwritev(file.get(), buffers.data(), buffers.size(), 0), std::ssize(expected));

  std::string data(kMiB, '?');
  const std::array<iovec, 2> aliases = {{{data.data(), kMiB}, {data.data(), kMiB}}};
  EXPECT_EQ(::preadv(file.get(), aliases.data(), aliases.size(), 0), 2 * kMiB);
  EXPECT_TRUE(data == expected.substr(kMiB, kMiB));
  EXPECT_LT(GetKernelTransferSize(), kMaxIncidentalSize);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected);
}

TEST_P(TransferTest, ACallEndsAtItsFirstInvalidAddress) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  std::string text = GenerateText(5 * kMiB + 1, 1);
  const std::array<iovec, 2> buffers = {{{text.data(), text.size()}, {nullptr, kMiB}}};
  EXPECT_EQ(::pwritev(file.get(), buffers.data(), buffers.size(), 0), std::ssize(text));
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

INSTANTIATE_TEST_SUITE_P(BufferSizes, TransferTest, ::testing::Values("1MiB", "16MiB", "1GiB"));

using SharedBufferTest = PreloadFixture;

TEST_F(SharedBufferTest, ABufferThatChangesDuringWritesSurvivesALostDisk) {
  constexpr std::size_t kSize = 6 * kMiB;
  std::string text(kSize, 'a');
  const FileDescriptor file = OpenFile(GetPath("file"));
  {
    const std::jthread toggler([&](const std::stop_token& token) {
      for (std::size_t index = 0; !token.stop_requested(); index = (index + 4099) % kSize) {
        std::atomic_ref(text[index]) ^= 'a' ^ 'b';
      }
    });
    for (std::size_t index = 0; index < 4; ++index) WriteAt(file, index * kSize, text);
  }
  const std::string contents = ReadWholeFile(GetSecondPath("file"));
  EXPECT_EQ(contents.find_first_not_of("ab"), std::string::npos);
  cluster().Kill(Server(1));
  cluster().WipeDisk(Server(1));
  cluster().Up();
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == contents);
}

TEST_F(SharedBufferTest, InvalidAddressesGiveEfault) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, GenerateText(kMiB, 1));
  void* const invalid = ::mmap(nullptr, kMiB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT_EQ(GetErrno(::pwrite(file.get(), invalid, kMiB, 0)), EFAULT);
  EXPECT_EQ(GetErrno(::pread(file.get(), invalid, kMiB, 0)), EFAULT);
  ::munmap(invalid, kMiB);
}

TEST_F(SharedBufferTest, TheFileSizeLimitApplies) {
  ChildProcess child([&] {
    const rlimit limit{100, 100};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    return static_cast<int>(
        ::write(OpenFile(GetPath("file")).get(), GenerateText(200, 1).data(), 200));
  });
  EXPECT_EQ(child.Wait(), 100);
}

TEST_F(SharedBufferTest, AWriteSetsTheModificationTimeForEveryMount) {
  FileDescriptor file = OpenFile(GetPath("file"));
  const std::array<timespec, 2> old_times = {{{1000, 0}, {1000, 0}}};
  ASSERT_EQ(::futimens(file.get(), old_times.data()), 0);
  WriteAt(file, 0, GenerateText(5 * kMiB, 1));
  EXPECT_LT(GetKernelTransferSize(), kMaxIncidentalSize);
  EXPECT_GT(GetAttributes(file).st_mtime, 1000);
  file = FileDescriptor();
  EXPECT_GT(GetAttributes(GetSecondPath("file")).st_mtime, 1000);
}

TEST_F(SharedBufferTest, CallsFailOnceTheMountHasDied) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  std::string text = GenerateText(kMiB, 1);
  WriteAt(file, 0, text);
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  ChildProcess writer([&] { return TryWriteAt(file, 0, text); });
  aiocb block{.aio_fildes = file.get(), .aio_buf = text.data(), .aio_nbytes = text.size()};
  ASSERT_EQ(::aio_write(&block), 0);
  ASSERT_EQ(writer.Wait(500ms), -1);
  first_mount().Kill();
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));

  EXPECT_THAT(writer.Wait(), ::testing::AnyOf(ECONNABORTED, ENOTCONN));
  EXPECT_TRUE(WaitUntil([&] { return ::aio_error(&block) != EINPROGRESS; }));
  EXPECT_THAT(::aio_error(&block), ::testing::AnyOf(ECONNABORTED, ENOTCONN));
  EXPECT_EQ(TryWriteAt(file, 0, text), ENOTCONN);
}

class StalledServerTest : public PreloadFixture {
 protected:
  static constexpr std::size_t kUnitSize = 64 * kKiB;

  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", "none"};
  }

  // Returns the server that stores unit number `unit_index` of "file".
  std::uint32_t FindServer(std::size_t unit_index) {
    return GetValue(cluster().Connect().Stat("/file")).servers.at(unit_index % 3);
  }
};

TEST_F(StalledServerTest, StalledAsynchronousWritesDoNotDelayOthers) {
  constexpr std::size_t kStalledCount = 200;
  const FileDescriptor file = OpenFile(GetPath("file"));
  // The C library runs the requests of one descriptor in order.
  const FileDescriptor duplicate(::dup(file.get()));
  std::string text = GenerateText(kUnitSize, 1);
  const std::uint32_t stalled_server = FindServer(0);
  cluster().Pause(Server(stalled_server));
  std::vector<aiocb> blocks(kStalledCount + 1);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    blocks[index] = {.aio_fildes = file.get(), .aio_buf = text.data(), .aio_nbytes = kUnitSize};
    if (index == kStalledCount) blocks[index].aio_fildes = duplicate.get();
    blocks[index].aio_offset = (3 * index + (index == kStalledCount ? 1 : 0)) * kUnitSize;
    ASSERT_EQ(::aio_write(&blocks[index]), 0);
  }
  EXPECT_TRUE(WaitUntil([&] { return ::aio_error(&blocks.back()) == 0; }));
  EXPECT_EQ(::aio_error(&blocks.front()), EINPROGRESS);
  cluster().Resume(Server(stalled_server));
  for (aiocb& block : blocks) {
    const aiocb* const pending = &block;
    EXPECT_EQ(::aio_suspend(&pending, 1, nullptr), 0);
    EXPECT_EQ(::aio_return(&block), kUnitSize);
  }
}

// A known bug: the C library runs the requests of one descriptor in order.
TEST_F(StalledServerTest, AStalledAsynchronousWriteDelaysNoOtherOfItsDescriptor) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  std::string text = "text";
  const std::uint32_t stalled_server = FindServer(0);
  cluster().Pause(Server(stalled_server));
  std::array<aiocb, 2> blocks{};
  blocks.fill({.aio_fildes = file.get(), .aio_buf = text.data(), .aio_nbytes = text.size()});
  blocks[1].aio_offset = kUnitSize;
  for (aiocb& block : blocks) ASSERT_EQ(::aio_write(&block), 0);
  WaitUntil([&] { return ::aio_error(&blocks[1]) != EINPROGRESS; }, 2s);
  const int error = ::aio_error(&blocks[1]);
  cluster().Resume(Server(stalled_server));
  for (const aiocb& block : blocks) {
    EXPECT_TRUE(WaitUntil([&] { return ::aio_error(&block) == 0; }));
  }
  ExpectKnownFailure(error, /*failure=*/EINPROGRESS, /*success=*/0);
}

TEST_F(StalledServerTest, ManyStalledWritesDoNotDelayAnother) {
  constexpr std::size_t kStalledCount = 200;
  const FileDescriptor file = OpenFile(GetPath("file"));
  const std::string text = GenerateText(kUnitSize, 1);
  const std::uint32_t stalled_server = FindServer(0);
  cluster().Pause(Server(stalled_server));
  std::vector<std::future<int>> writes;
  for (std::size_t index = 0; index < kStalledCount; ++index) {
    writes.push_back(std::async(
        std::launch::async, [&, index] { return TryWriteAt(file, 3 * index * kUnitSize, text); }));
  }
  EXPECT_EQ(writes.back().wait_for(1s), std::future_status::timeout);
  auto other_write =
      std::async(std::launch::async, [&] { return TryWriteAt(file, kUnitSize, text); });
  EXPECT_EQ(other_write.wait_for(1min), std::future_status::ready);
  cluster().Resume(Server(stalled_server));
  EXPECT_EQ(other_write.get(), 0);
  for (std::future<int>& write : writes) EXPECT_EQ(write.get(), 0);
}

TEST_F(StalledServerTest, ALargeWriteExtendsTheFileOnlyWhenAllOfItIsDurable) {
  ASSERT_TRUE(IsOk(cluster().Connect().Open(
      "/file", {.can_write = true, .creates = true, .stripe_size = 16 * kMiB})));
  const FileDescriptor file = OpenFile(GetPath("file"));
  const std::uint32_t stalled_server = FindServer(0);
  cluster().Pause(Server(stalled_server));
  // The stripe exceeds half the buffer, so the last piece misses the paused server.
  ChildProcess writer([&] { return TryWriteAt(file, 0, GenerateText(20 * kMiB, 1)); });
  ASSERT_EQ(writer.Wait(2s), -1);
  ::kill(writer.pid(), SIGKILL);
  writer.Wait();
  cluster().Resume(Server(stalled_server));
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, 0);
}

TEST_F(StalledServerTest, ADeadProcessesWriteStoresNothingAfterItsDeath) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  const std::uint32_t stalled_server = FindServer(0);
  cluster().Pause(Server(stalled_server));
  ChildProcess writer([&] {
    static std::string text = "old";
    static aiocb block{.aio_fildes = file.get(), .aio_buf = text.data(), .aio_nbytes = text.size()};
    return ::aio_write(&block);
  });
  ASSERT_EQ(writer.Wait(), 0);
  cluster().Resume(Server(stalled_server));
  // This mount orders its overlapping writes, so the old one cannot be pending afterwards.
  WriteAt(file, 2, "x");
  EXPECT_EQ(ReadAt(other, 0, 3), std::string("\0\0x", 3));
}

TEST_F(StalledServerTest, AKilledWriterLeavesNoGapInASharedLog) {
  for (const bool is_opener_killed : {false, true}) {
    const std::string name = is_opener_killed ? "opener" : "child";
    const std::string record(3 * kUnitSize, 'x');
    FileDescriptor log;
    const auto write_record = [&] {
      return GetErrno(::write(log.get(), record.data(), record.size()));
    };
    ChildProcess parent([&] {
      log = OpenFile(GetPath(name));
      if (::write(log.get(), "first", 5) != 5) return 1;
      const pid_t parent_pid = ::getpid();
      const auto kill_and_write = [&](pid_t writer_pid,
                                      const std::function<void()>& wait_for_exit) {
        std::this_thread::sleep_for(500ms);
        ::kill(writer_pid, SIGKILL);
        wait_for_exit();
        cluster().Resume(Server(1));
        return ::write(log.get(), "last", 4) == 4 ? 0 : 2;
      };
      cluster().Pause(Server(1));
      ChildProcess child([&] {
        if (!is_opener_killed) return write_record();
        return kill_and_write(parent_pid,
                              [&] { WaitUntil([&] { return ::getppid() != parent_pid; }); });
      });
      return is_opener_killed ? write_record() : kill_and_write(child.pid(), [&] { child.Wait(); });
    });
    EXPECT_EQ(parent.Wait(), is_opener_killed ? 128 + SIGKILL : 0);
    EXPECT_TRUE(WaitUntil([&] { return ReadWholeFile(GetSecondPath(name)).ends_with("last"); }));
    EXPECT_TRUE(ReadWholeFile(GetSecondPath(name)) == "firstlast") << name;
  }
}

// A writer shares its log with a process that is not its child, and is killed during a write.
class SharedLogTest : public StalledServerTest {
 protected:
  // `share_log` runs in the writer. `write_last` runs in the test once the writer is dead.
  void ExpectNoGap(const std::function<void(const FileDescriptor&)>& share_log,
                   const std::function<void()>& write_last) {
    ChildProcess writer([&] {
      const FileDescriptor log = OpenFile(GetPath("log"));
      if (::write(log.get(), "first", 5) != 5) return 1;
      share_log(FileDescriptor(::dup(log.get())));
      cluster().Pause(Server(1));
      WriteWholeFile(signals_.GetPath("paused"), "");
      const std::string record(3 * kUnitSize, 'x');
      return GetErrno(::write(log.get(), record.data(), record.size()));
    });
    ASSERT_TRUE(WaitForFile("paused"));
    ASSERT_EQ(writer.Wait(500ms), -1);
    ::kill(writer.pid(), SIGKILL);
    writer.Wait();
    cluster().Resume(Server(1));
    write_last();
    EXPECT_TRUE(WaitUntil([&] { return ReadWholeFile(GetSecondPath("log")).ends_with("last"); }));
    EXPECT_TRUE(ReadWholeFile(GetSecondPath("log")) == "firstlast");
  }

  void ExpectNoGapWithGrandchild(sighandler_t child_handler) {
    const auto start_grandchild = [&](const FileDescriptor& log) {
      std::signal(SIGCHLD, child_handler);
      if (::fork() != 0) {
        ::wait(nullptr);
      } else if (::fork() != 0) {
        ::_exit(0);
      } else {
        ::_exit(WaitForFile("killed") && ::write(log.get(), "last", 4) == 4 ? 0 : 1);
      }
    };
    ExpectNoGap(start_grandchild, [&] { WriteWholeFile(signals_.GetPath("killed"), ""); });
  }

 private:
  bool WaitForFile(const std::string& name) const {
    return WaitUntil([&] { return ::access(signals_.GetPath(name).c_str(), F_OK) == 0; });
  }

  TemporaryDirectory signals_;
};

TEST_F(SharedLogTest, AKilledWriterLeavesNoGapBeforeAnOrphanedGrandchild) {
  ExpectNoGapWithGrandchild(SIG_DFL);
}

TEST_F(StalledServerTest, AKilledProcessLeavesNoGapInALogThatItsThreadsShare) {
  WriteWholeFile(GetPath("file"), "");
  const std::uint32_t stalled_server = FindServer(0);
  ChildProcess writer([&] {
    const FileDescriptor log = OpenFile(GetPath("file"));
    cluster().Pause(Server(stalled_server));
    const std::string record(kUnitSize, 'x');
    const std::jthread first([&] { return ::write(log.get(), record.data(), record.size()); });
    std::this_thread::sleep_for(300ms);
    const std::jthread second([&] { ::syscall(SYS_write, log.get(), "last", 4L); });
    std::this_thread::sleep_for(300ms);
    return ::kill(::getpid(), SIGKILL);
  });
  EXPECT_EQ(writer.Wait(), 128 + SIGKILL);
  cluster().Resume(Server(stalled_server));
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")).find('\0'), std::string::npos);
}

TEST_F(SharedLogTest, AKilledWriterThatIgnoresItsChildrenLeavesNoGap) {
  ExpectNoGapWithGrandchild(SIG_IGN);
}

TEST_F(SharedLogTest, AKilledWriterLeavesNoGapBeforeTheReceiverOfItsDescriptor) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_DGRAM, 0, ends.data()), 0);
  const FileDescriptor sender(ends[0]);
  const FileDescriptor receiver(ends[1]);
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  int& descriptor = *reinterpret_cast<int*>(CMSG_DATA(header));
  const auto send_log = [&](const FileDescriptor& log) {
    descriptor = log.get();
    ::syscall(SYS_sendmsg, sender.get(), &message, 0);
  };
  ExpectNoGap(send_log, [&] {
    ASSERT_EQ(::recvmsg(receiver.get(), &message, MSG_DONTWAIT), 0);
    EXPECT_EQ(::write(FileDescriptor(descriptor).get(), "last", 4), 4);
  });
}

TEST_F(StalledServerTest, ASignalHandlerInterruptsAioSuspendAsInTheCLibrary) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const std::uint32_t stalled_server = FindServer(0);
  cluster().Pause(Server(stalled_server));
  std::string text = "text";
  aiocb block{.aio_fildes = file.get(), .aio_buf = text.data(), .aio_nbytes = text.size()};
  ASSERT_EQ(::aio_write(&block), 0);
  static std::atomic<int> signal_count;
  const auto suspend = [&](int handler_flags, const timespec* timeout, bool resumes_server) {
    struct sigaction action {};
    action.sa_handler = [](int) { ++signal_count; };
    action.sa_flags = handler_flags;
    ::sigaction(SIGUSR1, &action, nullptr);
    signal_count = 0;
    const std::jthread signaler([&, waiter = ::pthread_self()](const std::stop_token& stop) {
      while (!stop.stop_requested() && signal_count < (resumes_server ? 20 : 2000)) {
        ::pthread_kill(waiter, SIGUSR1);
        std::this_thread::sleep_for(5ms);
      }
      if (!stop.stop_requested()) cluster().Resume(Server(stalled_server));
    });
    const aiocb* const pending = &block;
    return GetErrno(::aio_suspend(&pending, 1, timeout));
  };
  const timespec timeout{.tv_sec = 600};
  EXPECT_EQ(suspend(0, nullptr, /*resumes_server=*/false), EINTR);
  EXPECT_EQ(suspend(SA_RESTART, &timeout, /*resumes_server=*/false), EINTR);
  EXPECT_EQ(suspend(SA_RESTART, nullptr, /*resumes_server=*/true), 0);
  EXPECT_EQ(::aio_return(&block), 4);
}

using JobMemoryTest = PreloadFixture;

TEST_F(JobMemoryTest, ALargeWriteFillsLittleSharedMemory) {
  const std::string text = GenerateText(70 * kMiB + 1, 1);
  ResetKernelTransferSize();
  WriteAt(OpenFile(GetPath("file")), 0, text);
  EXPECT_LT(GetKernelTransferSize(), kMaxIncidentalSize);
  const std::string status = GetValue(ReadTextFile("/proc/self/status"));
  constexpr std::string_view kField = "RssShmem:";
  EXPECT_LE(std::stoull(status.substr(status.find(kField) + kField.size())) * kKiB, 20 * kMiB);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

}  // namespace
}  // namespace stripeflow::test
