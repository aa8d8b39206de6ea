#include <grp.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <thread>

#include "base/scope_exit.h"
#include "cluster/cluster_monitor.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "tools/parallel.h"

namespace stripeflow::test {
namespace {

constexpr uid_t kUser = 60'001;
constexpr gid_t kGroup = 60'002;
constexpr gid_t kSupplementaryGroup = 60'003;

class PermissionTest : public MountFixture {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
    MountFixture::SetUp();
  }

  static int RunAsUser(const std::function<int()>& function) {
    return ChildProcess([&] {
             const bool is_changed = ::setgroups(1, &kSupplementaryGroup) == 0 &&
                                     ::setgid(kGroup) == 0 && ::setuid(kUser) == 0;
             return is_changed ? function() : -1;
           })
        .Wait();
  }
  static int OpenAsUser(const std::string& path, int flags) {
    return RunAsUser([&] { return TryOpen(path, flags); });
  }
};

TEST_F(PermissionTest, ModeAndOwnerDecideAccessOnEveryMount) {
  const std::string path = GetPath("file");
  const std::string second_path = GetSecondPath("file");
  WriteWholeFile(second_path, "text");
  EXPECT_EQ(OpenAsUser(path, O_RDONLY), 0);
  EXPECT_EQ(OpenAsUser(path, O_WRONLY), EACCES);
  EXPECT_EQ(RunAsUser([&] { return GetErrno(::truncate(path.c_str(), 0)); }), EACCES);
  EXPECT_EQ(RunAsUser([&] { return GetErrno(::chmod(path.c_str(), 0666)); }), EPERM);
  ASSERT_EQ(::chmod(second_path.c_str(), 0660), 0);
  EXPECT_EQ(OpenAsUser(path, O_RDONLY), EACCES);
  ASSERT_EQ(::chown(second_path.c_str(), 0, kSupplementaryGroup), 0);
  EXPECT_EQ(OpenAsUser(path, O_RDWR), 0);

  ASSERT_EQ(::mkdir(GetSecondPath("directory").c_str(), 0755), 0);
  EXPECT_EQ(OpenAsUser(GetPath("directory/file"), O_CREAT), EACCES);
  WriteWholeFile(GetSecondPath("directory/file"), "text");
  EXPECT_EQ(OpenAsUser(GetPath("directory/file"), O_RDONLY), 0);
  ASSERT_EQ(::chmod(GetSecondPath("directory").c_str(), 0700), 0);
  EXPECT_EQ(OpenAsUser(GetPath("directory/file"), O_RDONLY), EACCES);
}

// The kernel discards the reply to a lookup if it has applied an older one meanwhile.
TEST_F(PermissionTest, AnotherMountsChangeOfADirectoryAppliesDuringCreates) {
  const std::string directory = GetSecondPath("directory");
  ASSERT_EQ(::mkdir(directory.c_str(), 0755), 0);
  const std::jthread creator([&](const std::stop_token& stop) {
    for (int index = 0; !stop.stop_requested(); ++index) {
      OpenFile(GetPath(fmt::format("directory/root-{}", index)));
    }
  });
  std::array<std::jthread, 4> walkers;
  for (std::jthread& walker : walkers) {
    walker = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) GetAttributes(GetPath("directory"));
    });
  }
  std::jthread([&] {
    for (int round = 0; round < 40; ++round) {
      const bool is_allowed = round % 2 == 0;
      ASSERT_EQ(::chmod(directory.c_str(), is_allowed ? 0777 : 0755), 0);
      ::setfsuid(kUser);
      const std::string path = GetPath(fmt::format("directory/user-{}", round));
      EXPECT_EQ(TryOpen(path, O_CREAT), is_allowed ? 0 : EACCES);
      ::setfsuid(0);
    }
  }).join();
}

// Each write that completes makes the kernel discard the attributes that it is waiting for.
TEST_F(PermissionTest, AnotherMountsChangeOfModeAppliesDuringWrites) {
  const std::string path = GetPath("file");
  const FileDescriptor file = OpenFile(path);
  std::array<std::jthread, 8> writers;
  for (std::jthread& writer : writers) {
    writer = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) ::syscall(SYS_pwrite64, file.get(), "-", 1, 0);
    });
  }
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(::chmod(GetSecondPath("file").c_str(), 0666), 0);
    ASSERT_EQ(OpenAsUser(path, O_RDWR), 0);
    ASSERT_EQ(::chmod(GetSecondPath("file").c_str(), 0644), 0);
    ASSERT_EQ(RunAsUser([&] { return GetErrno(::access(path.c_str(), W_OK)); }), EACCES);
    ASSERT_EQ(::chmod(GetSecondPath("file").c_str(), 0600), 0);
    const auto truncate = [&] { return GetErrno(::truncate(path.c_str(), 1)); };
    ASSERT_EQ(round % 2 == 0 ? OpenAsUser(path, O_RDONLY) : RunAsUser(truncate), EACCES);
  }
}

