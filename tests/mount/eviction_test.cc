#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <deque>
#include <filesystem>
#include <sstream>
#include <thread>

#include "base/scope_exit.h"
#include "base/text_file.h"
#include "mount/support/relayed_mount.h"

// The mount's own system calls on its files, whatever the kernel has evicted.
namespace stripeflow::test {
namespace {

class EvictionTest : public MountFixture {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "a remount needs root";
    MountFixture::SetUp();
  }
};

// It frees the unused dentries and inodes of this file system alone, as memory pressure does.
void EvictDentries(const TestMount& mount) {
  EXPECT_EQ(GetErrno(::mount(nullptr, mount.path().c_str(), nullptr,
                             MS_REMOUNT | MS_NOSUID | MS_NODEV | MS_NOATIME, nullptr)),
            0);
}

// Each rank locks the root directory for its open, and then makes the mount change the inode.
void StartRanks(const std::string& mount_point, std::deque<ChildProcess>& ranks) {
  const std::string path = mount_point + "/checkpoint";
  for (int rank = 0; rank < 16; ++rank) {
    ranks.emplace_back([&] {
      const FileDescriptor mount_table = OpenFile("/proc/self/mounts", O_RDONLY);
      for (pollfd change{mount_table.get(), POLLPRI}; !IsMounted(mount_point);)
        ::poll(&change, 1, -1);
      const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT, 0644));
      if (::pwrite(file.get(), "x", 1, rank) != 1 || ::lseek(file.get(), 0, SEEK_END) <= rank)
        return 1;
      return ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    });
  }
}

// Without the hidden mount, a deadlock lasts 30 s.
constexpr Duration kRankTimeout = 25s;

TEST_F(EvictionTest, RanksOpenASharedFileInTheRootDirectoryDuringEvictions) {
  const std::jthread evictions([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) EvictDentries(first_mount());
  });
  for (int job = 0; job < 10; ++job) {
    std::deque<ChildProcess> ranks;
    StartRanks(first_mount().path(), ranks);
    for (ChildProcess& rank : ranks) ASSERT_EQ(rank.Wait(kRankTimeout), 0);
  }
  EXPECT_EQ(ReadWholeFile(GetSecondPath("checkpoint")), std::string(16, 'x'));
}

TEST_F(EvictionTest, RanksOpenASharedFileWhileTheMountStarts) {
  WriteWholeFile(GetPath("checkpoint"), "");
  for (int job = 0; job < 10; ++job) {
    const TemporaryDirectory directory;
    std::deque<ChildProcess> ranks;
    StartRanks(directory.path(), ranks);
    Subprocess mount(
        {STRIPEFLOW_EXECUTABLE, "mount", "--foreground", "--threads", "2", directory.path()},
        {cluster().GetConfigVariable()});
    const ScopeExit unmount([&] { ::umount2(directory.path().c_str(), MNT_FORCE | MNT_DETACH); });
    for (ChildProcess& rank : ranks) ASSERT_EQ(rank.Wait(kRankTimeout), 0);
    mount.SendSignal(SIGTERM);
    EXPECT_TRUE(IsOk(mount.Wait()));
  }
}

TEST_F(EvictionTest, AWriteAfterAnotherMountsChmodNeedsNoMetadataService) {
  const RelayedMount relayed(cluster());
  const FileDescriptor file = OpenFile(relayed.mount.GetPath("file"), O_WRONLY | O_CREAT);
  WriteAt(file, 0, "old");
  ASSERT_EQ(::chmod(GetSecondPath("file").c_str(), 0600), 0);
  // This expires the kernel's attributes of the root directory.
  WriteWholeFile(relayed.mount.GetPath("other"), "");
  ASSERT_EQ(GetAttributes(file).st_mode & ALLPERMS, 0600);
  EvictDentries(relayed.mount);
  relayed.relay->SetCondition(check::kBlockedLink);
  ChildProcess writer([&] { return GetErrno(::syscall(SYS_pwrite64, file.get(), "new", 3, 0)); });
  EXPECT_EQ(writer.Wait(kRankTimeout), 0);
  relayed.relay->SetCondition({});
}

TEST_F(EvictionTest, TheMountExitsAfterAnUnmount) {
  TestMount mount(cluster(), {});
  WriteWholeFile(mount.GetPath("file"), "text");
  // A close returns before the kernel has released the file.
  ASSERT_TRUE(WaitUntil([&] { return ::umount2(mount.path().c_str(), 0) == 0; }));
  const std::string path = fmt::format("/proc/{}/status", mount.pid());
  EXPECT_TRUE(
      WaitUntil([&] { return GetValue(ReadTextFile(path)).find("zombie") != std::string::npos; }));
}

// Returns the files through which the mount's children would abort its connections.
std::vector<FileDescriptor> KillAbortProcesses(pid_t mount_id) {
  std::vector<FileDescriptor> abort_files;
  std::istringstream children(
      GetValue(ReadTextFile(fmt::format("/proc/{0}/task/{0}/children", mount_id))));
  for (pid_t child = 0; children >> child;) {
    if (GetValue(ReadTextFile(fmt::format("/proc/{}/comm", child))) != "sf-fuse-abort\n") continue;
    abort_files.push_back(OpenFile(fmt::format("/proc/{}/fd/0", child), O_WRONLY));
    ::kill(child, SIGKILL);
  }
  return abort_files;
}

TEST_F(EvictionTest, AMountThatIsKilledWithItsChildrenExitsDuringAnUpdateOfEvictedPages) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  WriteAt(writer, 0, GenerateText(kMiB, 0));
  for (int round = 0; round < 5; ++round) {
    TestMount mount(cluster(), {});
    const FileDescriptor file = OpenFile(mount.GetPath("file"));
    void* const pages = ::mmap(nullptr, kMiB, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    ASSERT_EQ(::madvise(pages, kMiB, MADV_POPULATE_READ), 0);
    ASSERT_EQ(::madvise(pages, kMiB, MADV_PAGEOUT), 0);
    const std::vector<FileDescriptor> abort_files = KillAbortProcesses(mount.pid());
    const auto count_threads = [path = fmt::format("/proc/{}/task", mount.pid())] {
      return std::ranges::distance(std::filesystem::directory_iterator(path));
    };
    std::atomic<int> write_count = 0;
    const std::jthread writes([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) WriteAt(writer, 0, GenerateText(kMiB, ++write_count));
    });
    EXPECT_TRUE(WaitUntil([&] { return write_count > 2; }, 1min, 10ms));
    ::kill(mount.pid(), SIGKILL);
    EXPECT_TRUE(WaitUntil([&] { return count_threads() == 1; }, kRankTimeout, 10ms));
    for (const FileDescriptor& abort_file : abort_files)
      std::ignore = ::write(abort_file.get(), "1", 1);
    mount.Kill();
    ::munmap(pages, kMiB);
  }
}

}  // namespace
}  // namespace stripeflow::test
