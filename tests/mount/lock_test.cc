#include <sys/file.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <array>
#include <atomic>
#include <future>
#include <list>
#include <thread>

#include "fuse/inodes/inflated_size.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "mount/support/relayed_mount.h"

namespace stripeflow::test {
namespace {

using LockTest = MountFixture;

int Flock(const FileDescriptor& file, int operation) {
  return GetErrno(::flock(file.get(), operation));
}

// Returns the lock that would prevent an exclusive lock on the whole file.
struct flock FindConflict(const FileDescriptor& file) {
  struct flock range {};
  range.l_type = F_WRLCK;
  EXPECT_EQ(::fcntl(file.get(), F_GETLK, &range), 0);
  return range;
}

TEST_F(LockTest, RangeLocksConflictBetweenMounts) {
  const FileDescriptor first = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(first, F_WRLCK, 100, 100), 0);
  const struct flock conflict = FindConflict(second);
  EXPECT_EQ(conflict.l_type, F_WRLCK);
  EXPECT_EQ(conflict.l_start, 100);
  EXPECT_EQ(conflict.l_len, 100);
  EXPECT_EQ(SetRangeLock(second, F_RDLCK, 199, 0), EAGAIN);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 200, 0), 0);

  ASSERT_EQ(SetRangeLock(first, F_UNLCK, 140, 20), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 140, 21), EAGAIN);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 140, 20), 0);
  ASSERT_EQ(SetRangeLock(first, F_RDLCK, 100, 40), 0);
  EXPECT_EQ(SetRangeLock(second, F_RDLCK, 100, 40), 0);

  // Closing any descriptor of the file releases the process's locks.
  OpenFile(GetPath("file"));
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 0), 0);
}

TEST_F(LockTest, FlockAndOpenFileLocksBelongToTheOpenFile) {
  FileDescriptor first = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(Flock(first, LOCK_SH), 0);
  ASSERT_EQ(Flock(second, LOCK_SH), 0);
  EXPECT_EQ(Flock(second, LOCK_EX | LOCK_NB), EAGAIN);
  ASSERT_EQ(Flock(first, LOCK_EX), 0);
  ASSERT_EQ(SetRangeLock(first, F_WRLCK, 0, 1, F_OFD_SETLK), 0);
  EXPECT_EQ(Flock(OpenFile(GetPath("file")), LOCK_SH | LOCK_NB), EAGAIN);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 1), EAGAIN);

  first = FileDescriptor();
  EXPECT_EQ(Flock(second, LOCK_EX), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 1, F_SETLKW), 0);
}

TEST_F(LockTest, ClosingTheDescriptorOfALockLetsAnotherMountTakeItAtOnce) {
  const FileDescriptor first_writer = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  for (const int flags : {O_RDONLY, O_RDWR}) {
    EXPECT_EQ(SetRangeLock(OpenFile(GetPath("file"), flags), F_RDLCK, 0, 0), 0);
    EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 0), 0);
    EXPECT_EQ(SetRangeLock(second, F_UNLCK, 0, 0), 0);
  }
}

TEST_F(LockTest, ClosingADescriptorFromBeforeTheLockReleasesOnlyTheProcessLocksSoFar) {
  std::array earlier_files = {OpenFile(GetPath("file")), OpenFile(GetPath("file"), O_RDONLY)};
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 0, 1), 0);
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 2, 1, F_OFD_SETLK), 0);
  earlier_files[0] = FileDescriptor();
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 1, 1), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 1), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 1, 1), EAGAIN);
  earlier_files[1] = FileDescriptor();
  EXPECT_TRUE(WaitUntil([&] { return SetRangeLock(second, F_WRLCK, 1, 1) == 0; }));
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 2, 1), EAGAIN);
}

// A known bug before Linux 6.18: see "Locks" in docs/mount-limits.md.
TEST_F(LockTest, ClosingADuplicateFromAfterTheLockReleasesIt) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 0, 1), 0);
  ASSERT_EQ(::close(::dup(file.get())), 0);
  const int error = SetRangeLock(second, F_WRLCK, 0, 1);
  if (!HasKernelVersion(6, 18)) return ExpectKnownFailure(error, /*failure=*/EAGAIN, /*success=*/0);
  EXPECT_EQ(error, 0);
}

