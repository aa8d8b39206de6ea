#include <linux/aio_abi.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "base/scope_exit.h"
#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class AppendOrderTest : public MountFixture {
 protected:
  static constexpr std::size_t kRecordSize = 100;

  Arguments GetClusterArguments() const override {
    return {"--servers",  "3",   "--lease-duration", "3s",
            "--failover", "off", "--redundancy",     GetRedundancy()};
  }
  virtual std::string GetRedundancy() const { return "parity"; }

  FileDescriptor OpenLog() const { return OpenFile(GetPath("log"), O_RDWR | O_CREAT | O_APPEND); }
  static std::future<int> StartAppend(const FileDescriptor& log) {
    return std::async(std::launch::async, [&log] {
      return GetErrno(::write(log.get(), std::string(kRecordSize, 'a').data(), kRecordSize));
    });
  }

  // Both serial orders leave the write's record at its offset.
  void ExpectAppendsToSpareConcurrentWrites(bool uses_same_mount = false) {
    const FileDescriptor log = OpenLog();
    const FileDescriptor local = OpenFile(GetPath("log"));
    const File other = GetValue(cluster().Connect().Open("/log", {.can_write = true}));
    const std::string record(kRecordSize, 'w');
    for (int round = 0; round < 200; ++round) {
      const std::uint64_t size = GetAttributes(log).st_size;
      std::future<int> append = StartAppend(log);
      std::this_thread::sleep_for(round * 10us);
      if (uses_same_mount) {
        WriteAt(local, static_cast<off_t>(size), record);
      } else {
        ASSERT_TRUE(IsOk(other.Write(size, AsBytes(record))));
      }
      ASSERT_EQ(append.get(), 0);
      ASSERT_EQ(ReadAt(log, size, kRecordSize), record) << "round " << round;
    }
  }
};

TEST_F(AppendOrderTest, AnAppendNeverReplacesAConcurrentWrite) {
  ExpectAppendsToSpareConcurrentWrites();
}

TEST_F(AppendOrderTest, AnAppendNeverReplacesAConcurrentWriteOfItsMount) {
  ExpectAppendsToSpareConcurrentWrites(/*uses_same_mount=*/true);
}

class AppendOrderWithoutParityTest : public AppendOrderTest {
  std::string GetRedundancy() const override { return "none"; }
};

TEST_F(AppendOrderWithoutParityTest, AnAppendNeverReplacesAConcurrentWrite) {
  ExpectAppendsToSpareConcurrentWrites();
}

TEST_F(AppendOrderTest, AnAppendNeverUndoesAConcurrentTruncate) {
  const FileDescriptor log = OpenLog();
  const File other = GetValue(cluster().Connect().Open("/log", {.can_write = true}));
  std::atomic<int> append_count = 0;
  const std::jthread appender([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++append_count) EXPECT_EQ(StartAppend(log).get(), 0);
  });
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(IsOk(other.Truncate(0)));
    const int earlier_count = append_count;
    ASSERT_TRUE(WaitUntil([&] { return append_count > earlier_count + 1; }, 2min, 1ms));
    std::byte first_byte{};
    ASSERT_EQ(GetValue(other.Read(0, {&first_byte, 1})), 1);
    ASSERT_EQ(first_byte, std::byte{'a'}) << "round " << round;
  }
}

TEST_F(AppendOrderTest, TheOffsetIsRightWhileAnotherHostExtendsTheFile) {
  const FileDescriptor log = OpenLog();
  const File other = GetValue(cluster().Connect().Open("/log", {.can_write = true}));
  std::atomic<std::uint64_t> size = 0;
  std::array<std::jthread, 8> extenders;
  for (std::jthread& extender : extenders) {
    extender = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_TRUE(IsOk(other.Extend(size += kMiB)));
    });
  }
  for (int round = 0; round < 100; ++round) {
    const std::string record = fmt::format("{:08}", round);
    ASSERT_EQ(::write(log.get(), record.data(), record.size()), record.size());
    ASSERT_EQ(ReadAt(log, ::lseek(log.get(), 0, SEEK_CUR) - record.size(), record.size()), record);
  }
}