// The kernel checks the owner by its lookup alone.
TEST_F(PermissionTest, ADirectorysNewOwnerCanChangeItsModeOnAnotherMount) {
  const std::string path = GetPath("directory");
  ASSERT_EQ(::mkdir(path.c_str(), 0755), 0);
  GetAttributes(path);
  ASSERT_EQ(::chown(GetSecondPath("directory").c_str(), kUser, kGroup), 0);
  EXPECT_EQ(RunAsUser([&] { return GetErrno(::chmod(path.c_str(), 0700)); }), 0);
}

// The kernel checks the sticky bit against the file that its lookup found.
TEST_F(PermissionTest, AnotherUserCannotRemoveAFileThatJustAppearedInAStickyDirectory) {
  const std::string source = GetSecondPath("source");
  const std::string target = GetSecondPath("target");
  const std::jthread other_user([&](const std::stop_token& stop) {
    ::setfsuid(kUser);
    while (!stop.stop_requested()) {
      TryOpen(source, O_CREAT);
      if (::rename(source.c_str(), target.c_str()) == 0) ::unlink(target.c_str());
    }
  });
  std::jthread([&] {
    ::setfsuid(kUser + 1);
    const std::string path = GetPath("target");
    for (int created_count = 0; created_count < 100;) {
      if (TryOpen(path, O_CREAT | O_EXCL) != 0) continue;
      ++created_count;
      std::this_thread::sleep_for(5ms);
      ASSERT_EQ(GetErrno(::unlink(path.c_str())), 0);
    }
  }).join();
}

TEST_F(PermissionTest, AFormerOwnerCannotChangeTheModeThroughAnOpenDescriptor) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const auto change_mode = [&] { return GetErrno(::fchmod(file.get(), 0666)); };
  ASSERT_EQ(::fchown(file.get(), kUser, kGroup), 0);
  EXPECT_EQ(RunAsUser(change_mode), 0);
  ASSERT_EQ(::chown(GetSecondPath("file").c_str(), 0, 0), 0);
  ASSERT_EQ(::chmod(GetSecondPath("file").c_str(), 0600), 0);
  EXPECT_EQ(RunAsUser(change_mode), EPERM);
}

TEST_F(PermissionTest, AUserWithoutTheKeyOwnsAndWritesItsFiles) {
  const std::string directory = GetPath("directory");
  std::filesystem::create_directory(directory);
  ASSERT_EQ(::chown(directory.c_str(), 0, kSupplementaryGroup), 0);
  ASSERT_EQ(::chmod(directory.c_str(), S_ISGID | S_ISVTX | 0777), 0);
  WriteWholeFile(directory + "/of_root", "");
  const std::string text = GenerateText(3 * kMiB, 1);
  EXPECT_EQ(RunAsUser([&] {
              WriteWholeFile(directory + "/file", text);
              if (ReadWholeFile(directory + "/file") != text) return 0;
              return GetErrno(::unlink((directory + "/of_root").c_str()));
            }),
            EPERM);
  const struct stat attributes = GetAttributes(GetSecondPath("directory/file"));
  EXPECT_EQ(attributes.st_uid, kUser);
  EXPECT_EQ(attributes.st_gid, kSupplementaryGroup);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("directory/file")) == text);
}

TEST_F(PermissionTest, AWriteByAnotherUserClearsTheSetUserIdBit) {
  WriteWholeFile(GetPath("program"), "text");
  ASSERT_EQ(::chmod(GetPath("program").c_str(), S_ISUID | 0777), 0);
  EXPECT_EQ(RunAsUser([&] { return TryWriteAt(OpenFile(GetPath("program")), 0, "x"); }), 0);
  EXPECT_EQ(GetAttributes(GetSecondPath("program")).st_mode & ALLPERMS, 0777);
}

