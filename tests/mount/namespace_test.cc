#include <dirent.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <set>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "tools/parallel.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;
using NamespaceTest = MountFixture;

int Rename(const std::string& source, const std::string& target, unsigned flags = 0) {
  return GetErrno(::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
}

TEST_F(NamespaceTest, ChangesAreVisibleOnTheOtherMountAtOnce) {
  EXPECT_EQ(TryOpen(GetSecondPath("directory/file"), O_RDONLY), ENOENT);
  fs::create_directory(GetPath("directory"));
  WriteWholeFile(GetPath("directory/file"), "first");
  EXPECT_EQ(ReadWholeFile(GetSecondPath("directory/file")), "first");

  WriteWholeFile(GetPath("replacement"), "the second");
  ASSERT_EQ(Rename(GetPath("replacement"), GetPath("directory/file")), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("directory/file")), "the second");

  ASSERT_EQ(Rename(GetPath("directory"), GetPath("moved")), 0);
  EXPECT_FALSE(fs::exists(GetSecondPath("directory")));
  fs::create_symlink("moved/file", GetPath("link"));
  EXPECT_EQ(fs::read_symlink(GetSecondPath("link")), "moved/file");
  EXPECT_EQ(GetAttributes(GetSecondPath("link")).st_size, 10);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("link")), "the second");

  fs::remove(GetPath("moved/file"));
  EXPECT_EQ(TryOpen(GetSecondPath("link"), O_RDONLY), ENOENT);
  EXPECT_TRUE(fs::remove(GetSecondPath("moved")));
}

TEST_F(NamespaceTest, ReturnsTheStandardErrors) {
  const std::string file = GetPath("file");
  const std::string directory = GetPath("directory");
  WriteWholeFile(file, "");
  fs::create_directories(directory + "/child");
  EXPECT_EQ(TryOpen(file, O_CREAT | O_EXCL), EEXIST);
  EXPECT_EQ(TryOpen(file + "/child", O_RDONLY), ENOTDIR);
  EXPECT_EQ(TryOpen(GetPath(std::string(256, 'n')), O_CREAT), ENAMETOOLONG);
  EXPECT_EQ(TryOpen(GetPath(std::string(255, 'n')), O_CREAT), 0);
  EXPECT_EQ(GetErrno(::rmdir(directory.c_str())), ENOTEMPTY);
  EXPECT_EQ(Rename(file, directory), EISDIR);
  EXPECT_EQ(Rename(directory, directory + "/child/cycle"), EINVAL);
  EXPECT_EQ(Rename(directory + "/child", file, RENAME_NOREPLACE), EEXIST);

  EXPECT_EQ(Rename(file, directory, RENAME_EXCHANGE), EINVAL);
  EXPECT_EQ(GetErrno(::link(GetPath("").c_str(), GetPath("link").c_str())), EPERM);
  EXPECT_EQ(GetErrno(::mkfifo(GetPath("fifo").c_str(), 0644)), EPERM);
  EXPECT_EQ(GetErrno(::setxattr(file.c_str(), "trusted.name", "x", 1, 0)), EOPNOTSUPP);
  EXPECT_EQ(TryOpen(directory, O_TMPFILE | O_RDWR), EOPNOTSUPP);
}

TEST_F(NamespaceTest, ListsADirectoryOfSeveralPagesAndRewinds) {
  std::multiset<std::string> expected = {".", ".."};
  for (int index = 0; index < 1100; ++index) {
    const std::string name = fmt::format("{:0100}", index);
    fs::create_symlink("target", GetPath(name));
    expected.insert(name);
  }
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(GetSecondPath("").c_str()),
                                                      ::closedir);
  const auto read_names = [&] {
    std::multiset<std::string> names;
    while (const dirent* entry = ::readdir(directory.get())) names.insert(entry->d_name);
    return names;
  };
  EXPECT_EQ(read_names(), expected);
  WriteWholeFile(GetPath("new"), "");
  expected.insert("new");
  ::rewinddir(directory.get());
  EXPECT_EQ(read_names(), expected);
}

TEST_F(NamespaceTest, ADirectoryPositionSurvivesTheRemovalOfEarlierEntries) {
  constexpr std::size_t kFileCount = 2500;
  const Client client = cluster().Connect();
  ASSERT_TRUE(IsOk(RunInParallel(kFileCount, /*thread_count=*/64, [&](std::size_t index) {
    return client.MakeDirectory(fmt::format("/{:04}", index));
  })));
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(GetPath("").c_str()), ::closedir);
  const auto read_names = [&](std::size_t max_count) {
    std::vector<std::string> names;
    for (const dirent* entry; names.size() < max_count && (entry = ::readdir(directory.get()));) {
      names.emplace_back(entry->d_name);
    }
    return names;
  };
  const long first_position = ::telldir(directory.get());
  fs::remove(GetPath(read_names(10).back()));
  const long position = ::telldir(directory.get());
  const std::vector<std::string> expected_names = read_names(kFileCount);
  ::seekdir(directory.get(), position);
  EXPECT_EQ(read_names(kFileCount), expected_names);
  ::seekdir(directory.get(), first_position);
  EXPECT_EQ(read_names(kFileCount + 2).size(), kFileCount + 1);
  ::seekdir(directory.get(), position);
  EXPECT_EQ(read_names(kFileCount), expected_names);
}