// Each append is stored, and then waits a second for the paused mount that has the file open.
TEST_F(AppendOrderTest, AStoredAppendIsNotInterruptedByAHandledSignal) {
  for (int round = 0; round < 3; ++round) {
    const std::string name = std::to_string(round);
    const FileDescriptor watcher = OpenFile(GetPath(name), O_WRONLY | O_CREAT | O_APPEND);
    GetAttributes(watcher);
    const FileDescriptor log = OpenFile(GetSecondPath(name), O_RDWR | O_APPEND);
    ASSERT_EQ(StartAppend(log).get(), 0);
    first_mount().Pause();
    for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
    std::signal(SIGHUP, [](int /*signal*/) {});
    std::jthread appender([&] { EXPECT_EQ(TEMP_FAILURE_RETRY(::write(log.get(), "x", 1)), 1); });
    std::this_thread::sleep_for(400ms);
    ::pthread_kill(appender.native_handle(), SIGHUP);
    for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
    appender.join();
    first_mount().Resume();
    ASSERT_EQ(ReadAt(log, kRecordSize, 2), "x");
  }
}

TEST_F(AppendOrderTest, AnAppendOutlastsTheLeaseOfItsMount) {
  const FileDescriptor log = OpenLog();
  ASSERT_EQ(StartAppend(log).get(), 0);
  const FileDescriptor lock_file = OpenFile(GetPath("lock"));
  const FileDescriptor second_lock_file = OpenFile(GetSecondPath("lock"));
  ASSERT_EQ(SetRangeLock(lock_file, F_WRLCK, 0, 0), 0);
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  std::future<int> append = StartAppend(log);
  EXPECT_EQ(append.wait_for(500ms), std::future_status::timeout);
  first_mount().Pause();
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
  EXPECT_EQ(SetRangeLock(second_lock_file, F_WRLCK, 0, 0, F_SETLKW), 0);
  first_mount().Resume();
  EXPECT_EQ(append.get(), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("log")), std::string(2 * kRecordSize, 'a'));
}

class LargeAppendTest : public AppendOrderTest, public ::testing::WithParamInterface<IoInterface> {
 protected:
  // Returns whether the record is contiguous after a concurrent write past its end.
  bool AppendDuringExtension(const std::function<long(const std::string&)>& append_record) {
    ::prctl(PR_SET_PTRACER, ::getpid());
    const FileDescriptor other = OpenFile(GetSecondPath("log"));
    const std::string record(16 * kMiB, 'a');
    std::jthread appender([&] { EXPECT_EQ(append_record(record), record.size()); });
    EXPECT_TRUE(WaitUntil([&] { return GetAttributes(other).st_size != 0; }, 2min, 1ms));
    WriteAt(other, 2 * std::ssize(record), "b");
    appender.join();
    return ReadAt(other, 0, record.size()) == record;
  }
  bool AppendDuringExtension(IoInterface interface, const FileDescriptor& log, int flags) {
    const off_t offset = interface == IoInterface::kSynchronous ? -1 : 0;
    AddDirectFlagIfNeeded(interface, log);
    return AppendDuringExtension([&](const std::string& record) {
      return WriteWith(interface, log, offset, record, flags);
    });
  }
};

// Appends `records` with RWF_APPEND and one io_submit. Returns the result of the first.
long AppendBatch(aio_context_t context, const FileDescriptor& log,
                 const std::vector<std::string_view>& records) {
  std::deque<iocb> blocks;
  std::vector<iocb*> addresses;
  for (const std::string_view record : records) {
    addresses.push_back(
        &blocks.emplace_back(iocb{.aio_rw_flags = RWF_APPEND,
                                  .aio_lio_opcode = IOCB_CMD_PWRITE,
                                  .aio_fildes = static_cast<std::uint32_t>(log.get()),
                                  .aio_buf = reinterpret_cast<std::uintptr_t>(record.data()),
                                  .aio_nbytes = record.size()}));
  }
  const long count = std::ssize(records);
  std::vector<io_event> events(count);
  EXPECT_EQ(::syscall(SYS_io_submit, context, count, addresses.data()), count);
  EXPECT_EQ(::syscall(SYS_io_getevents, context, count, count, events.data(), nullptr), count);
  return events[0].res;
}