TEST_F(PermissionTest, AUsersChangeClearsTheBitsThatAnotherMountHasSetSinceTheOpen) {
  WriteWholeFile(GetPath("source"), "text");
  const FileDescriptor source = OpenFile(GetPath("source"), O_RDONLY);
  const std::function<bool(int)> changes[] = {
      [](int file) { return ::pwrite(file, "x", 1, 0) == 1; },
      [](int file) { return ::write(file, "x", 1) == 1; },
      [](int file) { return ::flock(file, LOCK_EX) == 0 && ::pwrite(file, "x", 1, 0) == 1; },
      [](int file) { return ::ftruncate(file, 1) == 0; },
      [](int file) { return ::fallocate(file, 0, 0, kMiB) == 0; },
      [&](int file) {
        off_t offset = 0;
        return ::copy_file_range(source.get(), &offset, file, nullptr, 1, 0) == 1;
      }};
  for (const auto& change : changes) {
    const std::string name = std::to_string(&change - changes);
    for (const bool is_root : {true, false}) {
      WriteWholeFile(GetSecondPath(name), "text");
      ASSERT_EQ(::chmod(GetSecondPath(name).c_str(), 0777), 0);
      // The second description of a file writes from another shard.
      const FileDescriptor first_file = OpenFile(GetPath(name), O_WRONLY);
      const FileDescriptor file = OpenFile(GetPath(name), O_WRONLY | (name == "1" ? O_APPEND : 0));
      ASSERT_EQ(::chmod(GetSecondPath(name).c_str(), 06777), 0);
      const auto run = [&] { return change(file.get()) ? 0 : errno; };
      EXPECT_EQ(is_root ? run() : RunAsUser(run), 0) << name;
      EXPECT_EQ(GetAttributes(GetSecondPath(name)).st_mode & ALLPERMS, is_root ? 06777 : 0777)
          << name;
    }
  }
}

TEST_F(PermissionTest, ChownAndAUsersTruncateByPathClearThePrivilegeBits) {
  const std::string path = GetPath("file");
  const auto truncate_file = [&] { return GetErrno(::truncate(path.c_str(), 1)); };
  const auto get_mode_after = [&](const std::function<int()>& change) {
    EXPECT_EQ(::chmod(GetSecondPath("file").c_str(), 06777), 0);
    EXPECT_EQ(change(), 0);
    return GetAttributes(GetSecondPath("file")).st_mode & ALLPERMS;
  };
  WriteWholeFile(path, "text");
  EXPECT_EQ(get_mode_after(truncate_file), 06777);
  EXPECT_EQ(get_mode_after([&] { return RunAsUser(truncate_file); }), 0777);
  EXPECT_EQ(get_mode_after([&] { return OpenAsUser(path, O_WRONLY | O_TRUNC); }), 0777);
  EXPECT_EQ(get_mode_after([&] { return ::chown(path.c_str(), -1, -1); }), 0777);
  EXPECT_EQ(get_mode_after([&] { return ::chown(path.c_str(), kUser, -1); }), 0777);
  ASSERT_EQ(::unlink(path.c_str()), 0);
  ASSERT_EQ(::mkdir(path.c_str(), 0755), 0);
  EXPECT_EQ(get_mode_after([&] { return ::chown(path.c_str(), -1, kGroup); }), 06777);
}

TEST_F(PermissionTest, AnOwnerThatAnotherHostHasSetCanChangeAnOpenFile) {
  for (const int flags : {O_RDONLY, O_RDWR, O_WRONLY | O_APPEND}) {
    const std::string name = "file" + std::to_string(flags);
    SCOPED_TRACE(name);
    WriteWholeFile(GetSecondPath(name), "text");
    const FileDescriptor file = OpenFile(GetPath(name), flags);
    const timespec times[] = {{1000, 0}, {1000, 0}};
    const std::function<int()> changes[] = {
        [&] { return GetErrno(::fchmod(file.get(), 0600)); },
        [&] { return GetErrno(::fchown(file.get(), -1, kSupplementaryGroup)); },
        [&] { return GetErrno(::futimens(file.get(), times)); }};
    for (const auto& change : changes) {
      SCOPED_TRACE(&change - changes);
      ASSERT_EQ(::chown(GetSecondPath(name).c_str(), kUser, -1), 0);
      EXPECT_EQ(RunAsUser(change), 0);
      ASSERT_EQ(::chown(GetSecondPath(name).c_str(), 0, -1), 0);
      EXPECT_EQ(RunAsUser(change), EPERM);
    }
  }
}

