#include <gtest/gtest-spi.h>
#include <pthread.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

// Sizes on a mount whose kernel inode is changed by other calls at the same time.
namespace stripeflow::test {
namespace {

using SizeTest = MountFixture;

void PinToCpu(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  ASSERT_EQ(::sched_setaffinity(0, sizeof(cpus), &cpus), 0);
}

bool UseRealTimePriority() {
  const sched_param parameters{.sched_priority = 1};
  return ::pthread_setschedparam(::pthread_self(), SCHED_FIFO, &parameters) == 0;
}

// Returns up to 16 KiB, which the kernel may take from its page cache.
std::string SpliceAt(const FileDescriptor& file, off64_t offset) {
  std::array<int, 2> ends{};
  EXPECT_EQ(::pipe(ends.data()), 0);
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  const ssize_t size = ::splice(file.get(), &offset, writer.get(), nullptr, 16 * kKiB, 0);
  EXPECT_GE(size, 0);
  std::string text(std::max<ssize_t>(size, 0), '?');
  EXPECT_EQ(::read(reader.get(), text.data(), text.size()), size);
  return text;
}

// Returns the size from an fstat whose thread processes its reply only after `resize` has begun.
off_t StatBeforeResize(TestMount& mount, const FileDescriptor& file,
                       const std::function<int()>& resize) {
  const int cpu = ::sched_getcpu();
  mount.Pause();
  std::future<off_t> size = std::async(std::launch::async, [&] {
    PinToCpu(cpu);
    return GetAttributes(file).st_size;
  });
  std::this_thread::sleep_for(50ms);
  std::jthread([&] {
    PinToCpu(cpu);
    EXPECT_TRUE(UseRealTimePriority());
    mount.Resume();
    const auto end_time = std::chrono::steady_clock::now() + 200ms;
    while (std::chrono::steady_clock::now() < end_time) continue;
    EXPECT_EQ(resize(), 0);
  }).join();
  return size.get();
}

TEST_F(SizeTest, StatIsExactWhenAResizeBeginsAfterItsReplyWasSent) {
  if (!std::async(std::launch::async, UseRealTimePriority).get()) {
    GTEST_SKIP() << "delaying a thread needs SCHED_FIFO";
  }
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  for (off_t size = 100; size <= 600; size += 100) {
    WriteAt(writer, size - 1, "x");
    const auto resize = [&] {
      return size % 200 == 0 ? ::ftruncate(file.get(), size) : ::fallocate(file.get(), 0, 0, size);
    };
    EXPECT_EQ(StatBeforeResize(first_mount(), file, resize), size);
  }
}

// A write that completes makes the kernel discard the getattr replies that overlap it.
TEST_F(SizeTest, CopiesAndMappingsReachTheSizeOfAStatThatOverlappedWrites) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  const FileDescriptor copy = OpenFile(GetPath("copy"));
  WriteAt(file, 0, "-");
  const auto* mapping =
      static_cast<char*>(::mmap(nullptr, kMiB, PROT_READ, MAP_PRIVATE, file.get(), 0));
  ASSERT_NE(mapping, MAP_FAILED);
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      // The preload library does not serve a raw system call.
      while (!stop.stop_requested()) ::syscall(SYS_pwrite64, file.get(), "-", 1, 0);
    });
  }
  for (off64_t size = 4097; size < 64 * 1024; size += 2048) {
    WriteAt(writer, size - 1, "x");
    ASSERT_EQ(GetAttributes(file).st_size, size);
    off64_t offset = size - 1;
    ASSERT_EQ(::copy_file_range(file.get(), &offset, copy.get(), nullptr, 1, 0), 1);
    ASSERT_EQ(mapping[size - 1], 'x');
  }
  ::munmap(const_cast<char*>(mapping), kMiB);
}

// With the preload library, the kernel sees none of these writes.
TEST_F(SizeTest, MappingsSplicesAndAppendsSeeEarlierWritesOnTheSameMount) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, "first");
  void* mapping = ::mmap(nullptr, 5, PROT_READ, MAP_PRIVATE, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_EQ(std::string_view(static_cast<char*>(mapping), 5), "first");
  ::munmap(mapping, 5);

  WriteAt(file, 0, "the second");
  EXPECT_EQ(SpliceAt(file, 0), "the second");

  WriteAt(file, 10, " and third");
  std::string text = "!";
  const iovec buffer{text.data(), text.size()};
  ASSERT_EQ(::pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND), 1);
  EXPECT_EQ(ReadAt(file, 0, 100), "the second and third!");
}

