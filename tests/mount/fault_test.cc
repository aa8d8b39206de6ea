#include <sys/file.h>
#include <sys/resource.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <array>
#include <filesystem>
#include <future>
#include <map>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

// Large enough to touch every server.
constexpr std::size_t kWideSize = 256 * kKiB;

void InstallEmptyHandler(int signal) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {};
  ::sigaction(signal, &action, nullptr);
}

// Without parity, every wide call needs every server.
class FaultTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", "none"};
  }

  const std::string text_ = GenerateText(kWideSize, 1);
};

TEST_F(FaultTest, AcknowledgedWritesSurviveTheLossOfTheMountAndAllServers) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, text_);
  first_mount().Kill();
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Kill(Server(id));
  cluster().Up();
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text_);
}

class WriteTimeTest : public MountFixture, public ::testing::WithParamInterface<const char*> {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", GetParam()};
  }
  static std::int64_t GetUnixTimeNs() {
    return std::chrono::system_clock::now().time_since_epoch().count();
  }
  static std::int64_t ToNanoseconds(const timespec& time) {
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  }
};

TEST_P(WriteTimeTest, TheTimeOfAnOverwriteSurvivesTheLossOfTheMountAndAllServers) {
  const std::string text = GenerateText(kWideSize, 1);
  std::map<std::string, std::int64_t> start_times_ns;
  std::vector<FileDescriptor> files;
  // One flow, several flows below a size mark, and several flows that extend the file.
  for (const std::size_t size : {std::size_t{10}, kWideSize - 1, kWideSize + 1}) {
    const std::string name = std::to_string(size);
    WriteWholeFile(GetPath(name), text);
    const FileDescriptor& file = files.emplace_back(OpenFile(GetPath(name)));
    const std::array<timespec, 2> old_times = {{{5, 0}, {5, 0}}};
    ASSERT_EQ(::futimens(file.get(), old_times.data()), 0);
    EXPECT_EQ(GetAttributes(GetSecondPath(name)).st_mtime, 5);
    start_times_ns[name] = GetUnixTimeNs();
  }
  // The mount cannot publish a time, and the paused service never reads its request.
  cluster().Pause(Meta(0));
  WriteAt(files[0], 0, text.substr(0, 10));
  WriteAt(files[1], 0, text.substr(1));
  WriteAt(files[2], 1, text);
  const std::int64_t end_time_ns = GetUnixTimeNs();
  first_mount().Kill();
  cluster().Kill(Meta(0));
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Kill(Server(id));
  cluster().Up();

  for (const auto& [name, start_time_ns] : start_times_ns) {
    ASSERT_EQ(::chmod(GetSecondPath(name).c_str(), 0600), 0);
    const std::int64_t time_ns = ToNanoseconds(GetAttributes(GetSecondPath(name)).st_mtim);
    EXPECT_GE(time_ns, start_time_ns) << "name=" << name;
    EXPECT_LE(time_ns, end_time_ns) << "name=" << name;
    EXPECT_EQ(GetValue(cluster().Connect().Stat("/" + name)).modification_time_ns, time_ns);
  }
}

TEST_P(WriteTimeTest, AWriteFromAHostWithASlowClockAdvancesTheTime) {
  // The library that faketime(1) preloads. That command would stay the mount's parent.
  const TestMount mount(cluster(), {},
                        {"env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME=-1h",
                         "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1",
                         "ASAN_OPTIONS=verify_asan_link_order=0"});
  WriteWholeFile(GetPath("file"), "old");
  const FileDescriptor file = OpenFile(mount.GetPath("file"));
  const std::int64_t old_time_ns = ToNanoseconds(GetAttributes(GetPath("file")).st_mtim);
  // The corrected clock lags by the latency of one reply.
  EXPECT_TRUE(WaitUntil(
      [&] {
        WriteAt(file, 0, "new");
        return ToNanoseconds(GetAttributes(GetPath("file")).st_mtim) > old_time_ns;
      },
      20s));
}