TEST_F(PermissionTest, OnlyAUserOutsideItsGroupClearsTheSetGroupIdBitOfADataFile) {
  const std::string path = GetPath("file");
  const std::string second_path = GetSecondPath("file");
  WriteWholeFile(second_path, "text");
  const FileDescriptor file = OpenFile(path, O_WRONLY);
  const std::function<int()> changes[] = {
      [&] { return TryWriteAt(file, 0, "x"); },
      [&] { return TryWriteAt(file, 0, std::string(kMiB, 'x')); },
      [&] { return GetErrno(::ftruncate(file.get(), 1)); },
      [&] { return GetErrno(::truncate(path.c_str(), 1)); }};
  for (const auto& change : changes) {
    SCOPED_TRACE(&change - changes);
    ASSERT_EQ(::chown(second_path.c_str(), 0, kSupplementaryGroup), 0);
    ASSERT_EQ(::chmod(second_path.c_str(), 02666), 0);
    EXPECT_EQ(RunAsUser(change), 0);
    EXPECT_EQ(GetAttributes(second_path).st_mode & ALLPERMS, 02666);
    ASSERT_EQ(::chown(second_path.c_str(), 0, 0), 0);
    EXPECT_EQ(change(), 0);
    EXPECT_EQ(GetAttributes(second_path).st_mode & ALLPERMS, 02666);
    EXPECT_EQ(RunAsUser(change), 0);
    EXPECT_EQ(GetAttributes(second_path).st_mode & ALLPERMS, 0666);
  }
  ASSERT_EQ(::chown(second_path.c_str(), kUser, 0), 0);
  ASSERT_EQ(::chmod(second_path.c_str(), 02666), 0);
  EXPECT_EQ(RunAsUser([&] { return GetErrno(::chown(path.c_str(), -1, kGroup)); }), 0);
  EXPECT_EQ(GetAttributes(second_path).st_mode & ALLPERMS, 0666);
}

TEST_F(PermissionTest, ClearingThePrivilegeBitsKeepsAConcurrentChmod) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"), O_RDONLY);
  ASSERT_EQ(::fchown(other.get(), kUser, kGroup), 0);
  const std::function<long()> changes[] = {[&] { return ::pwrite(file.get(), "x", 1, 0); },
                                           [&] { return ::ftruncate(file.get(), 1); },
                                           [&] { return ::fallocate(file.get(), 0, 0, kMiB); },
                                           [&] { return ::fchown(file.get(), -1, kGroup); }};
  for (const auto& change : changes) {
    Duration change_time = 2ms;
    for (int index = 0; index < 40; ++index) {
      ASSERT_EQ(::fchmod(file.get(), 06777), 0);
      const Duration delay = change_time * (index % 10) / 20;
      std::jthread user([&] {
        ::setfsuid(kUser);
        const auto start_time = std::chrono::steady_clock::now();
        EXPECT_EQ(GetErrno(change()), 0);
        change_time = std::chrono::steady_clock::now() - start_time;
      });
      std::this_thread::sleep_for(delay);
      ASSERT_EQ(::fchmod(other.get(), 0600), 0);
      user.join();
      EXPECT_EQ(GetAttributes(other).st_mode & ALLPERMS, 0600) << "change=" << &change - changes;
    }
  }
}

TEST_F(PermissionTest, ABufferedWriteClearsTheBitsThatAnotherMountHasSetSinceTheOpen) {
  const TestMount mount(cluster(), {"--write-behind"});
  const FileDescriptor file = OpenFile(mount.GetPath("program"));
  ASSERT_EQ(::chmod(GetPath("program").c_str(), 06777), 0);
  const auto write_and_read_bits = [&] {
    if (TryWriteAt(file, 0, "text") != 0) return -1;
    return (GetAttributes(GetPath("program")).st_mode & (S_ISUID | S_ISGID)) != 0 ? 1 : 0;
  };
  EXPECT_EQ(RunAsUser(write_and_read_bits), 0);
}

TEST_F(PermissionTest, AWriteThatNeverReturnsClearsTheBitsBeforeItStoresData) {
  const TestMount mount(cluster(), {"--stripe-size", "64KiB"});
  WriteWholeFile(mount.GetPath("program"), std::string(128 * kKiB, 'o'));
  const FileDescriptor file = OpenFile(mount.GetPath("program"), O_WRONLY);
  const FileDescriptor reader = OpenFile(GetPath("program"), O_RDONLY);
  const auto monitor = GetValue(ClusterMonitor::Create(cluster().GetConfigPath()));
  const LookupRequest lookup{.path = {.base = GetAttributes(reader).st_ino}};
  ASSERT_EQ(::chmod(GetPath("program").c_str(), 06777), 0);
  const pid_t server_pid = cluster().FindPid(FindHome("program", 1)).value();
  ::kill(server_pid, SIGSTOP);
  const ScopeExit resume([&] { ::kill(server_pid, SIGCONT); });
  const std::string data(128 * kKiB, 'n');
  const ChildProcess writer([&] { return ::setuid(kUser) == 0 ? TryWriteAt(file, 0, data) : -1; });
  ASSERT_TRUE(WaitUntil([&] { return ReadAt(reader, 0, 1) == "n"; }));
  EXPECT_EQ(GetValue(monitor->CallMeta(lookup, 1min)).mode, 0777);
}