using UnannouncedLargeAppendTest = LargeAppendTest;

TEST_F(UnannouncedLargeAppendTest, IsNotSplitWithLibaio) {
  EXPECT_TRUE(AppendDuringExtension(IoInterface::kLibaio, OpenFile(GetPath("log")), RWF_APPEND));
}

TEST_F(UnannouncedLargeAppendTest, IsNotSplitInALibaioBatchAndPrecedesNoEarlierWrite) {
  aio_context_t context = 0;
  ASSERT_EQ(::syscall(SYS_io_setup, 2, &context), 0);
  const ScopeExit destroy_context([&] { ::syscall(SYS_io_destroy, context); });
  const FileDescriptor log = OpenFile(GetPath("log"));
  EXPECT_TRUE(AppendDuringExtension([&](const std::string& record) {
    return AppendBatch(context, log, {record, "c"});
  }));
  const FileDescriptor other = OpenFile(GetSecondPath("log"));
  const std::string record(1000, 'e');
  for (off_t offset = 40 * kMiB; offset < off_t{50 * kMiB}; offset += kMiB) {
    WriteAt(other, offset, "b");
    ASSERT_EQ(AppendBatch(context, log, {"d", record}), 1);
    ASSERT_EQ(ReadAt(other, offset, kMiB), "bd" + record);
  }
}

TEST_F(AppendOrderTest, AWriteIsNotTheRestOfAnIoUringAppend) {
  if (!IsAvailable(IoInterface::kIoUring)) GTEST_SKIP() << "io_uring is not available";
  ::prctl(PR_SET_PTRACER, ::getpid());
  // With O_DIRECT, this thread makes the request instead of a worker.
  const FileDescriptor log = OpenFile(GetPath("log"), O_RDWR | O_CREAT | O_APPEND | O_DIRECT);
  const FileDescriptor other = OpenFile(GetSecondPath("log"));
  const std::unique_ptr<char, void (*)(void*)> record(
      static_cast<char*>(std::aligned_alloc(kMiB, kMiB)), std::free);
  std::fill_n(record.get(), kMiB, 'a');
  ASSERT_EQ(WriteWith(IoInterface::kIoUring, log, 0, {record.get(), kMiB}), kMiB);
  first_mount().Pause();
  WriteAt(other, 8 * kMiB, "b");
  const std::jthread resumption([&] {
    std::this_thread::sleep_for(200ms);
    first_mount().Resume();
  });
  EXPECT_EQ(::write(log.get(), "c", 1), 1);
  EXPECT_EQ(ReadAt(other, 8 * kMiB, 3), "bc");
}

// The mount cannot read the size of a call.
class UntracedAppendTest : public AppendOrderTest {
  void SetUp() override {
    AppendOrderTest::SetUp();
    ::prctl(PR_SET_DUMPABLE, 0);
  }
  void TearDown() override { ::prctl(PR_SET_DUMPABLE, 1); }
  Arguments GetMountLauncher() const override {
    if (::geteuid() != 0) return {};
    return {"setpriv", "--bounding-set", "-sys_ptrace"};
  }
};

TEST_F(UntracedAppendTest, ANewCallFollowsAWriteThatAPausedMountHasMissed) {
  const FileDescriptor log = OpenLog();
  const FileDescriptor other = OpenFile(GetSecondPath("log"));
  // It fills exactly one request.
  const std::unique_ptr<char, void (*)(void*)> record(
      static_cast<char*>(std::aligned_alloc(kMiB, kMiB)), std::free);
  std::fill_n(record.get(), kMiB, 'a');
  ASSERT_EQ(::write(log.get(), record.get(), kMiB), kMiB);
  first_mount().Pause();
  WriteAt(other, 8 * kMiB, "b");
  const std::jthread resumption([&] {
    std::this_thread::sleep_for(200ms);
    first_mount().Resume();
  });
  int error = GetErrno(::write(log.get(), "c", 1));
  if (error == ESTALE) error = GetErrno(::write(log.get(), "c", 1));
  EXPECT_EQ(error, 0);
  EXPECT_EQ(ReadAt(other, 8 * kMiB, 3), "bc");
}