INSTANTIATE_TEST_SUITE_P(Redundancy, WriteTimeTest, ::testing::Values("parity", "none"));

TEST_F(FaultTest, AWriteWaitsThroughAServerRestartAndHarmlessSignals) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  cluster().Kill(Server(1));
  ChildProcess writer([&] {
    InstallEmptyHandler(SIGALRM);
    const itimerval timer{.it_interval = {0, 10'000}, .it_value = {0, 10'000}};
    ::setitimer(ITIMER_REAL, &timer, nullptr);
    return TryWriteAt(file, 0, text_);
  });
  EXPECT_EQ(writer.Wait(2s), -1);
  cluster().Up();
  EXPECT_EQ(writer.Wait(), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text_);
}

TEST_F(FaultTest, ASignalThatDumpsCoreEndsAWait) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  cluster().Pause(Server(1));
  ChildProcess writer([&] {
    const rlimit no_core{};
    ::setrlimit(RLIMIT_CORE, &no_core);
    return TryWriteAt(file, 0, text_);
  });
  EXPECT_EQ(writer.Wait(500ms), -1);
  ::kill(writer.pid(), SIGXCPU);
  EXPECT_EQ(writer.Wait(30s), 128 + SIGXCPU);
  cluster().Resume(Server(1));
}

TEST_F(FaultTest, ClosesDoNotWaitForAWriteThatNeedsAPausedServerNorBlockOtherWrites) {
  WriteWholeFile(GetSecondPath("file"), text_);
  const FileAttributes status = GetValue(cluster().Connect().Stat("/file"));
  std::vector<FileDescriptor> closed_files;
  for (const int flags : {O_RDWR, O_RDONLY, O_RDWR}) {
    closed_files.push_back(OpenFile(GetPath("file"), flags));
  }
  ChildProcess lock_holder([&] {
    ::flock(closed_files[1].get(), LOCK_SH);
    SetRangeLock(closed_files[0], F_WRLCK, kWideSize, 1);
    return ::raise(SIGSTOP);
  });
  ASSERT_EQ(::waitpid(lock_holder.pid(), nullptr, WUNTRACED), lock_holder.pid());
  closed_files.push_back(OpenFile(GetPath("file")));
  const FileDescriptor blocked_file = OpenFile(GetPath("file"));
  const FileDescriptor other_file = OpenFile(GetPath("file"));
  cluster().Pause(Server(status.servers[0]));
  auto blocked_write =
      std::async(std::launch::async, [&] { return TryWriteAt(blocked_file, 0, "x"); });
  EXPECT_EQ(blocked_write.wait_for(1s), std::future_status::timeout);
  auto other_write = std::async(std::launch::async, [&] {
    closed_files.clear();
    return TryWriteAt(other_file, status.stripe_size, "y");
  });
  EXPECT_EQ(other_write.wait_for(30s), std::future_status::ready);
  cluster().Resume(Server(status.servers[0]));
  EXPECT_EQ(other_write.get(), 0);
  EXPECT_EQ(blocked_write.get(), 0);
}

class WriteBehindCloseTest : public MountFixture {
  Arguments GetMountArguments() const override { return {"--write-behind"}; }
};

// Before Linux 6.18, this close and the later write wait for the first write.
TEST_F(WriteBehindCloseTest, TheFailoverEndsACloseBehindAWaitingWrite) {
  const std::string text = GenerateText(kWideSize, 1);
  const FileDescriptor synchronous_file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DSYNC);
  FileDescriptor buffered_file = OpenFile(GetPath("file"));
  WriteAt(synchronous_file, 0, text);
  cluster().Pause(Server(1));
  auto first_write =
      std::async(std::launch::async, [&] { return TryWriteAt(synchronous_file, 0, text); });
  first_write.wait_for(200ms);
  EXPECT_EQ(::close(buffered_file.Release()), 0);
  WriteAt(synchronous_file, kWideSize, text);
  EXPECT_EQ(first_write.get(), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text + text);
  cluster().Resume(Server(1));
}

