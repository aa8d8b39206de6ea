#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/uio.h>

#include <algorithm>
#include <thread>

#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

// Appends that the flags of a call request, and the asynchronous interfaces.
namespace stripeflow::test {
namespace {

using namespace std::string_view_literals;
using ::testing::AnyOf;

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.

// The parameters are the interface, and whether the first mount has ptrace access to this process.
class AppendTest : public MountFixture,
                   public ::testing::WithParamInterface<std::tuple<IoInterface, bool>> {
 protected:
  void SetUp() override {
    if (!IsAvailable(GetInterface())) GTEST_SKIP() << "io_uring is not available";
    // With Yama, a mount that does not run as root needs this to read the flags of a call.
    ::prctl(PR_SET_PTRACER, ::getpid());
    ::prctl(PR_SET_DUMPABLE, HasPtraceAccess() ? 1 : 0);
    MountFixture::SetUp();
    if (IsSkipped() || HasPtraceAccess()) return;
    // See UntracedRingTest. The tests below use O_DIRECT.
    if (Write(OpenFile(GetPath("probe"), O_WRONLY | O_CREAT | O_DIRECT), 0, "x") == -EIO)
      GTEST_SKIP() << "on this kernel, the calls need ptrace access";
  }
  void TearDown() override { ::prctl(PR_SET_DUMPABLE, 1); }
  Arguments GetMountLauncher() const override {
    if (HasPtraceAccess() || ::geteuid() != 0) return {};
    return {"setpriv", "--bounding-set", "-sys_ptrace"};
  }

  static IoInterface GetInterface() { return std::get<0>(GetParam()); }
  static bool HasPtraceAccess() { return std::get<1>(GetParam()); }
  static long Write(const FileDescriptor& file, off_t offset, std::string_view text,
                    int flags = 0) {
    AddDirectFlagIfNeeded(GetInterface(), file);
    return WriteWith(GetInterface(), file, offset, text, flags);
  }
  // The mount restarts only system calls that it can read. libaio never moves the file offset.
  static bool MayNeedRetry() {
    return !HasPtraceAccess() || GetInterface() == IoInterface::kIoUring;
  }
  static long Append(const FileDescriptor& file, std::string_view text, off_t offset = 0,
                     int flags = RWF_APPEND) {
    const long result = Write(file, offset, text, flags);
    return result == -ESTALE && MayNeedRetry() ? Write(file, offset, text, flags) : result;
  }
  // While the result is open, the first mount does not inflate the inode.
  FileDescriptor OpenForAppending() const {
    return OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_APPEND);
  }
  std::string ReadFile() const { return ReadWholeFile(GetSecondPath("file")); }
};

TEST_P(AppendTest, TheAppendFlagNeverOverwritesTheDataOfAnotherMount) {
  constexpr int kAppendCount = 50;
  const FileDescriptor first = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  const auto append_all = [](const FileDescriptor* file, std::string_view text) {
    for (int index = 0; index < kAppendCount; ++index) {
      long result = Append(*file, text);
      // A retry fails again only if the other mount has appended since the last attempt.
      for (int attempt = 0; attempt < kAppendCount && result == -ESTALE && MayNeedRetry();
           ++attempt) {
        result = Write(*file, 0, text, RWF_APPEND);
      }
      EXPECT_EQ(result, 1);
    }
  };
  std::jthread thread(append_all, &first, "a");
  append_all(&second, "b");
  thread.join();
  const std::string text = ReadFile();
  EXPECT_EQ(std::ranges::count(text, 'a'), kAppendCount);
  EXPECT_EQ(std::ranges::count(text, 'b'), kAppendCount);
}

TEST_P(AppendTest, ALargeAppendFollowsTheDataOfAnotherMountInOrder) {
  const FileDescriptor other = OpenFile(GetSecondPath("file"), O_WRONLY | O_CREAT | O_APPEND);
  std::string expected;
  int seed = 0;
  for (const int open_flags : {0, O_DIRECT, O_DIRECT | O_APPEND}) {
    const FileDescriptor file = OpenFile(GetPath("file"), O_WRONLY | open_flags);
    for (int round = 0; round < 2; ++round) {
      const std::string record = GenerateText(2 * kMiB, ++seed);
      const std::string text = GenerateText(4 * kMiB + 100, ++seed);
      WriteAt(other, 0, record);
      ASSERT_EQ(Append(file, text), std::ssize(text));
      expected += record + text;
    }
  }
  EXPECT_TRUE(ReadFile() == expected);
}

TEST_P(AppendTest, AnAppendOnAnInodeWithAnOutdatedSizeSucceedsOrFailsWithoutDamage) {
  const FileDescriptor appender = OpenForAppending();
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_DIRECT);
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  const std::string zeros(3 * kMiB, '\0');
  for (const std::string& record : {std::string("text"), zeros}) {
    const std::string text = GenerateText(record.size() - 1, 1);
    const std::string expected = ReadFile() + record;
    WriteAt(other, std::ssize(expected) - std::ssize(record), record);
    long result = Write(file, 0, text, RWF_APPEND);
    if (result == -ESTALE) {
      ASSERT_TRUE(ReadFile() == expected);
      result = Write(file, 0, text, RWF_APPEND);
    }
    ASSERT_EQ(result, std::ssize(text));
    ASSERT_TRUE(ReadFile() == expected + text);
  }
}

