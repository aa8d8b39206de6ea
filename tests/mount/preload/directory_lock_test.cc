#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <deque>
#include <fstream>

#include "mount/preload/preload_fixture.h"
#include "mount_protocol/directory_lock_ioctl.h"

namespace stripeflow::test {
namespace {

class DirectoryLockTest : public MountFixture {
 protected:
  FileDescriptor OpenFirst() const { return OpenFile(GetPath("."), O_RDONLY); }
  FileDescriptor OpenSecond() const { return OpenFile(GetSecondPath("."), O_RDONLY); }
};

int Lock(const FileDescriptor& directory, int operation) {
  return GetErrno(::flock(directory.get(), operation));
}

TEST_F(DirectoryLockTest, ALockExcludesOtherMountsUntilItsUnlockOrLastClose) {
  FileDescriptor first = OpenFirst();
  const FileDescriptor second = OpenSecond();
  ASSERT_EQ(Lock(first, LOCK_EX), 0);
  EXPECT_EQ(Lock(second, LOCK_SH | LOCK_NB), EWOULDBLOCK);
  EXPECT_EQ(GetErrno(::syscall(SYS_flock, OpenFirst().get(), LOCK_SH | LOCK_NB)), EWOULDBLOCK);
  // The failed call has left no lock in its kernel.
  EXPECT_EQ(GetErrno(::syscall(SYS_flock, OpenSecond().get(), LOCK_EX | LOCK_NB)), 0);
  ASSERT_EQ(Lock(first, LOCK_SH), 0);
  EXPECT_EQ(Lock(second, LOCK_SH | LOCK_NB), 0);
  EXPECT_EQ(Lock(second, LOCK_UN), 0);
  ASSERT_EQ(Lock(first, LOCK_EX | LOCK_NB), 0);
  FileDescriptor duplicate(::dup(first.get()));
  first = {};
  EXPECT_EQ(Lock(second, LOCK_EX | LOCK_NB), EWOULDBLOCK);
  duplicate = {};
  EXPECT_EQ(Lock(second, LOCK_EX), 0);
}

TEST_F(DirectoryLockTest, HoldersOnTwoMountsUpgradeOneAtATime) {
  WriteWholeFile(GetPath("count"), "");
  std::deque<ChildProcess> holders;
  for (int index = 0; index < 4; ++index) {
    holders.emplace_back([this, is_first = index % 2 == 0] {
      const std::string path = is_first ? GetPath("count") : GetSecondPath("count");
      for (int round = 0; round < 10; ++round) {
        const FileDescriptor directory = is_first ? OpenFirst() : OpenSecond();
        if (Lock(directory, LOCK_SH) != 0 || Lock(directory, LOCK_EX) != 0) return 1;
        WriteWholeFile(path, ReadWholeFile(path) + "x");
      }
      return 0;
    });
  }
  for (ChildProcess& holder : holders) EXPECT_EQ(holder.Wait(5min), 0);
  EXPECT_EQ(ReadWholeFile(GetPath("count")).size(), 40);
}

TEST_F(DirectoryLockTest, AKilledWaiterLeavesNoLockOnItsInheritedDescriptor) {
  const FileDescriptor holder = OpenFirst();
  const FileDescriptor inherited = OpenSecond();
  ASSERT_EQ(Lock(holder, LOCK_SH), 0);
  ChildProcess waiter([&] { return Lock(inherited, LOCK_EX); });
  const std::string call_path = fmt::format("/proc/{}/syscall", waiter.pid());
  const std::string command = fmt::format(" {:#x} ", kWaitForDirectoryLockIoctl);
  ASSERT_TRUE(WaitUntil([&] {
    std::string call;
    std::getline(std::ifstream(call_path), call);
    return call.find(command) != std::string::npos;
  }));
  ::kill(waiter.pid(), SIGKILL);
  waiter.Wait();
  EXPECT_EQ(Lock(OpenSecond(), LOCK_SH | LOCK_NB), 0);
}

TEST_F(DirectoryLockTest, OnlyAHandlerWithoutRestartEndsAWait) {
  const FileDescriptor holder = OpenFirst();
  ASSERT_EQ(Lock(holder, LOCK_EX), 0);
  const auto wait_with_signals = [this](int flags) {
    for (int signal = 1; signal < NSIG; ++signal) std::signal(signal, SIG_DFL);
    struct sigaction action {};
    action.sa_handler = [](int /*signal*/) {};
    action.sa_flags = flags;
    ::sigaction(SIGALRM, &action, nullptr);
    const FileDescriptor directory = OpenSecond();
    const itimerval timer{{.tv_usec = 200'000}, {.tv_usec = 200'000}};
    ::setitimer(ITIMER_REAL, &timer, nullptr);
    return Lock(directory, LOCK_EX);
  };
  EXPECT_EQ(ChildProcess([&] { return wait_with_signals(0); }).Wait(), EINTR);
  ChildProcess waiter([&] { return wait_with_signals(SA_RESTART); });
  EXPECT_EQ(waiter.Wait(1s), -1);
  ASSERT_EQ(Lock(holder, LOCK_UN), 0);
  EXPECT_EQ(waiter.Wait(), 0);
}

}  // namespace
}  // namespace stripeflow::test