TEST_F(LockTest, TheLocksOfAChildEndWithItWhileItsParentKeepsTheOpenFile) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY | O_CREAT);
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(ChildProcess([&] { return SetRangeLock(file, F_RDLCK, 0, 0); }).Wait(), 0);
  EXPECT_TRUE(WaitUntil([&] { return FindConflict(second).l_type == F_UNLCK; }));
}

TEST_F(LockTest, ALockOutlivesTheThreadThatTookIt) {
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ChildProcess holder([&] {
    const FileDescriptor file = OpenFile(GetPath("file"));
    SetRangeLock(file, F_WRLCK, 0, 0);
    std::thread([] { ::pause(); }).detach();
    return static_cast<int>(::syscall(SYS_exit, 0));
  });
  ASSERT_TRUE(WaitUntil([&] { return FindConflict(second).l_type == F_WRLCK; }));
  EXPECT_FALSE(WaitUntil([&] { return FindConflict(second).l_type == F_UNLCK; }, 1s));
}

TEST_F(LockTest, ALockThatIsGrantedAfterAnotherThreadsCloseCanBeUnlocked) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 1, 1), 0);
  ASSERT_EQ(SetRangeLock(second, F_WRLCK, 0, 1), 0);
  auto error =
      std::async(std::launch::async, [&] { return SetRangeLock(file, F_WRLCK, 0, 1, F_SETLKW); });
  EXPECT_EQ(error.wait_for(500ms), std::future_status::timeout);
  OpenFile(GetPath("file"));
  ASSERT_EQ(SetRangeLock(second, F_UNLCK, 0, 1), 0);
  ASSERT_EQ(error.get(), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 1), EAGAIN);
  ASSERT_EQ(SetRangeLock(file, F_UNLCK, 0, 1), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 0), 0);
}

TEST_F(LockTest, LocksAreReleasedWhenTheirProcessIsKilled) {
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ChildProcess holder([&] {
    const FileDescriptor file = OpenFile(GetPath("file"));
    Flock(file, LOCK_EX);
    SetRangeLock(file, F_WRLCK, 0, 0);
    return ::pause();
  });
  ASSERT_TRUE(WaitUntil([&] { return FindConflict(second).l_type == F_WRLCK; }));
  EXPECT_EQ(FindConflict(OpenFile(GetPath("file"))).l_pid, holder.pid());
  ::kill(holder.pid(), SIGKILL);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 0, F_SETLKW), 0);
  EXPECT_EQ(Flock(second, LOCK_EX), 0);
}

// SQLite takes such a conflict for a live process, and then trusts its mapped index.
TEST_F(LockTest, ASharedLockOfAKilledMountIsNoConflict) {
  const FileDescriptor first = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(first, F_RDLCK, 0, 0), 0);
  // Each reply follows a renewal, so none is in flight at the kill.
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 0), EAGAIN);
  EXPECT_EQ(FindConflict(second).l_type, F_RDLCK);
  first_mount().Kill();
  auto error = std::async(std::launch::async, [&] { return SetRangeLock(second, F_WRLCK, 0, 0); });
  EXPECT_EQ(FindConflict(second).l_type, F_UNLCK);
  EXPECT_EQ(error.get(), 0);
}

TEST_F(LockTest, AnySignalInterruptsAWaitForALock) {
  const FileDescriptor holder = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(holder, F_WRLCK, 0, 0), 0);
  ChildProcess waiter([&] {
    struct sigaction action {};
    action.sa_handler = [](int /*signal*/) {};
    ::sigaction(SIGALRM, &action, nullptr);
    const itimerval timer{.it_interval = {0, 200'000}, .it_value = {0, 200'000}};
    ::setitimer(ITIMER_REAL, &timer, nullptr);
    return SetRangeLock(OpenFile(GetPath("file")), F_WRLCK, 0, 0, F_SETLKW);
  });
  EXPECT_EQ(waiter.Wait(), EINTR);
}