TEST_P(AppendTest, ARefusedAppendStoresNoPartPastTheEndOfTheFile) {
  const FileDescriptor appender = OpenForAppending();
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_DIRECT);
  const std::string text = GenerateText(3 * kMiB, 1);
  WriteAt(OpenFile(GetSecondPath("file")), 0, "text");
  const long result = Write(file, 0, text, RWF_APPEND);
  ASSERT_THAT(result, AnyOf(std::ssize(text), -ESTALE));
  EXPECT_TRUE(ReadFile() == (result < 0 ? "text" : "text" + text));
}

TEST_P(AppendTest, AppendsThatOverlapSizeQueriesKeepEveryAcknowledgedRecord) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  const FileDescriptor other = OpenFile(GetSecondPath("file"), O_WRONLY | O_APPEND);
  long acknowledged_count = 0;
  long other_count = 0;
  {
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        EXPECT_LT(::lseek(file.get(), 0, SEEK_END), kMiB);
        GetAttributes(file);
      }
    });
    const std::jthread writer([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++other_count) {
        WriteAt(other, 0, "b");
        std::this_thread::sleep_for(25ms);
      }
    });
    for (int round = 0; round < 40; ++round) {
      const long result = Write(file, 0, "a", RWF_APPEND);
      ASSERT_THAT(result, AnyOf(1, -ESTALE));
      if (result == 1) ++acknowledged_count;
    }
  }
  const std::string text = ReadFile();
  EXPECT_EQ(std::ranges::count(text, 'a'), acknowledged_count);
  EXPECT_EQ(std::ranges::count(text, 'b'), other_count);
}

TEST_P(AppendTest, AWriteAtTheSizeThatTheKernelKnowsIsNoAppend) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  WriteWholeFile(GetSecondPath("file"), "----");
  WriteAt(file, 0, "a");
  EXPECT_EQ(Write(file, 1, "b", RWF_DSYNC), 1);
  EXPECT_EQ(Write(file, 2, "c"), 1);
  EXPECT_EQ(ReadFile(), "abc-");
}

TEST_P(AppendTest, WritesOnAnInodeThatIsNotInflatedFillHolesAndOverwriteTheirOwnData) {
  const FileDescriptor appender = OpenForAppending();
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_DIRECT);
  WriteAt(OpenFile(GetSecondPath("file")), 8, "more");
  EXPECT_EQ(Write(file, 4, "----"), 4);
  EXPECT_EQ(Write(file, 4, " and"), 4);
  EXPECT_EQ(Write(file, 0, "text"), 4);
  EXPECT_EQ(Write(file, 0, "T"), 1);
  EXPECT_EQ(ReadFile(), "Text andmore");
}

// After an asynchronous call, the kernel then asks to truncate the file to the size in its inode.
TEST_P(AppendTest, AFailedWriteKeepsTheDataOfAnotherMount) {
  void* const unreadable = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (const bool is_inflated : {true, false}) {
    const FileDescriptor appender = is_inflated ? FileDescriptor() : OpenForAppending();
    const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
    WriteWholeFile(GetSecondPath("file"), "text");
    EXPECT_EQ(Write(file, 100, {static_cast<char*>(unreadable), 1}, RWF_APPEND), -EFAULT);
    EXPECT_EQ(ReadFile(), "text");
    ASSERT_EQ(::ftruncate(file.get(), 2), 0);
    EXPECT_EQ(ReadFile(), "te");
    ASSERT_EQ(::ftruncate(file.get(), 0), 0);
  }
  ::munmap(unreadable, 1);
}

