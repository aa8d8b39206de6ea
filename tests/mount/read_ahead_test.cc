#include <sched.h>

#include <climits>
#include <filesystem>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class MountReadAheadTest : public MountFixture {
 protected:
  // Alternates between small sequential reads and overwrites of the next bytes by `writer_path`.
  void ExpectReadsToFollow(const std::string& writer_path) {
    constexpr std::size_t kReadSize = kKiB;
    for (int round = 0; round < 3; ++round) {
      const std::string name = fmt::format("/file{}", round);
      std::string text = GenerateText(kMiB, round);
      WriteWholeFile(GetSecondPath(name), text);
      // Servers lease only a file that has not just changed.
      std::this_thread::sleep_for(150ms);
      const FileDescriptor reader = OpenFile(GetPath(name), O_RDONLY);
      for (std::size_t offset = 0; offset < 300 * kReadSize; offset += kReadSize) {
        FileDescriptor writer;
        if (offset % (100 * kReadSize) == 90 * kReadSize) {
          writer = OpenFile(writer_path + name);
          WriteAt(writer, static_cast<off_t>(offset), "written");
          text.replace(offset, 7, "written");
        }
        ASSERT_TRUE(ReadAt(reader, static_cast<off_t>(offset), kReadSize) ==
                    text.substr(offset, kReadSize))
            << "offset=" << offset;
      }
    }
  }
};

TEST_F(MountReadAheadTest, ASequentialReaderSeesEachWriteOfAnotherMount) {
  ExpectReadsToFollow(GetSecondPath(""));
}

TEST_F(MountReadAheadTest, ASequentialReaderSeesEachWriteOfItsOwnMount) {
  ExpectReadsToFollow(GetPath(""));
}

// Counts the threads of `pid` that have SCHED_IDLE, or fewer CPUs than its first thread.
int CountRestrictedThreads(pid_t pid) {
  const auto count_cpus = [](pid_t thread_id) {
    cpu_set_t cpus;
    return ::sched_getaffinity(thread_id, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : INT_MAX;
  };
  int count = 0;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    const pid_t thread_id = std::stoi(task.path().filename());
    if (::sched_getscheduler(thread_id) == SCHED_IDLE || count_cpus(thread_id) < count_cpus(pid)) {
      ++count;
    }
  }
  return count;
}

TEST_F(MountReadAheadTest, ALoneReaderHoldsAThreadOfTheMountOnlyWhileItReads) {
  if (::geteuid() != 0) GTEST_SKIP() << "the mount needs CAP_SYS_NICE";
  const std::string text = GenerateText(kMiB, 1);
  WriteWholeFile(GetSecondPath("file"), text);
  // The preload library leaves the reads of such a descriptor to the kernel.
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR);
  const FileDescriptor log = OpenFile(GetPath("log"), O_WRONLY | O_CREAT | O_APPEND);
  std::jthread reader([&](const std::stop_token& stop) {
    for (std::size_t offset = 0; !stop.stop_requested(); offset = (offset + kKiB) % kMiB) {
      ASSERT_TRUE(ReadAt(file, static_cast<off_t>(offset), kKiB) == text.substr(offset, kKiB));
    }
  });
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(
        WaitUntil([&] { return CountRestrictedThreads(first_mount().pid()) != 0; }, 2min, 1ms));
    WriteAt(log, 0, "x");
  }
  reader = {};
  EXPECT_TRUE(WaitUntil([&] { return CountRestrictedThreads(first_mount().pid()) == 0; }));
  EXPECT_EQ(ReadWholeFile(GetPath("log")), "xxx");
}

class WriteBehindReadAheadTest : public MountReadAheadTest {
  Arguments GetMountArguments() const override { return {"--write-behind"}; }
};

TEST_F(WriteBehindReadAheadTest, ASequentialReaderSeesEachBufferedWrite) {
  ExpectReadsToFollow(GetPath(""));
}

}  // namespace
}  // namespace stripeflow::test
