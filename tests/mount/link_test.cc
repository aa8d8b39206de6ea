#include <filesystem>

#include <atomic>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;
using LinkTest = MountFixture;

TEST_F(LinkTest, AllNamesShareTheFileOnEveryMount) {
  WriteWholeFile(GetPath("partial"), "first");
  fs::create_hard_link(GetPath("partial"), GetPath("published"));
  EXPECT_EQ(GetErrno(::link(GetSecondPath("partial").c_str(), GetSecondPath("published").c_str())),
            EEXIST);
  EXPECT_EQ(GetAttributes(GetSecondPath("partial")).st_nlink, 2);
  WriteWholeFile(GetSecondPath("published"), "the second");
  EXPECT_EQ(ReadWholeFile(GetPath("partial")), "the second");

  fs::remove(GetPath("partial"));
  const FileDescriptor file = OpenFile(GetPath("published"));
  EXPECT_EQ(GetAttributes(file).st_nlink, 1);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("published")), "the second");
  fs::remove(GetPath("published"));
  EXPECT_EQ(GetAttributes(file).st_nlink, 0);
  EXPECT_EQ(ReadAt(file, 0, 100), "the second");
}

TEST_F(LinkTest, ALinkToAnOpenFileKeepsItsSizeAndItsAppends) {
  const FileDescriptor file = OpenFile(GetPath("log"));
  WriteAt(file, 0, "one ");
  fs::create_hard_link(GetPath("log"), GetPath("alias"));
  WriteAt(OpenFile(GetSecondPath("alias")), 4, "two ");
  ASSERT_EQ(::write(OpenFile(GetPath("alias"), O_WRONLY | O_APPEND).get(), "three", 5), 5);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), 13);
  EXPECT_EQ(ReadAt(file, 0, 100), "one two three");
}

TEST_F(LinkTest, TarAndCpKeepLinks) {
  const std::string script = R"(
    cd "$0"; mkdir -p tree/sub; echo text >tree/file; ln tree/file tree/sub/link
    ln -s file tree/symlink; ln -P tree/symlink tree/sub/symlink
    tar c tree | tar x -C "$1"; cp -a "$2/tree" "$2/copy"; cp -al "$1/copy" "$1/snapshot")";
  const TemporaryDirectory directory;
  ASSERT_TRUE(IsOk(RunCommand({"bash", "-o", "pipefail", "-ec", script, directory.path(),
                               GetPath(""), GetSecondPath("")})));
  EXPECT_TRUE(fs::equivalent(GetPath("tree/file"), GetPath("tree/sub/link")));
  EXPECT_EQ(GetAttributes(GetPath("tree/sub/symlink")).st_nlink, 2);
  EXPECT_EQ(GetAttributes(GetSecondPath("snapshot/file")).st_nlink, 4);
  ASSERT_TRUE(IsOk(cluster().Run({"rm", "-r", "sf:/tree", "sf:/copy"})));
  EXPECT_EQ(ReadWholeFile(GetPath("snapshot/sub/link")), "text\n");
}

TEST_F(MountFixture, TheFileCommandsNeverReplaceAFileWithALinkToItsPathOnTheMount) {
  WriteWholeFile(GetPath("file"), "text");
  const std::string local_directory = cluster().GetScratchPath("links");
  for (const std::string& directory : {GetPath("links"), local_directory}) {
    ASSERT_EQ(::mkdir(directory.c_str(), 0755), 0);
    ASSERT_EQ(::symlink(GetPath("file").c_str(), (directory + "/file").c_str()), 0);
  }
  EXPECT_TRUE(FailsWith(cluster().Run({"cp", "-r", local_directory + "/.", "sf:/"}), "same file"));
  EXPECT_TRUE(FailsWith(cluster().Run({"mv", "sf:/links/file", "sf:/file"}), "same file"));
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "text");
}

TEST_F(LinkTest, AnOpenFileCanBeLinkedAfterTheRemovalOfAnotherName) {
  const std::string path = GetPath("checkpoint");
  const std::string latest = GetPath("latest");
  const FileDescriptor file = OpenFile(path);
  ASSERT_EQ(::link(GetSecondPath("checkpoint").c_str(), GetSecondPath("latest").c_str()), 0);
  std::jthread reader;
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(GetErrno(::unlink(latest.c_str())), 0);
    ASSERT_EQ(GetErrno(::link(path.c_str(), latest.c_str())), 0) << "index=" << index;
    if (index != 0) continue;
    reader = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_EQ(TryOpen(path, O_RDONLY), 0);
    });
  }
}

TEST_F(LinkTest, AFileCanBeLinkedDuringTheRemovalOfAnotherName) {
  WriteWholeFile(GetPath("closed"), "");
  const FileDescriptor file = OpenFile(GetPath("open"));
  fs::create_symlink("closed", GetPath("symlink"));
  const auto repeat_link = [](const std::string& source, bool removes_by_rename) {
    const fs::path directory = fmt::format("{}-{}", source, removes_by_rename);
    const std::string target = directory / "link";
    fs::create_directory(directory);
    for (int index = 0; index < 100; ++index) {
      ASSERT_EQ(GetErrno(::link(source.c_str(), target.c_str())), 0) << target;
      struct stat attributes {};
      ASSERT_EQ(::lstat(source.c_str(), &attributes), 0);
      ASSERT_THAT(attributes.st_nlink, ::testing::AnyOf(2, 3)) << target;
      if (removes_by_rename) {
        fs::create_symlink("other", directory / "replacement");
        fs::rename(directory / "replacement", target);
      }
      ASSERT_EQ(GetErrno(::unlink(target.c_str())), 0) << target;
    }
  };
  std::vector<std::jthread> threads;
  for (const char* name : {"closed", "open", "symlink"}) {
    for (const bool removes_by_rename : {false, true})
      threads.emplace_back(repeat_link, GetPath(name), removes_by_rename);
  }
}

}  // namespace
}  // namespace stripeflow::test
