#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/time.h>

#include <array>
#include <filesystem>
#include <thread>

#include "base/scope_exit.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

constexpr int kCallCount = 160;

class PathRaceTest : public MountFixture {
 protected:
  // Each thread replaces the name "target" with files from `create`, through the second mount.
  std::vector<std::jthread> StartReplacing(const std::function<void(const std::string&)>& create) {
    const auto replace = [this, create](int index) {
      const std::string source = GetSecondPath(fmt::format("sources-{}/source", index));
      create(source);
      EXPECT_EQ(GetErrno(::rename(source.c_str(), GetSecondPath("target").c_str())), 0);
    };
    std::vector<std::jthread> threads;
    for (int index = 0; index < 3; ++index) {
      EXPECT_EQ(::mkdir(GetSecondPath(fmt::format("sources-{}", index)).c_str(), 0755), 0);
      replace(index);
      threads.emplace_back([=](const std::stop_token& stop) {
        while (!stop.stop_requested()) replace(index);
      });
    }
    return threads;
  }
};

TEST_F(PathRaceTest, ALockFileIsCreatedAndUnlinkedOnTwoMounts) {
  std::vector<std::jthread> threads;
  for (const int flags : {0, O_TRUNC, O_APPEND}) {
    for (const std::string& path : {GetPath("lock"), GetSecondPath("lock")}) {
      threads.emplace_back([=] {
        for (int call = 0; call < kCallCount; ++call) {
          ASSERT_EQ(TryOpen(path, O_WRONLY | O_CREAT | flags), 0);
          ASSERT_THAT(GetErrno(::unlink(path.c_str())), ::testing::AnyOf(0, ENOENT));
        }
      });
    }
  }
}

TEST_F(PathRaceTest, CallsOnANameThatIsAlwaysReplacedSucceed) {
  const auto threads =
      StartReplacing([](const std::string& path) { WriteWholeFile(path, "contents"); });
  const std::string path = GetPath("target");
  std::array<std::jthread, 2> callers;
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      for (int call = 0; call < kCallCount / 4; ++call) {
        ASSERT_EQ(GetAttributes(path).st_size, 8);
        ASSERT_EQ(TryOpen(path, O_RDONLY), 0);
        ASSERT_EQ(GetErrno(::access(path.c_str(), W_OK)), 0);
        ASSERT_EQ(GetErrno(::chmod(path.c_str(), 0640)), 0);
        ASSERT_EQ(GetErrno(::utimes(path.c_str(), nullptr)), 0);
        ASSERT_EQ(GetErrno(::truncate(path.c_str(), 8)), 0);
      }
    });
  }
}

TEST_F(PathRaceTest, ASymlinkThatIsAlwaysReplacedIsFollowed) {
  WriteWholeFile(GetPath("file"), "contents");
  const auto threads = StartReplacing(
      [](const std::string& path) { EXPECT_EQ(GetErrno(::symlink("file", path.c_str())), 0); });
  for (int call = 0; call < kCallCount; ++call) {
    ASSERT_EQ(TryOpen(GetPath("target"), O_RDONLY), 0);
  }
}

// The kernel checks no permission for a file that a create request returns.
TEST_F(PathRaceTest, ACreateNeverOpensAnotherUsersPrivateFile) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  ASSERT_EQ(::chmod(GetPath("").c_str(), 0777), 0);
  std::vector<std::jthread> threads;
  for (const uid_t uid : {60'001, 60'002, 60'003, 60'004}) {
    threads.emplace_back([uid, path = uid % 2 == 0 ? GetPath("lock") : GetSecondPath("lock")] {
      ::setfsuid(uid);
      for (int call = 0; call < kCallCount; ++call) {
        const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT, 0600));
        ASSERT_THAT(GetErrno(file.get()), ::testing::AnyOf(0, EACCES));
        struct statx status {};
        if (file.is_valid()) {
          ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID, &status),
                    0);
          ASSERT_EQ(status.stx_uid, uid);
        }
        ::unlink(path.c_str());
      }
    });
  }
}