// The kernel splits each call into four requests, none of which is full.
TEST_F(UntracedAppendTest, ACallWithManyBuffersIsNotSplitByAWritePastItsEnd) {
  std::string record(2 * kMiB, 'a');
  const std::vector<iovec> buffers(1024, {record.data(), record.size() / 1024});
  for (int round = 0; round < 20; ++round) {
    const std::string name = std::to_string(round);
    const FileDescriptor log = OpenFile(GetPath(name), O_WRONLY | O_CREAT | O_APPEND);
    const FileDescriptor other = OpenFile(GetSecondPath(name));
    std::jthread appender([&] {
      EXPECT_EQ(::writev(log.get(), buffers.data(), std::ssize(buffers)), record.size());
    });
    ASSERT_TRUE(WaitUntil([&] { return GetAttributes(other).st_size != 0; }, 2min, 1ms));
    WriteAt(other, 4 * kMiB, "b");
    appender.join();
    ASSERT_TRUE(ReadAt(other, 0, record.size()) == record);
  }
}

INSTANTIATE_TEST_SUITE_P(Interfaces, LargeAppendTest,
                         ::testing::Values(IoInterface::kSynchronous, IoInterface::kLibaio,
                                           IoInterface::kIoUring));

TEST_P(LargeAppendTest, IsNotSplitByAWritePastItsEnd) {
  if (!IsAvailable(GetParam())) GTEST_SKIP() << "io_uring is not available";
  EXPECT_TRUE(AppendDuringExtension(GetParam(), OpenLog(), 0));
}

TEST_P(LargeAppendTest, EndsWhereItsMountHasLostTheLock) {
  if (!IsAvailable(GetParam())) GTEST_SKIP() << "io_uring is not available";
  ::prctl(PR_SET_PTRACER, ::getpid());
  // With O_DIRECT, io_uring submits the rest of a partial write again.
  const FileDescriptor log = OpenFile(GetPath("log"), O_WRONLY | O_CREAT | O_APPEND | O_DIRECT);
  const FileDescriptor other = OpenFile(GetSecondPath("log"), O_RDWR | O_APPEND);
  const std::string record(64 * kMiB, 'a');
  const off_t offset = GetParam() == IoInterface::kSynchronous ? -1 : 0;
  std::future<long> append =
      std::async(std::launch::async, [&] { return WriteWith(GetParam(), log, offset, record); });
  // A failure of its first request would fail the whole call.
  EXPECT_TRUE(
      WaitUntil([&] { return GetAttributes(other).st_size > off_t{17 * kMiB}; }, 2min, 1ms));
  first_mount().Pause();
  EXPECT_EQ(::write(other.get(), "b", 1), 1);
  first_mount().Resume();
  const ssize_t size = append.get();
  // The call has the error of its first failed request: EIO if that was in flight.
  const bool has_failed = size == -ESTALE || size == -EIO;
  if (has_failed && UsesAsyncIo() && GetParam() != IoInterface::kSynchronous) {
    // A concurrent call has no short count. None of its later requests may have been stored.
    const std::string text = ReadAt(other, 0, 2 * record.size());
    const std::size_t offset_of_other = text.find('b');
    ASSERT_NE(offset_of_other, std::string::npos);
    EXPECT_EQ(std::ranges::count(text, 'a'), text.size() - 1);
    // Like any failed write, the request in flight may have taken effect.
    constexpr std::size_t kMaxRequestSize = 16 * kMiB;
    EXPECT_LE(text.size() - offset_of_other, size == -EIO ? kMaxRequestSize : 1);
    return;
  }
  ASSERT_GT(size, 0);
  EXPECT_EQ(ReadAt(other, 0, size).find_first_not_of('a'), std::string::npos);
}

}  // namespace
}  // namespace stripeflow::test