// With parity, a paused server blocks a truncate but not a size query.
TEST_F(MountFixture, StatDuringATruncateSeesAnotherMountsWrite) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, GenerateText(100, 1));
  WriteAt(OpenFile(GetSecondPath("file")), 100, GenerateText(100, 2));
  cluster().Pause(Server(1));
  ChildProcess truncate([&] { return GetErrno(::ftruncate(file.get(), 150)); });
  EXPECT_EQ(truncate.Wait(1s), -1);
  // The exit of a process would close `file`, which waits for the truncate on Linux 6.1.
  auto size = std::async(std::launch::async, [&] { return GetAttributes(file).st_size; });
  EXPECT_EQ(size.wait_for(2min), std::future_status::ready);
  cluster().Resume(Server(1));
  EXPECT_EQ(size.get(), 200);
  EXPECT_EQ(truncate.Wait(), 0);
}

TEST_F(FaultTest, SignalsEndCallsThatWaitForAPausedServer) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, text_);
  cluster().Pause(Server(1));
  ChildProcess killed_writer([&] { return TryWriteAt(file, 0, text_); });
  ChildProcess terminated_reader([&] { return ReadAt(file, 0, kWideSize).empty(); });
  ChildProcess terminated_stat([&] { return GetAttributes(file).st_size == 0; });
  ChildProcess interrupted_writer([&] {
    InstallEmptyHandler(SIGINT);
    return TryWriteAt(file, 0, text_);
  });
  ASSERT_EQ(killed_writer.Wait(2s), -1);
  ::kill(killed_writer.pid(), SIGKILL);
  ::kill(terminated_reader.pid(), SIGTERM);
  ::kill(terminated_stat.pid(), SIGTERM);
  ::kill(interrupted_writer.pid(), SIGINT);
  EXPECT_EQ(killed_writer.Wait(), 128 + SIGKILL);
  EXPECT_EQ(terminated_reader.Wait(), 128 + SIGTERM);
  EXPECT_EQ(terminated_stat.Wait(), 128 + SIGTERM);
  EXPECT_EQ(interrupted_writer.Wait(), EINTR);

  // Calls on names need no server.
  std::filesystem::rename(GetPath("file"), GetPath("renamed"));
  cluster().Resume(Server(1));
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("renamed")) == text_);
}

TEST_F(FaultTest, DataCallsNeedNoMetadataService) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, text_);
  cluster().Pause(Meta(0));
  WriteAt(file, kWideSize, text_);
  EXPECT_TRUE(ReadAt(file, kWideSize, kWideSize) == text_);
  cluster().Resume(Meta(0));
}

TEST_F(FaultTest, TheFirstStatfsWaitsForFigures) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  struct statvfs status {};
  auto error =
      std::async(std::launch::async, [&] { return GetErrno(::fstatvfs(file.get(), &status)); });
  EXPECT_EQ(error.wait_for(1s), std::future_status::timeout);
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
  EXPECT_EQ(error.get(), 0);
  EXPECT_GT(status.f_bavail, 0);
}

class TimeoutTest : public FaultTest {
  Arguments GetMountArguments() const override { return {"--timeout", "4s"}; }
};

TEST_F(TimeoutTest, AFailedWriteReturnsEioAndChangesNeitherOffsetNorSize) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  cluster().Kill(Server(1));
  EXPECT_EQ(GetErrno(::write(file.get(), text_.data(), kWideSize)), EIO);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 0);
  cluster().Up();
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, 0);
}

class WriteBehindTest : public FaultTest {
  Arguments GetMountArguments() const override {
    return {"--timeout", "4s", "--write-behind", "--write-behind-size", "2MiB"};
  }
};

TEST_F(WriteBehindTest, BufferedWritesBecomeDurableWithoutAFurtherCall) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 10, "text");
  EXPECT_EQ(GetAttributes(file).st_size, 14);
  EXPECT_TRUE(WaitUntil([&] { return GetAttributes(GetSecondPath("file")).st_size == 14; }));
}

