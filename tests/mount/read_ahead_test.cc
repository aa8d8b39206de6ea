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

TEST_F(MountReadAheadTest, AReaderWithLargeCallsSeesEachChangeOfEitherMount) {
  for (const std::size_t call_size : {128 * kKiB + 1, kMiB, 3 * kMiB - 1}) {
    for (const std::string& writer_path : {GetPath("file"), GetSecondPath("file")}) {
      SCOPED_TRACE(fmt::format("call_size={} writer_path={}", call_size, writer_path));
      std::string text = GenerateText(8 * call_size + 5, call_size);
      ::unlink(writer_path.c_str());
      WriteWholeFile(GetSecondPath("file"), text);
      std::this_thread::sleep_for(300ms);
      const FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY);
      std::string data(call_size, '?');
      for (std::size_t offset = 0; offset < text.size(); offset += call_size) {
        if (offset == 6 * call_size) {
          const FileDescriptor writer = OpenFile(writer_path);
          WriteAt(writer, static_cast<off_t>(offset + call_size / 2), "written");
          text.replace(offset + call_size / 2, 7, "written");
          text.resize(text.size() - 9);
          ASSERT_EQ(::ftruncate(writer.get(), std::ssize(text)), 0);
        }
        const std::string expected = text.substr(offset, call_size);
        ASSERT_EQ(::read(reader.get(), data.data(), call_size), std::ssize(expected));
        ASSERT_TRUE(data.starts_with(expected)) << "offset=" << offset;
      }
    }
  }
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
