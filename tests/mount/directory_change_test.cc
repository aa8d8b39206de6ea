#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "mount/support/mapped_file_fixture.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using DirectoryChangeTest = MountFixture;

// The mount answers from the replies to its own creates and unlinks.
TEST_F(DirectoryChangeTest, TheMountPointShowsEachOwnChangeAtOnce) {
  ASSERT_EQ(::mkdir(GetPath("other").c_str(), 0755), 0);
  const auto expect_current = [&](const char* change) {
    struct stat status {};
    ASSERT_EQ(::stat(first_mount().path().c_str(), &status), 0);
    const std::string expected = ParseJsonOutput(cluster().Run({"stat", "--json", "sf:/"})).dump();
    const std::int64_t time_ns = status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
    EXPECT_THAT(expected, testing::HasSubstr(std::to_string(time_ns))) << change;
  };
  const auto create = [&] { std::ofstream{GetPath("file")}; };
  create();
  expect_current("create");
  ASSERT_EQ(::unlink(GetPath("file").c_str()), 0);
  expect_current("unlink");
  create();
  ASSERT_EQ(::rename(GetPath("file").c_str(), GetPath("other/file").c_str()), 0);
  expect_current("rename");
  create();
  ASSERT_EQ(::chmod(first_mount().path().c_str(), 0700), 0);
  struct stat status {};
  ASSERT_EQ(::stat(first_mount().path().c_str(), &status), 0);
  EXPECT_EQ(status.st_mode & ALLPERMS, 0700);
}

// The kernel discards the attributes of a lookup that another one has overtaken.
TEST_F(DirectoryChangeTest, StatThroughASymbolicLinkShowsAnotherMountsChange) {
  const std::string alias = cluster().GetScratchPath("alias");
  ASSERT_EQ(::mkdir(GetPath("directory").c_str(), 0755), 0);
  ASSERT_EQ(::symlink(GetPath("directory").c_str(), alias.c_str()), 0);
  const auto get_time = [path = alias + "/"] {
    const timespec time = GetAttributes(path).st_mtim;
    return std::pair(time.tv_sec, time.tv_nsec);
  };
  std::vector<std::jthread> pollers;
  for (int index = 0; index < 6; ++index) pollers.push_back(RunRepeatedly([&] { get_time(); }));
  auto previous_time = get_time();
  for (int index = 0; index < 500; ++index) {
    const std::string link_path = GetSecondPath("directory/" + std::to_string(index));
    ASSERT_EQ(::symlink("target", link_path.c_str()), 0);
    const auto time = get_time();
    ASSERT_NE(time, std::exchange(previous_time, time)) << "index=" << index;
  }
}

// The kernel cannot move its entry of the directory during a rename between two others.
TEST_F(DirectoryChangeTest, MkdirAndLinksFindADirectoryThatAnotherMountHasMoved) {
  if (::geteuid() != 0) GTEST_SKIP() << "the mount must read the caller's kernel stack";
  for (const char* name : {"running", "finished", "first", "second"})
    ASSERT_EQ(::mkdir(GetPath(name).c_str(), 0755), 0);
  const std::string file_path = GetPath("first/file");
  WriteWholeFile(file_path, "");
  WriteWholeFile(GetPath("source"), "");
  const std::jthread renames = RunRepeatedly([&] {
    ::rename(file_path.c_str(), GetPath("second/file").c_str());
    ::rename(GetPath("second/file").c_str(), file_path.c_str());
  });
  for (int index = 0; index < 15; ++index) {
    const std::string old_name = "running/" + std::to_string(index);
    const std::string new_name = "finished/" + std::to_string(index);
    ASSERT_EQ(::mkdir(GetPath(old_name).c_str(), 0755), 0);
    ASSERT_EQ(::rename(GetSecondPath(old_name).c_str(), GetSecondPath(new_name).c_str()), 0);
    const std::string path = GetPath(new_name);
    EXPECT_EQ(GetErrno(::mkdir(path.c_str(), 0755)), EEXIST);
    EXPECT_EQ(GetErrno(::symlink("target", path.c_str())), EEXIST);
    EXPECT_EQ(GetErrno(::link(GetPath("source").c_str(), path.c_str())), EEXIST);
    EXPECT_NE(GetErrno(::mkdir((path + "/" + std::to_string(index)).c_str(), 0755)), EEXIST);
  }
}

TEST_F(DirectoryChangeTest, StatShowsAnotherMountsChangeBesideOtherStats) {
  const std::string path = GetPath("directory");
  ASSERT_EQ(::mkdir(path.c_str(), 0755), 0);
  std::vector<std::jthread> pollers;
  for (int index = 0; index < 6; ++index)
    pollers.push_back(RunRepeatedly([&] { GetAttributes(path); }));
  for (std::time_t seconds = 1; seconds <= 1500; ++seconds) {
    const timespec times[] = {{seconds, 0}, {seconds, 0}};
    ASSERT_EQ(::utimensat(AT_FDCWD, GetSecondPath("directory").c_str(), times, 0), 0);
    ASSERT_EQ(GetAttributes(seconds % 2 == 0 ? path : path + "/").st_mtime, seconds);
  }
  timespec previous_time = GetAttributes(path).st_mtim;
  for (int index = 0; index < 500; ++index) {
    const std::string link_path = GetSecondPath("directory/" + std::to_string(index));
    ASSERT_EQ(::symlink("target", link_path.c_str()), 0);
    const timespec time = GetAttributes(path).st_mtim;
    ASSERT_TRUE(time.tv_sec != previous_time.tv_sec || time.tv_nsec != previous_time.tv_nsec)
        << "index=" << index;
    previous_time = time;
  }
}

}  // namespace
}  // namespace stripeflow::test