TEST_F(LockTest, AnAbsoluteOffsetInTheInflatedRangeIsLockedAsItIs) {
  const FileDescriptor writer = OpenFile(GetPath("file"));
  const FileDescriptor reader = OpenFile(GetSecondPath("file"), O_RDONLY);
  for (const std::uint64_t offset :
       {kInflationSize, kInflationSize - 1, kInflationSize + kInflationStep / 3}) {
    EXPECT_EQ(SetRangeLock(writer, F_WRLCK, offset, 1), 0);
    EXPECT_EQ(SetRangeLock(reader, F_RDLCK, offset, 1), EAGAIN);
  }
}

TEST_F(LockTest, AnOpenFileLockEndsWithItsLastClose) {
  // The release follows the close, so a stalled machine can delay it beyond the grace period.
  constexpr int kRoundCount = 60;
  int refusal_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    FileDescriptor holder = OpenFile(GetPath("file"));
    const FileDescriptor successor = OpenFile(GetSecondPath("file"));
    ASSERT_EQ(SetRangeLock(holder, F_WRLCK, 0, 0, F_OFD_SETLKW), 0);
    holder = FileDescriptor();
    refusal_count += FindConflict(successor).l_type != F_UNLCK;
  }
  EXPECT_LT(refusal_count, kRoundCount / 4);
}

class InterruptedLockTest : public MountFixture {
 protected:
  // Returns the errno of a call that gets a handled SIGINT while the metadata service is paused.
  int SetLockWithSignal(const FileDescriptor& file, short type) {
    struct sigaction action {};
    struct sigaction old_action {};
    action.sa_handler = [](int /*signal*/) {};
    ::sigaction(SIGINT, &action, &old_action);
    cluster().Pause(Meta(0));
    std::atomic<pid_t> thread_id = 0;
    auto error = std::async(std::launch::async, [&] {
      thread_id = ::gettid();
      return SetRangeLock(file, type, 0, 0);
    });
    EXPECT_TRUE(WaitUntil([&] { return thread_id != 0 && IsWaitingForMount(thread_id); }));
    ::tgkill(::getpid(), thread_id, SIGINT);
    error.wait_for(2s);
    cluster().Resume(Meta(0));
    error.wait();
    ::sigaction(SIGINT, &old_action, nullptr);
    return error.get();
  }
};

TEST_F(InterruptedLockTest, AFailedAcquisitionLeavesTheEarlierLocks) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(file, F_RDLCK, 10, 10), 0);
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 20, 10), 0);
  const int error = SetLockWithSignal(file, F_WRLCK);
  if (error == 0) GTEST_SKIP() << "the service resumed before the mount noticed the signal";
  ASSERT_EQ(error, EINTR);
  // The mount's requests apply in order.
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 20, 10), 0);
  EXPECT_TRUE(WaitUntil([&] { return SetRangeLock(second, F_WRLCK, 30, 0) == 0; }, 30s));
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 10), 0);
  EXPECT_EQ(SetRangeLock(second, F_RDLCK, 10, 10), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 10, 10), EAGAIN);
  EXPECT_EQ(SetRangeLock(second, F_RDLCK, 20, 10), EAGAIN);
  EXPECT_EQ(TryWriteAt(file, 20, "text"), 0);
}

TEST_F(InterruptedLockTest, ADowngradeAndAnUnlockComplete) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 0, 0), 0);
  for (const short type : {F_RDLCK, F_UNLCK}) {
    EXPECT_EQ(SetLockWithSignal(file, type), 0);
    EXPECT_EQ(FindConflict(second).l_type, type);
  }
}