TEST_F(WriteBehindTest, ABufferedWriteKeepsAModificationTimeThatIsSetAfterIt) {
  {
    const FileDescriptor file = OpenFile(GetPath("file"));
    WriteAt(file, 0, "text");
    const std::array<timespec, 2> old_times = {{{5, 0}, {5, 0}}};
    ASSERT_EQ(::futimens(file.get(), old_times.data()), 0);
  }
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_mtime, 5);
}

TEST_F(WriteBehindTest, AWriteThatItsHomeCannotOrderFails) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  cluster().Kill(Server(1));
  EXPECT_EQ(TryWriteAt(file, 0, text_), EIO);
}

class BufferedWriteFailureTest : public WriteBehindFixture {
 protected:
  Arguments GetMountArguments() const override {
    Arguments arguments = WriteBehindFixture::GetMountArguments();
    arguments.insert(arguments.end(), {"--timeout", "4s", "--write-behind-size", "2MiB"});
    return arguments;
  }

  const std::string text_ = GenerateText(kWideSize, 1);
};

TEST_F(BufferedWriteFailureTest, AFailureIsReportedByEveryLaterWriteFsyncAndClose) {
  FileDescriptor file = OpenFile(GetPath("file"));
  cluster().Kill(FindParityServer("file"));
  EXPECT_EQ(TryWriteAt(file, 0, text_), 0);
  EXPECT_EQ(GetErrno(::fsync(file.get())), EIO);
  cluster().Up();
  EXPECT_EQ(TryWriteAt(file, 0, "small"), EIO);
  EXPECT_EQ(TryWriteAt(file, 0, GenerateText(kMiB, 2)), EIO);
  EXPECT_EQ(GetErrno(::fsync(file.get())), EIO);
  EXPECT_EQ(GetErrno(::close(file.Release())), EIO);

  file = OpenFile(GetPath("file"));
  WriteAt(file, 0, text_);
  EXPECT_EQ(::close(file.Release()), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text_);
}

TEST_F(BufferedWriteFailureTest, AWriterStopsAtTheMemoryLimit) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  cluster().Kill(FindParityServer("file"));
  std::size_t accepted_size = 0;
  while (accepted_size < 64 * kMiB && TryWriteAt(file, accepted_size, text_) == 0) {
    accepted_size += kWideSize;
  }
  EXPECT_GT(accepted_size, 0);
  EXPECT_LE(accepted_size, 2 * kMiB);
}

using TwoLostDisksTest = MountFixture;

TEST_F(TwoLostDisksTest, AFileWithoutASizeCanBeReadInPartAndReplaced) {
  const std::string text = GenerateText(192 * kKiB, 1);
  WriteWholeFile(GetSecondPath("file"), text);
  const FileAttributes layout = GetValue(cluster().Connect().Stat("/file"));
  for (const std::size_t index : {0, 1}) cluster().Kill(Server(layout.servers[index]));
  for (const std::size_t index : {0, 1}) cluster().WipeDisk(Server(layout.servers[index]));
  cluster().Up({"--accept-data-loss"});
  cluster().WaitUntilHealthy();

  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  struct stat attributes {};
  EXPECT_EQ(GetErrno(::stat(GetPath("file").c_str(), &attributes)), EIO);
  EXPECT_EQ(GetErrno(::lseek(file.get(), 0, SEEK_END)), EIO);
  EXPECT_EQ(GetErrno(::copy_file_range(file.get(), nullptr, OpenFile(GetPath("copy")).get(),
                                       nullptr, 1, 0)),
            EIO);
  EXPECT_TRUE(ReadAt(file, 128 * kKiB, 64 * kKiB) == text.substr(128 * kKiB));
  WriteWholeFile(GetPath("file"), "new");
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "new");
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), 3);
}

}  // namespace
}  // namespace stripeflow::test