TEST_F(SizeTest, AnAppendHasTheRightOffsetAfterAnotherMountReplacedTheContents) {
  for (const std::size_t size : {10, 200}) {
    WriteAt(OpenFile(GetPath("file")), 0, GenerateText(100, 1));
    WriteWholeFile(GetSecondPath("file"), GenerateText(size, 2));
    const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_APPEND);
    ASSERT_EQ(::write(appender.get(), "+", 1), 1);
    EXPECT_EQ(::lseek(appender.get(), 0, SEEK_CUR), size + 1);
  }
}

TEST_F(SizeTest, SeekEndIsExactWhileOtherThreadsQueryTheFile) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  const FileDescriptor reader = OpenFile(GetPath("file"));
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) GetAttributes(reader);
    });
  }
  for (off_t size = 1; size <= 50; ++size) {
    WriteAt(writer, size, "x");
    ASSERT_EQ(::lseek(reader.get(), 0, SEEK_END), size + 1);
    ASSERT_EQ(::ftruncate(writer.get(), size), 0);
    ASSERT_EQ(::lseek(reader.get(), 0, SEEK_END), size);
  }
}

TEST_F(SizeTest, SizesAndAppendsFollowExtendingWritesOfTwoMountsDuringOtherCalls) {
  const std::array files = {OpenFile(GetPath("file")), OpenFile(GetSecondPath("file"))};
  const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_APPEND);
  const int file = files[0].get();
  std::atomic<off_t> size = 1;
  WriteAt(files[0], 0, "-");
  const std::vector<std::function<void()>> calls = {
      [&] { GetAttributes(GetPath("file")); }, [&] { EXPECT_EQ(::fchmod(file, 0644), 0); },
      [&] { EXPECT_EQ(::fallocate(file, 0, 0, size), 0); }, [&] { WriteAt(files[0], 0, "-"); }};
  std::vector<std::jthread> threads;
  threads.reserve(calls.size());
  for (const auto& call : calls) {
    threads.emplace_back([&call](const std::stop_token& stop) {
      while (!stop.stop_requested()) call();
    });
  }
  for (int round = 0; round < 60; ++round) {
    WriteAt(files[round % 2], size, "w");
    ++size;
    if (round % 3 == 0) {
      ASSERT_EQ(GetAttributes(files[0]).st_size, size);
    } else if (round % 3 == 1) {
      ASSERT_EQ(::lseek(file, 0, SEEK_END), size);
    } else {
      ASSERT_EQ(::write(appender.get(), "a", 1), 1);
      ASSERT_EQ(ReadAt(files[0], size++ - 1, 3), "wa");
    }
  }
}

TEST_F(SizeTest, SeekEndFollowsAnotherMountsTruncateDuringOverwrites) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) WriteAt(file, 0, "-");
    });
  }
  for (off_t size = 1; size <= 20; ++size) {
    WriteAt(other, 100, "x");
    ASSERT_EQ(GetAttributes(file).st_size, 101);
    ASSERT_EQ(::ftruncate(other.get(), size), 0);
    ASSERT_EQ(::lseek(file.get(), 0, SEEK_END), size);
  }
}

// `run` also reports a failed request that the kernel repeats with success.
TEST_F(SizeTest, SendfileOfTheLastPageSucceedsDuringFallocate) {
  constexpr const char* kProgram = R"py(
import mmap, os, sys, time
from concurrent.futures import ThreadPoolExecutor
executor, output, copy = ThreadPoolExecutor(2), os.memfd_create("output"), os.memfd_create("copy")
def allocate_sizes(sizes):
    for size in sizes: os.posix_fallocate(file, 0, size)
def read_mapping():
    while not allocations.done(): os.pwrite(copy, mapping, 0); time.sleep(0.0005)
for index in range(150):
    file = os.open(sys.argv[1] + str(index), os.O_RDWR | os.O_CREAT)
    os.write(file, b"text")
    mapping = mmap.mmap(file, 4, mmap.MAP_PRIVATE)
    assert mapping[:] == b"text"
    allocations = executor.submit(allocate_sizes, (10, 20, 30) if index >= 100 else (1, 1, 1))
    reads = executor.submit(read_mapping)
    time.sleep(index % 10 / 2000)
    assert os.sendfile(output, file, 0, 4) == 4
    allocations.result(), reads.result())py";
  EXPECT_TRUE(IsOk(RunCommand({STRIPEFLOW_EXECUTABLE, "run", "--no-preload", "--", "python3", "-c",
                               kProgram, GetPath("file")})));
}

