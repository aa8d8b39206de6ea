#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <deque>
#include <filesystem>
#include <future>
#include <thread>

#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

// The calls that end at the kernel's size, on a mount that has missed another one's extension.
namespace stripeflow::test {
namespace {

constexpr std::size_t kUnitSize = 64 * kKiB;
// A server removes a watch at most this long after its last renewal.
constexpr Duration kWatchRemovalTime = 3200ms;

class LostWatchTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", "none"};
  }

  // Each reads 4 KiB at `offset`, and exits with 0 if it gets them.
  static void StartReaders(const FileDescriptor& file, const FileDescriptor& copy, off_t offset,
                           std::deque<ChildProcess>& readers) {
    readers.emplace_back([&] {
      std::string text(4096, '?');
      return ReadWith(IoInterface::kLibaio, file, offset, text) == 4096 ? 0 : 1;
    });
    readers.emplace_back([&] {
      return ::copy_file_range(file.get(), &offset, copy.get(), nullptr, 4096, 0) == 4096 ? 0 : 1;
    });
    readers.emplace_back([&] {
      const FileDescriptor target(::memfd_create("copy", MFD_CLOEXEC));
      return ::sendfile(target.get(), file.get(), &offset, 4096) == 4096 ? 0 : 1;
    });
  }

  // Calls `end_fault` once each reader has ended or waits.
  static void ExpectReadersToSucceed(std::deque<ChildProcess>& readers,
                                     const std::function<void()>& end_fault) {
    for (ChildProcess& reader : readers) {
      // sendfile waits for a page, and libaio for an event.
      WaitUntil([&] { return reader.Wait(1ms) != -1 || IsWaitingForMount(reader.pid()); }, 300ms);
    }
    end_fault();
    for (std::size_t index = 0; index < readers.size(); ++index)
      EXPECT_EQ(readers[index].Wait(), 0) << "index=" << index;
  }
};

bool IsPreloaded() {
  return std::string_view(program_invocation_short_name) == "mount_preloaded_test";
}

bool IsInflated(const FileDescriptor& file) {
  struct statx cached {};
  EXPECT_EQ(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached), 0);
  return cached.stx_size > kGiB;
}

TEST_F(LostWatchTest, ReadsOnAPausedMountWaitForAnExtension) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  const FileDescriptor copy = OpenFile(GetPath("copy"));
  WriteAt(writer, 0, GenerateText(4096, 1));
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY | O_DIRECT);
  first_mount().Pause();
  WriteAt(writer, 4096, GenerateText(4096, 2));
  std::deque<ChildProcess> readers;
  StartReaders(file, copy, 4096, readers);
  ExpectReadersToSucceed(readers, [this] { first_mount().Resume(); });
}

// A known bug without the library: see journal/bugs/false-end-of-file.md.
TEST_F(LostWatchTest, ReadsBesideAnAppenderOnAPausedMountWaitForAnExtension) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  const FileDescriptor copy = OpenFile(GetPath("copy"));
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_APPEND);
  first_mount().Pause();
  WriteAt(writer, 0, "text");
  ChildProcess reader([&] {
    return static_cast<int>(::copy_file_range(file.get(), nullptr, copy.get(), nullptr, 4, 0));
  });
  reader.Wait(1s);
  first_mount().Resume();
  if (IsPreloaded()) {
    EXPECT_EQ(reader.Wait(), 4);
  } else {
    ExpectKnownFailure(reader.Wait(), /*failure=*/0, /*success=*/4);
  }
}

// Without the library, this is the same bug. It does not show on Linux 6.1 or 6.12.
TEST_F(LostWatchTest, SendfileAtACachedLastPageFailsOnADeadMount) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  WriteAt(writer, 0, "old");
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
  ASSERT_EQ(::sendfile(copy.get(), file.get(), nullptr, 10), 3);
  ASSERT_EQ(::sendfile(copy.get(), file.get(), nullptr, 10), 0);
  first_mount().Kill();
  WriteAt(writer, 3, "new");
  const int error = GetErrno(::sendfile(copy.get(), file.get(), nullptr, 10));
  if (IsPreloaded() || !HasKernelVersion(6, 18)) {
    EXPECT_EQ(error, ENOTCONN);
  } else {
    ExpectKnownFailure(error, /*failure=*/0, /*success=*/ENOTCONN);
  }
}

