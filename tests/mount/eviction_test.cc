#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <deque>
#include <filesystem>
#include <map>
#include <sstream>
#include <thread>

#include "base/scope_exit.h"
#include "base/text_file.h"
#include "mount/support/relayed_mount.h"
#include "mount_protocol/process_tree.h"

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
  for (int job = 0; job < 6; ++job) {
    const TemporaryDirectory directory;
    std::deque<ChildProcess> ranks;
    StartRanks(directory.path(), ranks);
    Subprocess mount({STRIPEFLOW_EXECUTABLE, "mount", "--foreground", directory.path()},
                     {cluster().GetConfigVariable()});
    const ScopeExit unmount([&] { ::umount2(directory.path().c_str(), MNT_FORCE | MNT_DETACH); });
    for (ChildProcess& rank : ranks) ASSERT_EQ(rank.Wait(kRankTimeout), 0);
    mount.SendSignal(SIGTERM);
    EXPECT_TRUE(IsOk(mount.Wait()));
  }
}

// The first write to the result makes the mount give the kernel's inode a new mode.
FileDescriptor OpenChangedFile(const TestMount& mount, const std::string& other_path) {
  FileDescriptor file = OpenFile(mount.GetPath("file"), O_WRONLY | O_CREAT);
  WriteAt(file, 0, "old");
  EXPECT_EQ(::chmod(other_path.c_str(), 0600), 0);
  EXPECT_EQ(GetAttributes(file).st_mode & ALLPERMS, 0600);
  // This expires the kernel's attributes of the root directory.
  WriteWholeFile(mount.GetPath("other"), "");
  EvictDentries(mount);
  return file;
}

int WriteThroughKernel(const FileDescriptor& file) {
  return GetErrno(::syscall(SYS_pwrite64, file.get(), "new", 3, 0));
}

TEST_F(EvictionTest, AWriteAfterAnotherMountsChmodNeedsNoMetadataService) {
  const RelayedMount relayed(cluster());
  const FileDescriptor file = OpenChangedFile(relayed.mount, GetSecondPath("file"));
  relayed.relay->SetCondition(check::kBlockedLink);
  ChildProcess writer([&] { return WriteThroughKernel(file); });
  EXPECT_EQ(writer.Wait(kRankTimeout), 0);
  relayed.relay->SetCondition({});
}