// The parameter says whether the mounts have ptrace access to the test.
class RenameRaceTest : public MountFixture, public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    ::prctl(PR_SET_DUMPABLE, GetParam() ? 1 : 0);
  }
  void TearDown() override { ::prctl(PR_SET_DUMPABLE, 1); }
  Arguments GetMountLauncher() const override {
    if (GetParam() || ::geteuid() != 0) return {};
    return {"setpriv", "--bounding-set", "-sys_ptrace"};
  }

  // The second mount renames the file of this thread's last lookup to `name`.
  void RenameAfterLookup(const std::string& name) {
    WriteWholeFile(GetSecondPath("old"), "text");
    char byte = 0;
    ASSERT_EQ(GetErrno(::readlink(GetPath("old").c_str(), &byte, 1)), EINVAL);
    std::filesystem::rename(GetSecondPath("old"), GetSecondPath(name));
    // The next path walk then needs no getattr request, which would rule a rename out.
    std::jthread([&] { GetAttributes(GetPath("")); }).join();
  }

  // `index` selects the second mount's delay, as a fraction of `rename_time`, which is updated.
  void ExpectOneRenameToSucceed(const std::string& source, const std::string& target, int index,
                                Duration& rename_time) {
    std::array<int, 2> errors{};
    std::jthread second([&, delay = rename_time * (index % 20) / 20] {
      std::this_thread::sleep_for(delay);
      errors[1] = GetErrno(::rename(GetSecondPath(source).c_str(), GetSecondPath(target).c_str()));
    });
    const auto start_time = std::chrono::steady_clock::now();
    errors[0] = GetErrno(::rename(GetPath(source).c_str(), GetPath(target).c_str()));
    rename_time = std::chrono::steady_clock::now() - start_time;
    second.join();
    ASSERT_THAT(errors, ::testing::UnorderedElementsAre(0, ENOENT)) << source;
    ASSERT_EQ(GetAttributes(GetPath(target)).st_ino, GetAttributes(GetSecondPath(target)).st_ino);
  }
};

INSTANTIATE_TEST_SUITE_P(PtraceAccess, RenameRaceTest, ::testing::Bool());

TEST_P(RenameRaceTest, OneOfTwoRenamesOfTheSameSourceToTheSameTargetSucceeds) {
  Duration rename_time = 5ms;
  for (int index = 0; index < kCallCount; ++index) {
    const std::string source = fmt::format("{}.queued", index);
    const bool repeats_name = index % 3 == 0;
    if (repeats_name) std::filesystem::create_directory(GetPath(std::to_string(index)));
    const std::string target =
        repeats_name ? fmt::format("{0}/{0}", index) : fmt::format("{}.claimed", index);
    if (index % 2 == 0) {
      WriteWholeFile(GetPath(source), "");
    } else {
      ASSERT_EQ(::mkdir(GetPath(source).c_str(), 0755), 0);
    }
    ASSERT_NO_FATAL_FAILURE(ExpectOneRenameToSucceed(source, target, index, rename_time));
  }
}

class HiddenRenameRaceTest : public RenameRaceTest {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "a PID namespace needs root";
    MountFixture::SetUp();
  }
  // The launcher passes no signal on.
  void TearDown() override {
    if (IsSkipped()) return;
    EXPECT_TRUE(IsOk(RunCommand({"fusermount3", "-u", first_mount().path()})));
    // A mount namespace that another process has created meanwhile has a copy of the mount, which
    // only this detaches.
    EXPECT_EQ(::rmdir(first_mount().path().c_str()), 0);
  }
  Arguments GetMountLauncher() const override {
    return {"unshare", "--pid", "--fork", "--kill-child"};
  }
};

TEST_F(HiddenRenameRaceTest, OneOfTwoRenamesOfTheSameSourceToTheSameTargetSucceeds) {
  Duration rename_time = 5ms;
  for (int index = 0; index < kCallCount; ++index) {
    const std::string source = fmt::format("{}.queued", index);
    WriteWholeFile(GetSecondPath(source), "");
    ASSERT_NO_FATAL_FAILURE(
        ExpectOneRenameToSucceed(source, fmt::format("{}.claimed", index), index, rename_time));
  }
}