TEST_F(InterruptedLockTest, TheUnlockOfAKilledProcessCompletesAndFencesNobody) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(Flock(file, LOCK_EX), 0);
  cluster().Pause(Meta(0));
  ChildProcess child([&] { return Flock(file, LOCK_UN); });
  EXPECT_TRUE(WaitUntil([&] { return IsWaitingForMount(child.pid()); }));
  EXPECT_EQ(child.Wait(500ms), -1);
  ::kill(child.pid(), SIGKILL);
  child.Wait();
  cluster().Resume(Meta(0));
  EXPECT_EQ(TryWriteAt(OpenFile(GetPath("file")), 0, "text"), 0);
}

class WriteBehindLockTest : public MountFixture {
  Arguments GetMountArguments() const override { return {"--write-behind"}; }
};

TEST_F(WriteBehindLockTest, NoIncrementOfALockedCounterIsLost) {
  constexpr int kProcessCount = 4;
  constexpr int kIncrementCount = 25;
  WriteWholeFile(GetPath("counter"), "0");
  std::list<ChildProcess> processes;
  for (int rank = 0; rank < kProcessCount; ++rank) {
    processes.emplace_back([&] {
      const FileDescriptor file =
          OpenFile(rank % 2 == 0 ? GetPath("counter") : GetSecondPath("counter"));
      for (int index = 0; index < kIncrementCount; ++index) {
        if (SetRangeLock(file, F_WRLCK, 0, 0, F_SETLKW) != 0) return 1;
        WriteAt(file, 0, std::to_string(std::stoi(ReadAt(file, 0, 10)) + 1));
        if (SetRangeLock(file, F_UNLCK, 0, 0) != 0) return 2;
      }
      return 0;
    });
  }
  for (ChildProcess& process : processes) EXPECT_EQ(process.Wait(), 0);
  EXPECT_EQ(ReadWholeFile(GetPath("counter")), std::to_string(kProcessCount * kIncrementCount));
}

class DelayedReleaseTest : public WriteBehindLockTest {
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--lease-duration", "60s"};
  }
};

// The close returns while its release still waits for the buffered write.
TEST_F(DelayedReleaseTest, SparesALockThatFollowsTheClose) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY);
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 0, 2), 0);
  const std::uint32_t home = FindHome("file", 0).index;
  for (const std::uint32_t id : {home + 1, home + 2}) cluster().Pause(Server(id % 3));
  WriteAt(file, 0, GenerateText(64 * kKiB, 1));
  reader = FileDescriptor();
  auto error = std::async(std::launch::async, [&] { return SetRangeLock(file, F_WRLCK, 0, 1); });
  error.wait_for(1s);
  for (const std::uint32_t id : {home + 1, home + 2}) cluster().Resume(Server(id % 3));
  ASSERT_EQ(error.get(), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 1, 1, F_SETLKW), 0);
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 1), EAGAIN);
}

TEST_F(DelayedReleaseTest, AWaitingWriteOutlastsTheReleaseOfTheLockThatFencesIt) {
  const FileDescriptor file = OpenFile(GetSecondPath("file"));
  const FileDescriptor holder = OpenFile(GetSecondPath("file"), O_RDONLY);
  ASSERT_EQ(Flock(holder, LOCK_EX), 0);
  cluster().Pause(Server(0));
  ChildProcess writer([&] { return TryWriteAt(file, 0, GenerateText(256 * kKiB, 1)); });
  EXPECT_EQ(writer.Wait(1s), -1);
  EXPECT_EQ(Flock(holder, LOCK_UN), 0);
  // The mount closes an idle session within 20 s.
  writer.Wait(21s);
  cluster().Resume(Server(0));
  EXPECT_EQ(writer.Wait(), 0);
}

class LockLeaseTest : public MountFixture {
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--lease-duration", "3s"};
  }
};

TEST_F(LockLeaseTest, LocksAreReleasedWhenTheirMountIsKilled) {
  const FileDescriptor first = OpenFile(GetPath("file"));
  ASSERT_EQ(SetRangeLock(first, F_WRLCK, 0, 0), 0);
  WriteAt(first, 0, "holder");
  first_mount().Kill();
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 0, F_SETLKW), 0);
  EXPECT_EQ(TryWriteAt(first, 0, "stale!"), ENOTCONN);
  EXPECT_EQ(ReadAt(second, 0, 100), "holder");
}