TEST_P(AppendTest, AnAppendFollowsAWriteDuringWhichTheInflationEnded) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const std::string text = GenerateText(256 * kKiB, 1);
  cluster().Pause(Server(0));
  std::jthread writer([&] { EXPECT_EQ(Write(file, 0, text), std::ssize(text)); });
  std::this_thread::sleep_for(200ms);
  const FileDescriptor appender = OpenForAppending();
  cluster().Resume(Server(0));
  writer.join();
  ASSERT_EQ(Append(file, "record"), 6);
  EXPECT_TRUE(ReadFile() == text + "record");
}

TEST_P(AppendTest, AnAppendThatReachesTheQuotaKeepsTheDataOfAnotherMount) {
  ASSERT_EQ(cluster().Run({"quota", "set", "--default", "--bytes", "1536KiB"}).exit_status, 0);
  const FileDescriptor file = OpenForAppending();
  // Root has no quota.
  ASSERT_TRUE(::geteuid() != 0 || ::fchown(file.get(), 12345, 0) == 0);
  ASSERT_TRUE(WaitUntil([&] {
    return GetErrno(::ftruncate(file.get(), 2 * kMiB)) == EDQUOT || ::ftruncate(file.get(), 0) != 0;
  }));
  WriteAt(OpenFile(GetSecondPath("file")), 0, "text");
  const std::string text = GenerateText(4 * kMiB, 1);
  const long result = Write(file, 0, text);
  EXPECT_LT(result, std::ssize(text));
  // A concurrent call has no short count: it fails, and may have stored its start.
  const std::string stored = ReadFile();
  const bool may_hide_count = UsesAsyncIo() && GetInterface() != IoInterface::kSynchronous;
  const std::size_t size = may_hide_count && result < 0 ? stored.size() - 4 : std::max(result, 0L);
  EXPECT_TRUE(stored == "text" + text.substr(0, size));
}

TEST_P(AppendTest, AnAppendFollowsTheTruncatesOfAnotherMount) {
  const FileDescriptor appender = OpenForAppending();
  const FileDescriptor file = OpenFile(GetPath("file"), O_WRONLY);
  WriteAt(appender, 0, GenerateText(10000, 1));
  for (const int size : {0, 100000}) {
    ASSERT_EQ(::truncate(GetSecondPath("file").c_str(), size), 0);
    ASSERT_EQ(Write(file, 0, "record", RWF_APPEND), 6);
    const std::string text = ReadFile();
    ASSERT_EQ(text.size(), size + 6);
    ASSERT_TRUE(text.ends_with("record"));
  }
}

TEST_P(AppendTest, SeekEndIsExactOnAFileThatIsOpenForWriting) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(::unlink(GetPath("file").c_str()), 0);
  for (off_t size = 0; size < 20; ++size) {
    ASSERT_EQ(::lseek(file.get(), 0, SEEK_END), size);
    ASSERT_EQ(Write(file, size, "x"), 1);
  }
}

// libaio has no file offset.
class FileOffsetAppendTest : public AppendTest {
 protected:
  // The mount refuses offset -1 on the kernels that would not advance it for io_uring.
  bool SupportsFileOffset() const {
    if (GetInterface() == IoInterface::kSynchronous) return true;
    const FileDescriptor log = OpenFile(GetPath("log"), O_WRONLY | O_CREAT | O_APPEND);
    return Write(log, /*offset=*/-1, "x") != -EIO;
  }
};

TEST_P(FileOffsetAppendTest, TheOffsetIsRightAfterAnAppendThatOpenDidNotAnnounce) {
  if (!SupportsFileOffset()) GTEST_SKIP() << "GuardedRingTest covers this kernel";
  for (const int call_flags : {RWF_APPEND, 0}) {
    for (const std::size_t size : {std::size_t{3}, 3 * kMiB}) {
      const std::string name = fmt::format("{}-{}", call_flags, size);
      const std::string text = GenerateText(size, 1);
      const FileDescriptor file = OpenFile(GetPath(name));
      WriteAt(file, 0, "text");
      WriteAt(OpenFile(GetSecondPath(name)), 4, "more");
      ASSERT_EQ(::fcntl(file.get(), F_SETFL, call_flags == 0 ? O_APPEND : 0), 0);
      for (std::size_t count = 1; count <= 2; ++count) {
        ASSERT_EQ(Append(file, text, /*offset=*/-1, call_flags), size);
        EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 8 + count * size);
      }
      EXPECT_TRUE(ReadWholeFile(GetSecondPath(name)) == "textmore" + text + text);
    }
  }
}