TEST_F(HiddenRenameRaceTest, CallsFindAFileThatWasRenamedSinceItsLookup) {
  const std::vector<std::function<int(const char*)>> calls = {
      [](const char* path) { return TryOpen(path, O_RDWR); },
      [](const char* path) { return GetErrno(::chmod(path, 0600)); },
      [](const char* path) { return GetErrno(::truncate(path, 0)); },
      [&](const char* path) { return GetErrno(::link(path, GetPath("link").c_str())); },
      [](const char* path) { return GetErrno(::unlink(path)); }};
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const std::string name = std::to_string(index);
    WriteWholeFile(GetSecondPath("old"), "text");
    GetAttributes(GetPath("old"));
    std::filesystem::rename(GetSecondPath("old"), GetSecondPath(name));
    EXPECT_EQ(calls[index](GetPath(name).c_str()), 0) << index;
  }
  std::filesystem::create_directories(GetSecondPath("old/child"));
  GetAttributes(GetPath("old"));
  std::filesystem::rename(GetSecondPath("old"), GetSecondPath("moved"));
  EXPECT_EQ(TryOpen(GetPath("moved/child"), O_RDONLY), 0);
  const auto check_reference = [&](const std::string& name) {
    const FileDescriptor reference(::open(GetPath(name).c_str(), O_PATH));
    struct stat attributes {};
    return GetErrno(::fstat(reference.get(), &attributes));
  };
  std::filesystem::rename(GetPath("moved"), GetPath("moved-here"));
  EXPECT_EQ(check_reference("moved-here"), 0);
  std::filesystem::rename(GetSecondPath("moved-here"), GetSecondPath("moved-elsewhere"));
  ExpectKnownFailure(check_reference("moved-elsewhere"), /*failure=*/ESTALE, /*success=*/0);
}

TEST_F(PathRaceTest, ADirectoryIsFoundAfterAnotherMountHasMovedItOutOfABusyOne) {
  for (const char* name : {"old", "new"}) ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  const std::jthread creator([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      EXPECT_EQ(GetErrno(::symlink("target", GetPath("old/link").c_str())), 0);
      EXPECT_EQ(GetErrno(::unlink(GetPath("old/link").c_str())), 0);
    }
  });
  for (int index = 0; index < kCallCount / 4; ++index) {
    const std::string source = fmt::format("old/{}", index);
    const std::string target = fmt::format("new/{}", index);
    ASSERT_EQ(::mkdir(GetPath(source).c_str(), 0755), 0);
    ASSERT_EQ(::mkdir(GetPath(source + "/child").c_str(), 0755), 0);
    ASSERT_EQ(::rename(GetSecondPath(source).c_str(), GetSecondPath(target).c_str()), 0);
    ASSERT_EQ(TryOpen(GetPath(target + "/child"), O_RDONLY), 0);
  }
}

std::string ReadKernelPath(const FileDescriptor& descriptor) {
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get()));
}

TEST_F(PathRaceTest, AnOpenDirectoryCanBeRenamedAfterAnotherMountHasMovedIt) {
  for (const char* name : {"old", "old/job", "new"}) {
    ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  }
  const FileDescriptor directory = OpenFile(GetPath("old/job"), O_RDONLY);
  for (const char* target : {"new/job", "job", "new/renamed", "old/renamed"}) {
    ASSERT_EQ(::rename(GetSecondPath("old/job").c_str(), GetSecondPath(target).c_str()), 0);
    ASSERT_EQ(GetErrno(::rename(GetPath(target).c_str(), GetPath("old/job").c_str())), 0) << target;
    EXPECT_EQ(ReadKernelPath(directory), GetPath("old/job"));
  }
}