TEST_F(LockLeaseTest, AHolderThatLostItsLockCannotWriteUntilItUnlocks) {
  const FileDescriptor first = OpenFile(GetPath("file"));
  const FileDescriptor same_process = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(first, F_WRLCK, 0, 10), 0);
  WriteAt(first, 0, "first");

  first_mount().Pause();
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 10, F_SETLKW), 0);
  WriteAt(second, 0, "second");
  first_mount().Resume();

  EXPECT_EQ(TryWriteAt(first, 0, "stale"), EIO);
  EXPECT_EQ(TryWriteAt(same_process, 0, "stale"), EIO);
  EXPECT_EQ(GetErrno(::ftruncate(first.get(), 0)), EIO);
  EXPECT_EQ(SetRangeLock(first, F_WRLCK, 20, 10), ENOLCK);
  EXPECT_EQ(ChildProcess([&] { return TryWriteAt(OpenFile(GetPath("file")), 6, "+"); }).Wait(), 0);
  EXPECT_EQ(ReadAt(second, 0, 100), "second+");

  EXPECT_EQ(SetRangeLock(first, F_UNLCK, 0, 10), ENOLCK);
  EXPECT_EQ(SetRangeLock(first, F_WRLCK, 20, 10), 0);
  EXPECT_EQ(TryWriteAt(first, 20, "again"), 0);
}

TEST_F(LockLeaseTest, ALostLockFencesEveryChangeThroughAnotherDescriptor) {
  WriteWholeFile(GetPath("source"), "stale");
  const FileDescriptor source = OpenFile(GetPath("source"));
  const FileDescriptor range_locked = OpenFile(GetPath("fcntl"));
  const FileDescriptor file_locked = OpenFile(GetPath("flock"));
  ASSERT_EQ(SetRangeLock(range_locked, F_WRLCK, 0, 0), 0);
  ASSERT_EQ(Flock(file_locked, LOCK_EX), 0);

  first_mount().Pause();
  EXPECT_EQ(SetRangeLock(OpenFile(GetSecondPath("fcntl")), F_WRLCK, 0, 0, F_SETLKW), 0);
  EXPECT_EQ(Flock(OpenFile(GetSecondPath("flock")), LOCK_EX), 0);
  first_mount().Resume();

  for (const std::string name : {"fcntl", "flock"}) {
    SCOPED_TRACE(name);
    WriteWholeFile(GetSecondPath(name), "second");
    const FileDescriptor other = OpenFile(GetPath(name));
    off_t source_offset = 0;
    EXPECT_EQ(GetErrno(::copy_file_range(source.get(), &source_offset, other.get(), nullptr, 5, 0)),
              EIO);
    EXPECT_EQ(TryWriteAt(other, 0, "stale"), EIO);
    EXPECT_EQ(GetErrno(::ftruncate(other.get(), 1)), EIO);
    EXPECT_EQ(GetErrno(::fallocate(other.get(), 0, 0, 100)), EIO);
    EXPECT_EQ(GetErrno(::truncate(GetPath(name).c_str(), 1)), EIO);
    EXPECT_EQ(TryOpen(GetPath(name), O_WRONLY | O_TRUNC), EIO);
    EXPECT_EQ(ReadWholeFile(GetSecondPath(name)), "second");
  }
}

TEST_F(LockLeaseTest, ALostFlockFencesAProcessThatHasInheritedIt) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(Flock(file, LOCK_EX), 0);
  first_mount().Pause();
  EXPECT_EQ(Flock(OpenFile(GetSecondPath("file")), LOCK_EX), 0);
  first_mount().Resume();
  EXPECT_EQ(ChildProcess([&] { return TryWriteAt(OpenFile(GetPath("file")), 0, "stale"); }).Wait(),
            EIO);
}