TEST_F(SizeTest, ASpliceOfAGrowingFileHasOnlyWrittenBytes) {
  for (int round = 0; round < 30; ++round) {
    const FileDescriptor writer = OpenFile(GetSecondPath(std::to_string(round)));
    WriteAt(writer, 0, "x");
    const FileDescriptor file = OpenFile(GetPath(std::to_string(round)));
    const std::jthread extension([&] { WriteAt(writer, 1, "x"); });
    std::this_thread::sleep_for(round * 50us);
    ASSERT_EQ(SpliceAt(file, 0).find_first_not_of('x'), std::string::npos);
  }
}

int GetUnreadSize(const FileDescriptor& file) {
  int size = -1;
  EXPECT_EQ(::ioctl(file.get(), FIONREAD, &size), 0);
  return size;
}

void ExpectLockFromEndToStartAt(const FileDescriptor& file, const FileDescriptor& other,
                                off_t size) {
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_END, .l_len = 1
  };
  ASSERT_EQ(::fcntl(file.get(), F_SETLK, &range), 0);
  EXPECT_EQ(SetRangeLock(other, F_WRLCK, size, 1), EAGAIN);
  EXPECT_EQ(SetRangeLock(other, F_WRLCK, 0, size), 0);
}

TEST_F(SizeTest, UnreadSizesAndLocksSeeEarlierWritesOnTheSameMount) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, "text");
  EXPECT_EQ(GetUnreadSize(file), 4);
  WriteAt(file, 4, "more");
  ExpectLockFromEndToStartAt(file, OpenFile(GetSecondPath("file")), 8);
}

TEST_F(SizeTest, AWriteStopsAtTheFileSizeLimit) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  ChildProcess child([&] {
    const rlimit limit{4, 4};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, SIG_IGN);
    return ::write(file.get(), "too long", 8) == 4 ? TryWriteAt(file, 4, "x") : 0;
  });
  EXPECT_EQ(child.Wait(), EFBIG);
  EXPECT_EQ(GetAttributes(file).st_size, 4);
}

TEST_F(SizeTest, AnUnannouncedAppendSucceedsBelowTheFileSizeLimit) {
  ChildProcess child([&] {
    const rlimit limit{kMiB, kMiB};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    const FileDescriptor file = OpenFile(GetPath("file"));
    ::fcntl(file.get(), F_SETFL, O_APPEND);
    return GetErrno(::write(file.get(), "text", 4));
  });
  EXPECT_EQ(child.Wait(), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

TEST_F(SizeTest, ALockFromTheEndFollowsAnotherMountsExtension) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  WriteAt(other, 0, "text");
  ExpectLockFromEndToStartAt(file, other, 4);
}

// Known bugs: see journal/bugs/inflation-is-visible.md.
TEST_F(SizeTest, TheInflationChangesNoResult) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, "text");
  struct statx cached {};
  ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cached.stx_size, 4), "stx_size");
  off64_t target_offset = 4;
  const ssize_t copied_size =
      ::copy_file_range(file.get(), nullptr, file.get(), &target_offset, kMiB, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(copied_size, 4), "copied_size");
  ChildProcess traced_appender([&] {
    ::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    ::fcntl(file.get(), F_SETFL, O_APPEND);
    return GetErrno(::write(file.get(), "+", 1));
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(traced_appender.Wait(), 0), "traced_appender");
  ChildProcess limited_appender([&] {
    const FileDescriptor log = OpenFile(GetPath("log"));
    const rlimit limit{kMiB, kMiB};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, SIG_IGN);
    ::fcntl(log.get(), F_SETFL, O_APPEND);
    return GetErrno(::write(log.get(), "+", 1));
  });
  ExpectKnownFailure(limited_appender.Wait(), /*failure=*/EFBIG, /*success=*/0);
}

// Two handles for writing make the mount inflate the kernel's inode.
class SharedWriterTest : public MountFixture {
 protected:
  void SetUp() override {
    // With Yama, a mount that does not run as root needs this to restart an append.
    ::prctl(PR_SET_PTRACER, ::getpid());
    MountFixture::SetUp();
    if (IsSkipped()) return;
    first_ = OpenFile(GetPath("file"));
    second_ = OpenFile(GetPath("file"));
    WriteThroughMount(first_, 0, "text");
  }
  static void WriteThroughMount(const FileDescriptor& file, off_t offset, std::string_view text) {
    ASSERT_EQ(::syscall(SYS_pwrite64, file.get(), text.data(), text.size(), offset),
              std::ssize(text));
  }
  // Overwrites the first byte with its own value until destroyed.
  std::array<std::jthread, 4> StartWriters() const {
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) WriteThroughMount(first_, 0, "t");
      });
    }
    return threads;
  }

  FileDescriptor first_;
  FileDescriptor second_;
};