TEST_F(PathRaceTest, TheParentOfAnOpenDirectoryFollowsAMoveByAnotherMount) {
  for (const char* name : {"old", "old/job", "old/job/step"}) {
    ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  }
  for (const char* name : {"other", "other/new"}) {
    ASSERT_EQ(::mkdir(GetSecondPath(name).c_str(), 0755), 0);
  }
  const FileDescriptor directory = OpenFile(GetPath("old/job/step"), O_RDONLY);
  ASSERT_EQ(::rename(GetSecondPath("old/job").c_str(), GetSecondPath("other/new/job").c_str()), 0);
  // The documented age of a directory's attributes.
  std::this_thread::sleep_for(100ms);
  struct stat parent {};
  ASSERT_EQ(::fstatat(directory.get(), "../..", &parent, 0), 0);
  EXPECT_EQ(parent.st_ino, GetAttributes(GetSecondPath("other/new")).st_ino);
  EXPECT_EQ(ReadKernelPath(directory), GetPath("other/new/job/step"));
}

TEST_P(RenameRaceTest, ARenameWorksInADirectoryThatWasRenamedSinceItsLookup) {
  ASSERT_EQ(::mkdir(GetPath("old").c_str(), 0755), 0);
  WriteWholeFile(GetPath("old/old"), "text");
  GetAttributes(GetPath("old"));
  ASSERT_EQ(::rename(GetSecondPath("old").c_str(), GetSecondPath("new").c_str()), 0);
  EXPECT_EQ(GetErrno(::rename(GetPath("new/old").c_str(), GetPath("new/new").c_str())), 0);
}

TEST_P(RenameRaceTest, OtherCallsFindAFileThatWasRenamedSinceItsLookup) {
  WriteWholeFile(GetSecondPath("file"), "text");
  ASSERT_EQ(::symlink("file", GetSecondPath("link").c_str()), 0);
  ASSERT_EQ(::mkdir(GetSecondPath("directory").c_str(), 0755), 0);
  const std::function<int(const char*)> calls[] = {
      [](const char* path) { return TryOpen(path, O_RDONLY); },
      [](const char* path) { return GetErrno(::access(path, R_OK)); },
      [](const char* path) { return GetErrno(::chmod(path, 0700)); },
      [](const char* path) { return GetErrno(::utimes(path, nullptr)); },
      [](const char* path) { return GetAttributes(path).st_mode != 0 ? 0 : EIO; }};
  const std::string new_path = GetPath("new");
  for (const char* name : {"file", "link", "directory"}) {
    for (const auto& call : calls) {
      ASSERT_EQ(TryOpen(GetPath(name), O_PATH | O_NOFOLLOW), 0);
      std::filesystem::rename(GetSecondPath(name), GetSecondPath("new"));
      EXPECT_EQ(call(new_path.c_str()), 0) << name << ", index=" << &call - calls;
      std::filesystem::rename(GetSecondPath("new"), GetSecondPath(name));
    }
  }
  // The kernel does not repeat an open with O_PATH.
  ASSERT_EQ(GetAttributes(GetPath("file")).st_size, 4);
  std::filesystem::rename(GetSecondPath("file"), GetSecondPath("new"));
  EXPECT_EQ(GetAttributes(OpenFile(new_path, O_PATH)).st_size, 4);
}

TEST_P(RenameRaceTest, CallsWithoutARepetitionFindAFileThatWasRenamedSinceItsLookup) {
  const FileDescriptor inotify(::inotify_init1(IN_CLOEXEC));
  const std::function<int(const std::string&)> calls[] = {
      [](const std::string& path) { return ::link(path.c_str(), (path + ".link").c_str()); },
      [&](const std::string& path) {
        return std::min(::inotify_add_watch(inotify.get(), path.c_str(), IN_MODIFY), 0);
      },
      [](const std::string& path) {
        struct stat attributes {};
        return ::fstat(OpenFile(path, O_PATH).get(), &attributes);
      }};
  for (int index = 0; index < 60; ++index) {
    const std::string name = std::to_string(index);
    // The kernel then revalidates the new name before it looks it up.
    if (index % 2 == 0) WriteWholeFile(GetPath(name), "");
    RenameAfterLookup(name);
    EXPECT_EQ(GetErrno(calls[index % 3](GetPath(name))), 0) << "index=" << index;
  }
}