TEST_P(FileOffsetAppendTest, WritesAtTheFileOffsetAdvanceIt) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  if (!SupportsFileOffset()) GTEST_SKIP() << "DirectRingTest covers this kernel";
  for (const std::string_view text : {"a", "b", "c"})
    ASSERT_EQ(Write(file, /*offset=*/-1, text), 1);
  EXPECT_EQ(ReadFile(), "abc");
}

using StreamAppendTest = AppendTest;

TEST_P(StreamAppendTest, AStreamFromFdopenAppendsWithTheRightOffset) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, "text");
  FILE* const stream = ::fdopen(::dup(file.get()), "a");
  // Time for the mount to inflate the inode again.
  std::this_thread::sleep_for(100ms);
  EXPECT_GE(std::fputs("more", stream), 0);
  EXPECT_EQ(std::fflush(stream), 0);
  EXPECT_EQ(std::ftell(stream), 8);
  EXPECT_EQ(std::fclose(stream), 0);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 8);
  EXPECT_EQ(ReadFile(), "textmore");
}

TEST_P(StreamAppendTest, AnnouncedAppendsSucceedWhileAnotherThreadOpensAndClosesTheFile) {
  const std::jthread opener([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) OpenFile(GetPath("file"));
  });
  for (int round = 0; round < 60; ++round) ASSERT_EQ(::write(OpenForAppending().get(), "x", 1), 1);
}

std::string FormatParameters(const ::testing::TestParamInfo<AppendTest::ParamType>& info) {
  constexpr std::array kNames = {"Synchronous"sv, "Libaio"sv, "IoUring"sv};
  const auto [interface, has_ptrace_access] = info.param;
  return fmt::format("{}{}", kNames.at(static_cast<std::size_t>(interface)),
                     has_ptrace_access ? "" : "WithoutPtrace");
}

INSTANTIATE_TEST_SUITE_P(Interfaces, AppendTest,
                         ::testing::Combine(::testing::Values(IoInterface::kSynchronous,
                                                              IoInterface::kLibaio,
                                                              IoInterface::kIoUring),
                                            ::testing::Bool()),
                         FormatParameters);

INSTANTIATE_TEST_SUITE_P(Interfaces, FileOffsetAppendTest,
                         ::testing::Combine(::testing::Values(IoInterface::kSynchronous,
                                                              IoInterface::kIoUring),
                                            ::testing::Bool()),
                         FormatParameters);
INSTANTIATE_TEST_SUITE_P(Interfaces, StreamAppendTest,
                         ::testing::Combine(::testing::Values(IoInterface::kSynchronous),
                                            ::testing::Bool()),
                         FormatParameters);

class AppendOffsetTest : public MountFixture {
  void SetUp() override {
    ::prctl(PR_SET_PTRACER, ::getpid());
    MountFixture::SetUp();
  }
};

TEST_F(AppendOffsetTest, FollowsTheAppendsAndTruncatesOfAnotherMount) {
  const std::array files = {OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_APPEND),
                            OpenFile(GetSecondPath("file"), O_WRONLY | O_APPEND)};
  for (off_t size = 1; size <= 20; ++size) {
    const int file = files.at(size % 2).get();
    ASSERT_EQ(::write(file, "x", 1), 1);
    ASSERT_EQ(::lseek(file, 0, SEEK_CUR), size);
  }
  ASSERT_EQ(::ftruncate(files[1].get(), 2), 0);
  ASSERT_EQ(::write(files[0].get(), "y", 1), 1);
  EXPECT_EQ(::lseek(files[0].get(), 0, SEEK_CUR), 3);
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "xxy");
}