TEST_F(PermissionTest, AWriteClearsTheSetUserIdBitThatAClientHasSetBeforeManyAppends) {
  WriteWholeFile(GetSecondPath("program"), "text");
  const FileDescriptor file = OpenFile(GetPath("program"), O_WRONLY);
  ASSERT_TRUE(IsOk(cluster().Connect().SetAttributes("/program", {.mode = 04777})));
  const FileDescriptor log = OpenFile(GetSecondPath("program"), O_WRONLY | O_APPEND);
  for (int index = 0; index < 20; ++index) ASSERT_EQ(::write(log.get(), "a", 1), 1);
  EXPECT_EQ(RunAsUser([&] { return TryWriteAt(file, 0, "x"); }), 0);
  EXPECT_EQ(GetAttributes(GetSecondPath("program")).st_mode & ALLPERMS, 0777);
}

TEST_F(PermissionTest, AnotherMountsChangeOfModeAppliesToAFileThatLeftTheMountsTable) {
  constexpr int kOtherFileCount = 2200;
  const TestMount mount(cluster(), {"--threads", "1"});
  const Client client = cluster().Connect();
  ASSERT_TRUE(IsOk(RunInParallel(kOtherFileCount, /*thread_count=*/64, [&](std::size_t index) {
    return client.Open(fmt::format("/{}", index), {.can_write = true, .creates = true}).status();
  })));
  WriteWholeFile(GetPath("file"), "public");
  ASSERT_EQ(::chmod(GetPath("file").c_str(), 0666), 0);
  const FileDescriptor reference = OpenFile(mount.GetPath("file"), O_PATH);
  ASSERT_EQ(::chmod(GetPath("file").c_str(), 0600), 0);
  WriteWholeFile(GetPath("file"), "secret");
  for (int index = 0; index < kOtherFileCount; ++index) {
    GetAttributes(mount.GetPath(std::to_string(index)));
  }
  EXPECT_EQ(OpenAsUser(fmt::format("/proc/self/fd/{}", reference.get()), O_RDWR), EACCES);
}

TEST_F(PermissionTest, TheKernelDecidesOnTheCapabilitiesOfACallerThatTheMountCannotSee) {
  TestMount mount(cluster(), {}, {"unshare", "--pid", "--fork", "--kill-child"});
  WriteWholeFile(GetPath("file"), "text");
  ASSERT_EQ(::chmod(GetPath("file").c_str(), 0600), 0);
  EXPECT_EQ(OpenAsUser(mount.GetPath("file"), O_RDONLY), EACCES);
  const auto read_with_capability = [&] {
    return RunCommand({"setpriv", fmt::format("--reuid={}", kUser), "--inh-caps=+dac_read_search",
                       "--ambient-caps=+dac_read_search", "cat", mount.GetPath("file")});
  };
  EXPECT_TRUE(IsOk(read_with_capability()));
  {
    // The writes make the kernel discard replies with the new mode.
    const FileDescriptor file = OpenFile(mount.GetPath("file"));
    const std::jthread writer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) WriteAt(file, 0, "t");
    });
    for (int round = 0; round < 10; ++round) {
      EXPECT_EQ(::chmod(GetPath("file").c_str(), 0644), 0);
      EXPECT_EQ(OpenAsUser(mount.GetPath("file"), O_RDONLY), 0);
      EXPECT_EQ(::chmod(GetPath("file").c_str(), 0600), 0);
      EXPECT_EQ(OpenAsUser(mount.GetPath("file"), O_RDONLY), EACCES);
      EXPECT_TRUE(IsOk(read_with_capability()));
    }
  }
  // The death of such a mount with an open file would fail the jobs of concurrent tests.
  GetAttributes(mount.GetPath("file"));
  EXPECT_TRUE(IsOk(RunCommand({"fusermount3", "-u", "-z", mount.path()})));
  mount.Kill();
}

}  // namespace
}  // namespace stripeflow::test