TEST_F(LockLeaseTest, ALostOpenFileLockFencesAProcessThatHasInheritedIt) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(SetRangeLock(file, F_WRLCK, 0, 0, F_OFD_SETLK), 0);
  first_mount().Pause();
  EXPECT_EQ(SetRangeLock(OpenFile(GetSecondPath("file")), F_WRLCK, 0, 0, F_SETLKW), 0);
  first_mount().Resume();
  EXPECT_EQ(ChildProcess([&] { return TryWriteAt(OpenFile(GetPath("file")), 0, "stale"); }).Wait(),
            EIO);
}

TEST_F(LockLeaseTest, ATruncateDoesNotCommitAfterItsLockIsLost) {
  const RelayedMount holder(cluster());
  const FileDescriptor file = OpenFile(holder.mount.GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  WriteAt(file, 0, "text");
  ASSERT_EQ(Flock(file, LOCK_EX), 0);
  // The truncate gets its last version just after the partition has begun.
  cluster().Pause(Server(0));
  auto error = std::async(std::launch::async, [&] { return GetErrno(::ftruncate(file.get(), 0)); });
  error.wait_for(500ms);
  holder.relay->SetCondition({.blocks_requests = true});
  cluster().Resume(Server(0));
  EXPECT_EQ(Flock(second, LOCK_EX), 0);
  holder.relay->SetCondition({});
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(ReadAt(second, 0, 100), "text");
}

TEST_F(LockLeaseTest, TheLostLockOfAReaderSparesTheMappedStoresOfAnotherProcess) {
  WriteWholeFile(GetPath("file"), "old");
  const FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY);
  ASSERT_EQ(Flock(reader, LOCK_SH), 0);
  first_mount().Pause();
  EXPECT_EQ(Flock(OpenFile(GetSecondPath("file")), LOCK_EX), 0);
  first_mount().Resume();
  ChildProcess writer([&] {
    void* data = ::mmap(nullptr, 3, PROT_WRITE, MAP_SHARED, OpenFile(GetPath("file")).get(), 0);
    if (data == MAP_FAILED) return errno;
    std::memcpy(data, "new", 3);
    return GetErrno(::msync(data, 3, MS_SYNC));
  });
  if (writer.Wait() == ENODEV) GTEST_SKIP() << "the kernel has no shared mappings of direct files";
  EXPECT_EQ(writer.Wait(), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "new");
}

TEST_F(LockLeaseTest, AFenceRejectsCallsThatTheServersOrderAfterTheLease) {
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  WriteAt(second, 0, "------");
  const File file = GetValue(cluster().Connect().Open("/file", {.can_write = true}));
  std::atomic<bool> holds_lock = true;
  const File fenced = file.WithFence([&] { return holds_lock.load(); });
  ASSERT_TRUE(IsOk(fenced.Write(0, AsBytes("first"))));

  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  const std::array operations = {fenced.WriteAsync({{0, AsBytes("stale!")}}),
                                 fenced.TruncateAsync(1), fenced.ExtendAsync(100)};
  holds_lock = false;
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
  for (const Operation& operation : operations) EXPECT_EQ(operation.Wait().status().code(), ENOLCK);
  EXPECT_EQ(ReadAt(second, 0, 100), "first-");
}

// The writer is stopped while it waits for a server, and continues after its lease has expired.
TEST_F(LockLeaseTest, AWriteThatResumesAfterItsLeaseStoresNothing) {
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  ChildProcess writer([&] {
    const FileDescriptor file = OpenFile(GetPath("file"));
    if (SetRangeLock(file, F_WRLCK, 0, 0) != 0) return -1;
    WriteAt(file, 0, "first");
    for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
    return TryWriteAt(file, 0, "stale");
  });
  ASSERT_EQ(writer.Wait(1500ms), -1);
  ::kill(writer.pid(), SIGSTOP);
  first_mount().Pause();
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
  EXPECT_EQ(SetRangeLock(second, F_WRLCK, 0, 0, F_SETLKW), 0);
  ::kill(writer.pid(), SIGCONT);
  first_mount().Resume();
  EXPECT_EQ(writer.Wait(), EIO);
  EXPECT_EQ(ReadAt(second, 0, 100), "first");
}

}  // namespace
}  // namespace stripeflow::test
