// The library leaves its process as it would be without it.

#include <sched.h>
#include <sys/time.h>

#include <filesystem>

#include "mount/preload/preload_fixture.h"

namespace stripeflow::test {
namespace {

using ProcessTest = PreloadFixture;

constexpr std::size_t kStateSize = 64 * kKiB;
std::array<char, kStateSize> state;
int state_descriptor = -1;

void StartAlarm(void (*handler)(int), std::chrono::microseconds interval) {
  std::signal(SIGALRM, handler);
  const itimerval timer{.it_interval = {0, interval.count()}, .it_value = {0, interval.count()}};
  ::setitimer(ITIMER_REAL, &timer, nullptr);
}

bool WriteAtEnd(std::span<const char> data) {
  const off_t offset = ::lseek(state_descriptor, 0, SEEK_END);
  return ::pwrite(state_descriptor, data.data(), data.size(), offset) == std::ssize(data);
}

bool WriteState() { return WriteAtEnd(state); }

TEST_F(ProcessTest, ASignalHandlerWritesWhileItsThreadIsInMalloc) {
  for (int trial = 0; trial < 20; ++trial) {
    ChildProcess child([&] {
      state_descriptor = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_TRUNC).Release();
      // Even trials make the handler's write the first call of the process.
      if (trial % 2 == 1 && !WriteState()) return 1;
      StartAlarm([](int /*signal*/) { ::_exit(WriteState() ? 0 : 2); }, 5ms);
      std::array<std::string, 64> blocks;
      for (std::size_t index = 0;; ++index) {
        blocks[index % blocks.size()] = std::string(2000 + index * 37 % 30'000, 'x');
      }
    });
    ASSERT_EQ(child.Wait(), 0);
    EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, (1 + trial % 2) * kStateSize);
  }
}

TEST_F(ProcessTest, ASignalHandlerNeverSeesHalfAWrite) {
  state.fill('x');
  for (int trial = 0; trial < 10; ++trial) {
    ChildProcess child([&] {
      state_descriptor = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_TRUNC).Release();
      StartAlarm([](int /*signal*/) { ::_exit(WriteState() ? 0 : 2); }, 10ms + trial * 1ms);
      const std::string text(9 * kMiB, 'y');
      while (WriteAtEnd(text)) continue;
      return 1;
    });
    ASSERT_EQ(child.Wait(), 0);
    const std::string contents = ReadWholeFile(GetSecondPath("file"));
    EXPECT_EQ(contents.find_first_not_of('y'), contents.size() - kStateSize);
    EXPECT_EQ(contents.size() % (9 * kMiB), kStateSize);
  }
}

TEST_F(ProcessTest, TheProcessStaysSingleThreaded) {
  ChildProcess child([&] {
    const FileDescriptor file = OpenFile(GetPath("file"));
    WriteAt(file, 0, GenerateText(9 * kMiB, 1));
    // Like a new user namespace, this is refused to a process with several threads.
    if (::unshare(CLONE_THREAD) != 0) return 11;
    return static_cast<int>(
        std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}));
  });
  EXPECT_EQ(child.Wait(), 1);
}

TEST_F(ProcessTest, AProcessInItsOwnNamespacesUsesSharedMemory) {
  if (::geteuid() != 0) GTEST_SKIP() << "namespaces need root";
  const std::string text = GenerateText(5 * kMiB, 1);
  ChildProcess child([&] {
    if (::unshare(CLONE_NEWIPC | CLONE_NEWNET | CLONE_NEWPID) != 0) return 1;
    return ChildProcess([&] {
             ResetKernelTransferSize();
             WriteWholeFile(GetPath("file"), text);
             return GetKernelTransferSize() < kMaxIncidentalSize ? 0 : 2;
           })
        .Wait();
  });
  EXPECT_EQ(child.Wait(), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

}  // namespace
}  // namespace stripeflow::test