TEST_F(NamespaceTest, ARemovedWorkingDirectoryHasAttributesAndAParent) {
  ASSERT_EQ(::mkdir(GetPath("directory").c_str(), 0700), 0);
  const FileDescriptor directory = OpenFile(GetPath("directory"), O_PATH);
  ASSERT_EQ(::rmdir(GetPath("directory").c_str()), 0);
  struct statx attributes {};
  ASSERT_EQ(
      GetErrno(::statx(directory.get(), ".", AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &attributes)),
      0);
  EXPECT_EQ(attributes.stx_mode, S_IFDIR | 0700);
  EXPECT_EQ(attributes.stx_nlink, 0);
  EXPECT_EQ(GetErrno(::faccessat(directory.get(), "..", X_OK, 0)), 0);
  EXPECT_EQ(GetErrno(::mkdirat(directory.get(), "child", 0700)), ENOENT);
}

TEST_F(NamespaceTest, RacingCreatesOnTwoMountsOpenTheSameFile) {
  constexpr int kFileCount = 40;
  const auto write_byte = [](const std::string& prefix, off_t offset) {
    for (int index = 0; index < kFileCount; ++index) {
      WriteAt(OpenFile(prefix + std::to_string(index)), offset, std::to_string(offset));
    }
    return 0;
  };
  ChildProcess child([&] { return write_byte(GetSecondPath("file"), 1); });
  write_byte(GetPath("file"), 0);
  ASSERT_EQ(child.Wait(), 0);
  for (int index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(ReadWholeFile(GetPath("file" + std::to_string(index))), "01");
  }
}

TEST_F(NamespaceTest, AnUnlinkedOrReplacedFileLivesUntilItsLastClose) {
  FileDescriptor unlinked = OpenFile(GetPath("unlinked"));
  const FileDescriptor replaced = OpenFile(GetPath("replaced"));
  const FileDescriptor remote = OpenFile(GetSecondPath("unlinked"));
  WriteAt(unlinked, 0, "before");
  WriteAt(replaced, 0, "old");
  fs::remove(GetPath("unlinked"));
  WriteWholeFile(GetPath("new"), "new");
  ASSERT_EQ(Rename(GetPath("new"), GetPath("replaced")), 0);

  // Servers learn of deletions within a second.
  std::this_thread::sleep_for(2s);
  WriteAt(unlinked, 6, " and after");
  EXPECT_EQ(::ftruncate(unlinked.get(), 10), 0);
  EXPECT_EQ(ReadAt(unlinked, 0, 100), "before and");
  EXPECT_EQ(GetAttributes(unlinked).st_nlink, 0);
  EXPECT_EQ(ReadAt(replaced, 0, 100), "old");
  EXPECT_EQ(std::distance(fs::directory_iterator(GetSecondPath("")), {}), 1);

  unlinked = FileDescriptor();
  char byte = 0;
  EXPECT_TRUE(WaitUntil([&] { return GetErrno(::pread(remote.get(), &byte, 1, 0)) == ESTALE; }));
}

TEST_F(NamespaceTest, AnOpenThatRacesAReplacementOnItsMountGetsAUsableFile) {
  WriteWholeFile(GetPath("latest"), "text");
  std::atomic<bool> is_done = false;
  std::array<std::jthread, 16> readers;
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      while (!is_done && !HasFailure()) {
        const FileDescriptor file(::open(GetPath("latest").c_str(), O_RDONLY));
        struct stat attributes {};
        EXPECT_EQ(GetErrno(::fstat(file.get(), &attributes)), 0);
      }
    });
  }
  constexpr int kVersionCount = 500;
  for (int index = 0; index < kVersionCount; ++index)
    WriteWholeFile(GetPath(std::to_string(index)), "text");
  for (int index = 0; index < kVersionCount; ++index) {
    EXPECT_EQ(Rename(GetPath(std::to_string(index)), GetPath("latest")), 0);
  }
  is_done = true;
}

TEST_F(NamespaceTest, ModificationTimeFollowsWritesAndExplicitChanges) {
  constexpr time_t kOldTime = 1'000'000'000;
  constexpr time_t kFutureTime = 4'000'000'000;
  const auto set_time = [](const FileDescriptor& file, time_t seconds) {
    const std::array<timespec, 2> times = {{{seconds, 7}, {seconds, 7}}};
    ASSERT_EQ(::futimens(file.get(), times.data()), 0);
  };
  for (const time_t time : {kOldTime, kFutureTime}) {
    {
      const FileDescriptor file = OpenFile(GetPath("file"));
      WriteAt(file, 0, "as tar does: write, set the time, close");
      set_time(file, time);
    }
    EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_mtime, time);
    EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_mtim.tv_nsec, 7);

    const auto is_recent =
        ::testing::AllOf(::testing::Ge(std::time(nullptr)), ::testing::Lt(kFutureTime));
    {
      const FileDescriptor file = OpenFile(GetPath("file"));
      WriteAt(file, 0, "x");
      EXPECT_THAT(GetAttributes(file).st_mtime, is_recent);
    }
    EXPECT_THAT(GetAttributes(GetSecondPath("file")).st_mtime, is_recent);
  }
}

TEST_F(NamespaceTest, StatfsReportsTheSpaceOfAllServers) {
  const auto get_available_size = [this] {
    struct statvfs status {};
    EXPECT_EQ(::statvfs(GetPath("").c_str(), &status), 0);
    EXPECT_LE(status.f_blocks * status.f_frsize, 3 * kGiB);
    EXPECT_EQ(status.f_namemax, 255);
    return status.f_bavail * status.f_frsize;
  };
  ASSERT_TRUE(WaitUntil([&] { return get_available_size() > kGiB; }));
  const std::uint64_t initial_size = get_available_size();
  WriteWholeFile(GetPath("file"), GenerateText(32 * kMiB, 1));
  EXPECT_TRUE(WaitUntil([&] { return get_available_size() <= initial_size - 16 * kMiB; }));
}

}  // namespace
}  // namespace stripeflow::test