TEST_F(AppendOffsetTest, IsRightAfterConcurrentAppendsOfSeveralRequests) {
  constexpr off_t kRecordSize = 300;  // A request has 256 buffers.
  const auto append_records = [&](const std::string& path, char first_letter) {
    const FileDescriptor file = OpenFile(path, O_RDWR | O_CREAT | O_APPEND);
    for (char letter = first_letter; letter < first_letter + 20; ++letter) {
      const std::vector<iovec> buffers(kRecordSize, {&letter, 1});
      ASSERT_EQ(::writev(file.get(), buffers.data(), kRecordSize), kRecordSize);
      const off_t offset = ::lseek(file.get(), 0, SEEK_CUR) - kRecordSize;
      ASSERT_EQ(ReadAt(file, offset, kRecordSize), std::string(kRecordSize, letter));
    }
  };
  const std::jthread thread(append_records, GetPath("file"), 'a');
  append_records(GetSecondPath("file"), 'A');
}

TEST_F(AppendOffsetTest, AnAppendAfterALazyUnmountFollowsATruncate) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_EQ(::write(file.get(), "first", 5), 5);
  ASSERT_TRUE(IsOk(RunCommand({"fusermount3", "-u", "-z", first_mount().path()})));
  ASSERT_EQ(::truncate(GetSecondPath("file").c_str(), 0), 0);
  EXPECT_EQ(ChildProcess([&] { return GetErrno(::write(file.get(), "x", 1)); }).Wait(), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "x");
}

TEST_F(AppendOffsetTest, AnUnannouncedDirectAppendOfIoUringSucceeds) {
  if (!IsAvailable(IoInterface::kIoUring) || !HasKernelVersion(6, 12))
    GTEST_SKIP() << "it needs the io_uring of Linux 6.12";
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor file = OpenFile(GetPath("file"), O_WRONLY | O_DIRECT);
  EXPECT_EQ(WriteWith(IoInterface::kIoUring, file, 0, "+"sv, RWF_APPEND), 1);
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "text+");
}

TEST_F(AppendOffsetTest, SignalsNeitherFailNorRepeatARestartedAppend) {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  ASSERT_EQ(::sigaction(SIGUSR1, &action, nullptr), 0);
  const std::jthread signaler([writer = ::pthread_self()](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ::pthread_kill(writer, SIGUSR1);
      std::this_thread::sleep_for(200us);
    }
  });
  for (int index = 0; index < 20; ++index) {
    const FileDescriptor file = OpenFile(GetPath(std::to_string(index)));
    WriteAt(file, 0, "text");
    ASSERT_EQ(::fcntl(file.get(), F_SETFL, O_APPEND), 0);
    ASSERT_EQ(::write(file.get(), "+", 1), 1);
    ASSERT_EQ(::lseek(file.get(), 0, SEEK_CUR), 5);
    ASSERT_EQ(ReadAt(file, 0, 10), "text+");
  }
}

// The kernel splits each call into four requests.
TEST_F(AppendOffsetTest, AppendsOfManyBuffersFromTwoMountsAreContiguous) {
  constexpr std::size_t kRecordSize = 1000;
  const auto end_time = std::chrono::steady_clock::now() + 3s;
  const auto append_records = [&](const std::string& path, char letter) {
    const FileDescriptor file = OpenFile(path, O_WRONLY | O_CREAT | O_APPEND);
    const std::vector<iovec> buffers(kRecordSize, {&letter, 1});
    while (std::chrono::steady_clock::now() < end_time) {
      ASSERT_EQ(::writev(file.get(), buffers.data(), kRecordSize), kRecordSize);
    }
  };
  std::jthread thread(append_records, GetPath("file"), 'a');
  append_records(GetSecondPath("file"), 'b');
  thread.join();
  const std::string text = ReadWholeFile(GetPath("file"));
  for (std::size_t offset = 0; offset < text.size(); offset += kRecordSize) {
    ASSERT_TRUE(text.substr(offset, kRecordSize) == std::string(kRecordSize, text[offset]));
  }
}

using NoAppendTest = MountFixture;

TEST_F(NoAppendTest, TheFlagOverridesTheDescriptor) {
  ::prctl(PR_SET_PTRACER, ::getpid());
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor file = OpenFile(GetPath("file"), O_WRONLY | O_APPEND);
  const long result = WriteWith(IoInterface::kSynchronous, file, 0, "n"sv, kNoAppendFlag);
  if (result == -EOPNOTSUPP) GTEST_SKIP() << "the kernel has no RWF_NOAPPEND";
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "next");
}

}  // namespace
}  // namespace stripeflow::test
