// A mount's waiters for a lock share their requests, but none waits longer than it must.

#include <sys/syscall.h>

#include <csignal>
#include <list>
#include <thread>

#include "base/text_file.h"
#include "mount/support/counted_calls.h"
#include "mount/support/file_helpers.h"

namespace stripeflow::test {
namespace {

class LockQueueTest : public CountedCallsFixture {
 protected:
  // Returns once the process waits in a lock call. It exits when it has had the lock.
  ChildProcess& StartWaiter(const std::string& path, off_t start, off_t size) {
    const auto lock_range = [&] {
      const FileDescriptor file = OpenFile(path);
      const int error = SetRangeLock(file, F_WRLCK, start, size, F_SETLKW);
      return error != 0 ? error : SetRangeLock(file, F_UNLCK, start, size);
    };
    ChildProcess& waiter = waiters_.emplace_back(lock_range);
    EXPECT_TRUE(WaitUntil([&] { return IsWaitingForLock(waiter.pid()); }));
    return waiter;
  }
  static bool IsWaitingForLock(pid_t thread_id) {
    return GetValue(ReadTextFile(fmt::format("/proc/{}/syscall", thread_id)))
        .starts_with(fmt::format("{} ", SYS_fcntl));
  }

  std::list<ChildProcess> waiters_;
};

TEST_F(LockQueueTest, AHandoverCostsAFewRequestsWithAnyNumberOfWaiters) {
  constexpr int kWaiterCount = 60;
  const FileDescriptor holder = OpenFile(GetPath("file"));
  ASSERT_EQ(SetRangeLock(holder, F_WRLCK, 1000, 1), 0);
  // The ranges differ, as with data sieving.
  for (int index = 0; index < kWaiterCount; ++index)
    StartWaiter(index % 2 == 0 ? GetPath("file") : GetSecondPath("file"), 900 + index, 200);
  ASSERT_EQ(SetRangeLock(holder, F_UNLCK, 0, 0), 0);
  for (ChildProcess& waiter : waiters_) EXPECT_EQ(waiter.Wait(), 0);
  EXPECT_LE(GetCallCount("set_lock"), 6 * kWaiterCount);
}

TEST_F(LockQueueTest, AWaiterPassesAnEarlierOneThatAnotherLockBlocks) {
  const FileDescriptor holder = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(holder, F_WRLCK, 0, 100), 0);
  ChildProcess& first = StartWaiter(GetPath("file"), 0, 100);
  ChildProcess& second = StartWaiter(GetPath("file"), 0, 10);
  ChildProcess& third = StartWaiter(GetPath("file"), 20, 10);
  ASSERT_EQ(SetRangeLock(holder, F_UNLCK, 20, 10), 0);
  EXPECT_EQ(third.Wait(), 0);
  ASSERT_EQ(SetRangeLock(holder, F_UNLCK, 0, 10), 0);
  EXPECT_EQ(second.Wait(), 0);
  ASSERT_EQ(SetRangeLock(holder, F_UNLCK, 0, 0), 0);
  EXPECT_EQ(first.Wait(), 0);
}

TEST_F(LockQueueTest, TheNextWaiterReplacesAKilledOne) {
  const FileDescriptor holder = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(holder, F_WRLCK, 0, 0), 0);
  ChildProcess& first = StartWaiter(GetPath("file"), 0, 0);
  ChildProcess& second = StartWaiter(GetPath("file"), 0, 0);
  ::kill(first.pid(), SIGKILL);
  ASSERT_EQ(first.Wait(), 128 + SIGKILL);
  ASSERT_EQ(SetRangeLock(holder, F_UNLCK, 0, 0), 0);
  EXPECT_EQ(second.Wait(), 0);
}

TEST_F(LockQueueTest, AnUpgradePassesTheWaitersThatItsOwnerBlocks) {
  const FileDescriptor upgrader = OpenFile(GetPath("file"));
  const FileDescriptor reader = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(SetRangeLock(upgrader, F_RDLCK, 0, 0), 0);
  ASSERT_EQ(SetRangeLock(reader, F_RDLCK, 0, 0), 0);
  ChildProcess& writer = StartWaiter(GetPath("file"), 0, 0);
  ASSERT_TRUE(WaitUntil([&] { return GetCallCount("set_lock") >= 3; }));
  const std::jthread release([&] {
    std::this_thread::sleep_for(500ms);
    EXPECT_EQ(SetRangeLock(reader, F_UNLCK, 0, 0), 0);
  });
  EXPECT_EQ(SetRangeLock(upgrader, F_WRLCK, 0, 0, F_SETLKW), 0);
  ASSERT_EQ(SetRangeLock(upgrader, F_UNLCK, 0, 0), 0);
  EXPECT_EQ(writer.Wait(), 0);
}

}  // namespace
}  // namespace stripeflow::test