TEST_F(LostWatchTest, TheInflationOfAReaderReturnsAfterASeekAndAfterAnAppend) {
  WriteWholeFile(GetSecondPath("file"), "text");
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  ASSERT_EQ(::lseek(file.get(), 0, SEEK_END), 4);
  ASSERT_TRUE(WaitUntil([&] { return IsInflated(file); }, 20s));
  ASSERT_EQ(::write(OpenFile(GetPath("file"), O_WRONLY | O_APPEND).get(), "+", 1), 1);
  EXPECT_TRUE(WaitUntil([&] { return IsInflated(file); }, 20s));
}

TEST_F(LostWatchTest, TheInflationReturnsAfterEachSeekOnAReadOnlyMount) {
  WriteWholeFile(GetPath("file"), "text");
  const TestMount mount(cluster(), {"--read-only"});
  const FileDescriptor file = OpenFile(mount.GetPath("file"), O_RDONLY);
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 50; ++index) ASSERT_EQ(::lseek(file.get(), 0, SEEK_END), 4);
    ASSERT_TRUE(WaitUntil([&] { return IsInflated(file); }, 20s, 5ms));
  }
}

TEST_F(LostWatchTest, ReadsBesideAnAppenderWaitWhileTheSizeIsUnknown) {
  if (::geteuid() != 0) GTEST_SKIP() << "restarting an append needs ptrace access";
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  const FileDescriptor copy = OpenFile(GetPath("copy"));
  WriteAt(writer, 0, GenerateText(4096, 1));
  const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_APPEND);
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY | O_DIRECT);
  const ProcessName server = FindHome("file", 1);
  cluster().Pause(server);
  WriteAt(writer, 4096, GenerateText(4096, 2));
  EXPECT_TRUE(WaitUntil([&] { return IsInflated(file); }, 5s));
  std::deque<ChildProcess> readers;
  StartReaders(file, copy, 4096, readers);
  ExpectReadersToSucceed(readers, [&] { cluster().Resume(server); });
  EXPECT_TRUE(WaitUntil([&] { return !IsInflated(file); }, 20s));
  ASSERT_EQ(::write(appender.get(), "+", 1), 1);
  EXPECT_EQ(::lseek(appender.get(), 0, SEEK_CUR), 8193);
}

TEST_F(LostWatchTest, AnAppenderThatInheritsItsDescriptorUnderAFileSizeLimitPreventsTheInflation) {
  const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  const auto append = [&] {
    const rlimit limit{kMiB, kMiB};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    const int error = GetErrno(::write(appender.get(), "+", 1));
    return error != 0 ? error : ::raise(SIGSTOP);
  };
  const ChildProcess child(append);
  ASSERT_TRUE(WaitUntil([&] { return GetAttributes(file).st_size == 1; }));
  const ProcessName server = FindHome("file", 1);
  cluster().Pause(server);
  // An append would get SIGXFSZ.
  EXPECT_FALSE(WaitUntil([&] { return IsInflated(file); }, 1500ms));
  cluster().Resume(server);
}

class UntracedLostWatchTest : public LostWatchTest {
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "dropping a capability needs root";
    LostWatchTest::SetUp();
  }
  Arguments GetMountLauncher() const override {
    return {"setpriv", "--bounding-set", "-sys_ptrace"};
  }
};

TEST_F(UntracedLostWatchTest, AnAppendBesideAReaderWaitsWhileTheSizeIsUnknown) {
  const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  const ProcessName server = FindHome("file", 1);
  cluster().Pause(server);
  EXPECT_FALSE(WaitUntil([&] { return IsInflated(file); }, 1500ms));
  auto error =
      std::async(std::launch::async, [&] { return GetErrno(::write(appender.get(), "+", 1)); });
  cluster().Resume(server);
  EXPECT_EQ(error.get(), 0);
}

TEST_F(UntracedLostWatchTest, SeeksSucceedAfterALazyUnmount) {
  WriteWholeFile(GetSecondPath("file"), "text");
  WriteWholeFile(GetSecondPath("other"), "text");
  const FileDescriptor root = OpenFile(first_mount().path(), O_RDONLY);
  std::optional<FileDescriptor> file = OpenFile(GetPath("file"));
  ASSERT_TRUE(IsOk(RunCommand({"fusermount3", "-u", "-z", first_mount().path()})));
  EXPECT_EQ(::lseek(file->get(), 0, SEEK_END), 4);
  // The mount closes its hidden directory at some time after this.
  file.reset();
  for (int round = 0; round < 5; ++round) {
    std::this_thread::sleep_for(100ms);
    const FileDescriptor other(::openat(root.get(), "other", O_RDONLY));
    EXPECT_EQ(::lseek(other.get(), 0, SEEK_END), 4);
  }
}