// A known bug: see journal/bugs/mount-waits-for-its-root-directory.md.
TEST_F(EvictionTest, ThatWriteNeedsNoMetadataServiceIfTheMountCannotBeCloned) {
  const TestMount mount(
      cluster(), {},
      {std::filesystem::read_symlink("/proc/self/exe").replace_filename("without_open_tree")});
  const FileDescriptor file = OpenChangedFile(mount, GetSecondPath("file"));
  cluster().Pause(Meta(0));
  // The root directory's attributes may have been cached again, or still be under a lease.
  std::this_thread::sleep_for(500ms);
  ChildProcess writer([&] { return WriteThroughKernel(file); });
  const int result = writer.Wait(1s);
  cluster().Resume(Meta(0));
  EXPECT_EQ(writer.Wait(), 0);
  ExpectKnownFailure(result, /*failure=*/-1, /*success=*/0);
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

std::vector<pid_t> ListThreads(pid_t process_id) {
  std::error_code error;
  return ListNumbers(fmt::format("/proc/{}/task", process_id), error);
}

bool HasThreadWaitingForMount(pid_t process_id) {
  return std::ranges::any_of(ListThreads(process_id), [](pid_t thread_id) {
    // The thread may have exited.
    const Result<std::string> function = ReadTextFile(fmt::format("/proc/{}/wchan", thread_id));
    return function.ok() && *function == "request_wait_answer";
  });
}

// Returns the files through which the mount's children abort its connections, by child.
std::map<pid_t, FileDescriptor> OpenAbortFiles(pid_t mount_id) {
  std::map<pid_t, FileDescriptor> abort_files;
  std::istringstream children(
      GetValue(ReadTextFile(fmt::format("/proc/{0}/task/{0}/children", mount_id))));
  for (pid_t child = 0; children >> child;) {
    const std::string path = fmt::format("/proc/{}/fd/0", child);
    std::error_code error;
    if (std::filesystem::read_symlink(path, error).filename() == "abort")
      abort_files.emplace(child, OpenFile(path, O_WRONLY));
  }
  return abort_files;
}

TEST_F(EvictionTest, AMountThatIsKilledWithItsChildrenExitsDuringAnUpdateOfEvictedPages) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  WriteAt(writer, 0, GenerateText(kMiB, 0));
  for (int round = 0; round < 3; ++round) {
    TestMount mount(cluster(), {});
    const FileDescriptor file = OpenFile(mount.GetPath("file"));
    void* const pages = ::mmap(nullptr, kMiB, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    ASSERT_EQ(::madvise(pages, kMiB, MADV_POPULATE_READ), 0);
    ASSERT_EQ(::madvise(pages, kMiB, MADV_PAGEOUT), 0);
    const auto abort_files = OpenAbortFiles(mount.pid());
    for (const auto& [child, abort_file] : abort_files) ::kill(child, SIGKILL);
    const std::jthread writes([&](const std::stop_token& stop) {
      for (int seed = 1; !stop.stop_requested(); ++seed)
        WriteAt(writer, 0, GenerateText(kMiB, seed));
    });
    // A mount that sends itself no request is killed at any time.
    WaitUntil([&] { return HasThreadWaitingForMount(mount.pid()); }, 500ms, 100us);
    ::kill(mount.pid(), SIGKILL);
    EXPECT_TRUE(
        WaitUntil([&] { return ListThreads(mount.pid()).size() == 1; }, kRankTimeout, 10ms));
    for (const auto& [child, abort_file] : abort_files)
      std::ignore = ::write(abort_file.get(), "1", 1);
    mount.Kill();
    ::munmap(pages, kMiB);
  }
}

// The core dump waits for a thread that waits for the write-back of a page.
TEST_F(EvictionTest, ACrashOfTheMountEndsAWaitingWrite) {
  if (OpenAbortFiles(first_mount().pid()).empty()) GTEST_SKIP() << "it needs fusectl";
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR);
  const ProcessName server = FindHome("file", 0);
  const pid_t mount_id = first_mount().pid();
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  ChildProcess writer([&] {
    auto* page = static_cast<char*>(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, file.get(), 0));
    *page = 'n';
    cluster().Pause(server);
    // The mount first writes the page back, with a thread of its own.
    return ::pwrite(file.get(), "x", 1, 1) < 0 ? 1 : 0;
  });
  // A thread of the mount can also wait for a page before the store, which would get SIGBUS.
  WaitUntilStopped(cluster().FindPid(server).value());
  EXPECT_TRUE(WaitUntil([&] {
    return std::ranges::any_of(ListThreads(mount_id), [](pid_t thread_id) {
      const Result<std::string> function = ReadTextFile(fmt::format("/proc/{}/wchan", thread_id));
      return function.ok() && function->find("folio") != std::string::npos;
    });
  }));
  const rlimit no_core{};
  ::prlimit(mount_id, RLIMIT_CORE, &no_core, nullptr);
  const auto abort_files = OpenAbortFiles(mount_id);
  ::kill(mount_id, SIGABRT);
  EXPECT_EQ(writer.Wait(60s), 1);
  EXPECT_TRUE(WaitUntil([&] { return ListThreads(mount_id).size() == 1; }));
  for (const auto& [child, abort_file] : abort_files)
    std::ignore = ::write(abort_file.get(), "1", 1);
  first_mount().Kill();
  cluster().Resume(server);
}

TEST_F(EvictionTest, ASignalToTheMountsProcessGroupLeavesOutItsAbortProcesses) {
  WriteWholeFile(GetPath("file"), "text");
  const auto abort_files = OpenAbortFiles(first_mount().pid());
  if (abort_files.empty()) GTEST_SKIP() << "it needs the fusectl file system";
  for (const auto& [child, file] : abort_files)
    EXPECT_NE(::getpgid(child), ::getpgid(first_mount().pid()));
}

}  // namespace
}  // namespace stripeflow::test