TEST_P(RenameRaceTest, MkdirFindsAFileThatWasRenamedSinceItsLookup) {
  int error = EEXIST;
  for (int index = 0; index < 20 && error == EEXIST; ++index) {
    const std::string name = std::to_string(index);
    RenameAfterLookup(name);
    error = GetErrno(::mkdir(GetPath(name).c_str(), 0755));
  }
  // A known bug: see journal/bugs/mkdir-after-remote-rename-is-stale.md.
  if (!GetParam()) return ExpectKnownFailure(error, /*failure=*/ESTALE, /*success=*/EEXIST);
  EXPECT_EQ(error, EEXIST);
}

// The first mount's kernel has an outdated entry of the target, and so looks it up twice.
TEST_P(RenameRaceTest, OneOfTwoRenamesOntoAReplacedFileSucceeds) {
  Duration rename_time = 5ms;
  for (int index = 0; index < kCallCount; ++index) {
    const std::string source = fmt::format("{}.queued", index);
    const std::string target = fmt::format("{}.claimed", index);
    WriteWholeFile(GetPath(target), "");
    WriteWholeFile(GetSecondPath(source), "");
    std::filesystem::rename(GetSecondPath(source), GetSecondPath(target));
    WriteWholeFile(GetSecondPath(source), "");
    ASSERT_NO_FATAL_FAILURE(ExpectOneRenameToSucceed(source, target, index, rename_time));
  }
}

TEST_P(RenameRaceTest, OneOfTwoRenamesOntoAnExistingFileSucceeds) {
  Duration rename_time = 5ms;
  for (int index = 0; index < kCallCount; ++index) {
    for (const char* name : {"queued", "claimed"}) WriteWholeFile(GetPath(name), "");
    ASSERT_NO_FATAL_FAILURE(ExpectOneRenameToSucceed("queued", "claimed", index, rename_time));
  }
}

// Moves the working directory through `other_root`, and expects getcwd to follow it in `root`.
void ExpectWorkingDirectoryToFollowMoves(const std::string& root, const std::string& other_root) {
  for (const char* name : {"/old/job", "/new"}) std::filesystem::create_directories(root + name);
  const ScopeExit restore_directory(
      [path = std::filesystem::current_path()] { std::filesystem::current_path(path); });
  std::filesystem::current_path(root + "/old/job");
  std::filesystem::rename(other_root + "/old/job", other_root + "/new/job");
  // The documented age of a directory's attributes.
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(GetAttributes("..").st_ino, GetAttributes(other_root + "/new").st_ino);
  std::array<char, PATH_MAX> buffer{};
  EXPECT_STREQ(::getcwd(buffer.data(), buffer.size()), (root + "/new/job").c_str());

  std::filesystem::rename(other_root + "/new/job", other_root + "/job");
  EXPECT_EQ(GetErrno(::rename((root + "/job").c_str(), (root + "/old/job").c_str())), 0);
  EXPECT_STREQ(::getcwd(buffer.data(), buffer.size()), (root + "/old/job").c_str());
}

TEST_F(PathRaceTest, GetcwdFollowsAMoveByAnotherMount) {
  ASSERT_EQ(::mkdir(GetPath("tree").c_str(), 0755), 0);
  ExpectWorkingDirectoryToFollowMoves(GetPath("tree"), GetSecondPath("tree"));
}