TEST_F(UntracedLostWatchTest, AFileThatIsReopenedAfterALazyUnmountHasItsSize) {
  for (const char* name : {"sought", "copied"}) {
    WriteWholeFile(GetSecondPath(name), "text");
    ASSERT_TRUE(IsInflated(OpenFile(GetPath(name), O_RDONLY)));
  }
  const FileDescriptor root = OpenFile(first_mount().path(), O_RDONLY);
  ASSERT_TRUE(IsOk(RunCommand({"fusermount3", "-u", "-z", first_mount().path()})));
  // The mount closes its hidden directory at some time after this.
  std::this_thread::sleep_for(1s);
  WriteWholeFile(GetSecondPath("sought"), "longer text");
  const FileDescriptor sought(::openat(root.get(), "sought", O_RDONLY));
  EXPECT_EQ(::lseek(sought.get(), 0, SEEK_END), 11);
  WriteAt(OpenFile(GetSecondPath("sought")), 11, "+");
  EXPECT_EQ(::lseek(sought.get(), 0, SEEK_END), 12);
  const FileDescriptor copied(::openat(root.get(), "copied", O_RDONLY));
  const FileDescriptor target(::memfd_create("copy", MFD_CLOEXEC));
  EXPECT_EQ(::sendfile(target.get(), copied.get(), nullptr, kUnitSize), 4);
}

// The descriptor is not inflated, because it may append.
TEST_F(LostWatchTest, AnOpenThatOutlastsItsWatchesSeesAnExtension) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  WriteAt(writer, 0, GenerateText(4096, 1));
  // The mount then knows the size of the inode, so the next open needs only one size query.
  OpenFile(GetPath("file"), O_RDWR | O_APPEND);
  const ProcessName server = FindHome("file", 1);
  cluster().Pause(server);
  auto copied_size = std::async(std::launch::async, [this] {
    const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_APPEND);
    const FileDescriptor target(::memfd_create("copy", MFD_CLOEXEC));
    return ::sendfile(target.get(), file.get(), nullptr, kUnitSize);
  });
  copied_size.wait_for(kWatchRemovalTime);
  WriteAt(writer, 4096, GenerateText(4096, 2));
  cluster().Resume(server);
  EXPECT_EQ(copied_size.get(), 8192);
}

std::uint64_t CountReceivedBytes(pid_t process_id) {
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
  std::uint64_t byte_count = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process_id))) {
    std::error_code error;
    if (!std::filesystem::read_symlink(entry, error).string().starts_with("socket:")) continue;
    const FileDescriptor socket(static_cast<int>(
        ::syscall(SYS_pidfd_getfd, process.get(), std::stoi(entry.path().filename()), 0)));
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0)
      byte_count += info.tcpi_bytes_received;
  }
  return byte_count;
}

TEST_F(LostWatchTest, AMountThatHasLostItsWatchesSendsOnlyItsPolls) {
  constexpr int kFileCount = 300;
  // For each of three servers, the reply to a poll has 9 bytes for each file.
  constexpr std::uint64_t kPollSize = 3 * (9 * kFileCount + 500);
  constexpr Duration kPollInterval = 200ms;
  // The servers report their start as the files' last change.
  std::this_thread::sleep_for(1s);
  std::vector<FileDescriptor> files;
  files.reserve(kFileCount);
  for (int index = 0; index < kFileCount; ++index)
    files.push_back(OpenFile(GetPath(std::to_string(index)), O_RDONLY | O_CREAT));
  for (const FileDescriptor& file : files) GetAttributes(file);
  first_mount().Pause();
  std::this_thread::sleep_for(kWatchRemovalTime);
  const std::uint64_t old_count = CountReceivedBytes(first_mount().pid());
  if (old_count == 0) GTEST_SKIP() << "pidfd_getfd needs ptrace access";
  const auto start_time = std::chrono::steady_clock::now();
  first_mount().Resume();
  std::uint64_t count = 0;
  ASSERT_TRUE(WaitUntil([&] {
    count = CountReceivedBytes(first_mount().pid());
    return count > old_count + 2 * kPollSize;
  }));
  const auto max_poll_count = (std::chrono::steady_clock::now() - start_time) / kPollInterval + 2;
  EXPECT_LE(count - old_count, max_poll_count * kPollSize);
}

}  // namespace
}  // namespace stripeflow::test