// A known bug: see journal/bugs/kernel-waits-behind-paused-server.md.
TEST_F(SharedWriterTest, FsyncDoesNotWaitForAnotherDescriptorsWrite) {
  const ProcessName server = Server(GetValue(cluster().Connect().Stat("/file")).servers[0]);
  cluster().Pause(server);
  ChildProcess writer([&] { return GetErrno(::write(first_.get(), "x", 1)); });
  EXPECT_TRUE(WaitUntil([&] { return writer.Wait(1ms) != -1 || IsWaitingForMount(writer.pid()); }));
  ChildProcess other([&] { return GetErrno(::fsync(second_.get())); });
  const int result = other.Wait(1s);
  cluster().Resume(server);
  ExpectKnownFailure(result, /*failure=*/-1, /*success=*/0);
}

TEST_F(SharedWriterTest, AnExtendingWriteDoesNotWaitForOneThatNeedsAPausedServer) {
  const FileAttributes status = GetValue(cluster().Connect().Stat("/file"));
  cluster().Pause(Server(status.servers[0]));
  ChildProcess blocked([&] { return TryWriteAt(first_, 4, "blocked"); });
  EXPECT_EQ(blocked.Wait(500ms), -1);
  ChildProcess other([&] { return TryWriteAt(second_, status.stripe_size, "other"); });
  EXPECT_EQ(other.Wait(30s), 0);
  cluster().Resume(Server(status.servers[0]));
  EXPECT_EQ(blocked.Wait(), 0);
  EXPECT_EQ(GetAttributes(first_).st_size, status.stripe_size + 5);
}

TEST_F(SharedWriterTest, StatSeekAndSpliceEndWithTheFile) {
  const auto writers = StartWriters();
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(GetAttributes(GetPath("file")).st_size, 4);
    ASSERT_EQ(GetAttributes(second_).st_size, 4);
    ASSERT_EQ(::lseek(OpenFile(GetPath("file")).get(), 0, SEEK_END), 4);
  }
  EXPECT_EQ(SpliceAt(OpenFile(GetPath("file")), 0), "text");
}

TEST_F(SharedWriterTest, UnreadSizesAndLocksFollowTheFileSize) {
  const auto writers = StartWriters();
  EXPECT_EQ(GetUnreadSize(second_), 4);
  WriteThroughMount(first_, 4, "more");
  ASSERT_EQ(::lseek(second_.get(), 1, SEEK_SET), 1);
  EXPECT_EQ(GetUnreadSize(second_), 7);
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  WriteAt(other, 8, "other");
  ASSERT_EQ(GetAttributes(second_).st_size, 13);
  EXPECT_EQ(GetUnreadSize(second_), 12);
  ExpectLockFromEndToStartAt(second_, other, 13);
}

TEST_F(SharedWriterTest, CallsContinueAtTheFileOffsetAfterAnAppend) {
  WriteAt(OpenFile(GetSecondPath("file")), 4, " other");
  std::string text = " abc";
  const iovec buffer{text.data(), text.size()};
  ASSERT_EQ(::pwritev2(second_.get(), &buffer, 1, -1, RWF_APPEND), 4);
  ASSERT_EQ(::lseek(second_.get(), -3, SEEK_CUR), 11);
  ASSERT_EQ(::read(second_.get(), text.data(), 1), 1);
  EXPECT_EQ(text[0], 'a');
  ASSERT_EQ(::ftruncate(second_.get(), ::lseek(second_.get(), 0, SEEK_CUR)), 0);
  ASSERT_EQ(::write(second_.get(), "!", 1), 1);
  EXPECT_EQ(ReadAt(OpenFile(GetSecondPath("file")), 0, 100), "text other a!");
}

TEST_F(SharedWriterTest, AnAppendHasTheRightOffset) {
  const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_APPEND);
  ASSERT_EQ(::write(appender.get(), "+", 1), 1);
  EXPECT_EQ(::lseek(appender.get(), 0, SEEK_CUR), 5);
}

TEST_F(SharedWriterTest, AnAppendHasTheRightOffsetDuringOverwrites) {
  const auto writers = StartWriters();
  const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_APPEND);
  ASSERT_EQ(::write(appender.get(), "+", 1), 1);
  EXPECT_EQ(::lseek(appender.get(), 0, SEEK_CUR), 5);
}

TEST_F(SharedWriterTest, AnAppendThatWasNotAnnouncedAtOpenGoesToTheEnd) {
  std::string text = "+";
  const iovec buffer{text.data(), text.size()};
  ASSERT_EQ(::pwritev2(second_.get(), &buffer, 1, 0, RWF_APPEND), 1);
  ASSERT_EQ(::fcntl(first_.get(), F_SETFL, O_APPEND), 0);
  ASSERT_EQ(::write(first_.get(), "!", 1), 1);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text+!");
}

}  // namespace
}  // namespace stripeflow::test