TEST_F(PathRaceTest, GetcwdFollowsAMoveAfterTheMountHasLeftItsMountPoint) {
  if (::geteuid() != 0) GTEST_SKIP() << "mounting needs root";
  const TestMount mount(cluster(), {});
  const TemporaryDirectory directory;
  const std::string root = directory.GetPath("mount point");
  ASSERT_EQ(::mkdir(root.c_str(), 0755), 0);
  ASSERT_EQ(::mkdir(mount.GetPath("tree").c_str(), 0755), 0);
  // Unlike MS_MOVE, this also works below a shared mount.
  ASSERT_EQ(::mount(mount.path().c_str(), root.c_str(), nullptr, MS_BIND, nullptr), 0);
  const ScopeExit unmount([&] { ::umount2(root.c_str(), MNT_DETACH); });
  ASSERT_EQ(::umount2(mount.path().c_str(), MNT_DETACH), 0);
  ExpectWorkingDirectoryToFollowMoves(root + "/tree", GetSecondPath("tree"));
}

TEST_F(PathRaceTest, AMovedDirectoryCanBeRenamedIfTheMountCannotWalkItsPath) {
  if (::geteuid() != 0) GTEST_SKIP() << "unmounting needs root";
  const TestMount mount(cluster(), {});
  for (const char* name : {"old", "old/job", "new", "done"}) {
    ASSERT_EQ(::mkdir(mount.GetPath(name).c_str(), 0755), 0);
  }
  const FileDescriptor root = OpenFile(mount.path(), O_RDONLY);
  ASSERT_EQ(::umount2(mount.path().c_str(), MNT_DETACH), 0);
  ASSERT_EQ(::rename(GetSecondPath("old/job").c_str(), GetSecondPath("new/job").c_str()), 0);
  EXPECT_EQ(GetErrno(::renameat(root.get(), "new/job", root.get(), "done/job")), 0);
}

// The parameter says whether each file is created again, instead of renamed back.
class BusyDirectoryTest : public MountFixture, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(CreatesFiles, BusyDirectoryTest, ::testing::Bool());

// The mount must move the directory's name, for which it needs the lock of those renames.
TEST_P(BusyDirectoryTest, RenamesOutOfADirectoryDoNotKeepItsOldParent) {
  for (const char* name : {"0", "0/job", "1", "output"}) {
    ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  }
  const FileDescriptor job = OpenFile(GetPath("0/job"), O_RDONLY);
  const FileDescriptor output = OpenFile(GetPath("output"), O_RDONLY);
  std::vector<std::jthread> threads;
  for (const char* name : {"a", "b", "c", "d"}) {
    WriteWholeFile(GetPath("0/job/") + name, "");
    threads.emplace_back([&, name](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_EQ(GetErrno(::renameat(job.get(), name, output.get(), name)), 0);
        const int result = GetParam()
                               ? FileDescriptor(::openat(job.get(), name, O_CREAT, 0644)).get()
                               : ::renameat(output.get(), name, job.get(), name);
        ASSERT_EQ(GetErrno(result), 0);
      }
    });
  }
  for (int index = 0; index < 4; ++index) {
    const std::string parent = GetSecondPath(std::to_string(1 - index % 2));
    std::filesystem::rename(GetSecondPath(fmt::format("{}/job", index % 2)), parent + "/job");
    std::this_thread::sleep_for(200ms);
    struct stat found {};
    ASSERT_EQ(::fstatat(job.get(), "..", &found, 0), 0);
    EXPECT_EQ(found.st_ino, GetAttributes(parent).st_ino);
  }
}

TEST_F(PathRaceTest, ADirectoryStaysLiveIfItsOldNameIsReused) {
  for (const char* name : {"current", "next"}) ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  const FileDescriptor directory = OpenFile(GetPath("current"), O_RDONLY);
  ASSERT_EQ(::rename(GetSecondPath("current").c_str(), GetSecondPath("previous").c_str()), 0);
  ASSERT_EQ(::rename(GetPath("next").c_str(), GetPath("current").c_str()), 0);
  ASSERT_EQ(::chmod(GetSecondPath("previous").c_str(), 0700), 0);
  EXPECT_TRUE(WaitUntil([&] { return GetAttributes(directory).st_mode == (S_IFDIR | 0700); }, 20s));
}

}  // namespace
}  // namespace stripeflow::test
