#include <filesystem>
#include <future>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

// While several threads use a directory, the mount looks up the names of an unlink or a rename
// during the path walk.
namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

class ConcurrentRemovalTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    fs::create_directories(cluster().GetScratchPath("outside/directory"));
    fs::create_directory(cluster().GetScratchPath("inside"));
  }

  std::string GetOtherPath(const std::string& name) const {
    return GetSecondPath("directory/" + name);
  }
  void ResetDirectory() const {
    fs::remove_all(GetSecondPath("directory"));
    fs::create_directory(GetSecondPath("directory"));
  }

  // Makes `call` twice with the same directory argument, and `change` in between. The first walk
  // passes the mount's directory and then leaves the mount, so its lookups stay unused. Returns the
  // errno value of the second call.
  int CallAfterChange(const std::function<int(const std::string&)>& call,
                      const std::function<void()>& change) {
    const fs::path link_path = cluster().GetScratchPath("link");
    const FileDescriptor directory = OpenFile(GetPath("directory"), O_RDONLY | O_DIRECTORY);
    // A lookup of the directory would start new early lookups.
    const fs::path descriptor_path = fmt::format("/proc/self/fd/{}", directory.get());
    const fs::path inside_path = cluster().GetScratchPath("inside");
    fs::remove(inside_path / "directory");
    fs::create_symlink(descriptor_path, inside_path / "directory");
    const auto call_through = [&](const fs::path& target) {
      fs::remove(link_path);
      fs::create_symlink(target, link_path);
      std::jthread([&] { GetAttributes(GetPath("directory")); }).join();
      // The kernel's attributes of the directory expire.
      std::this_thread::sleep_for(30ms);
      return GetErrno(call(link_path / "directory/"));
    };
    const fs::path outside_path = cluster().GetScratchPath("outside");
    // After ESTALE, a thread gets no early lookups for a while.
    return std::async(std::launch::async,
                      [&] {
                        EXPECT_EQ(call_through(descriptor_path / outside_path.lexically_relative(
                                                                     GetPath("directory"))),
                                  ENOENT);
                        std::jthread(change).join();
                        return call_through(inside_path);
                      })
        .get();
  }
  int RenameAfterChange(const std::function<void()>& change, unsigned flags = 0) {
    const auto rename = [flags](const std::string& directory) {
      return ::renameat2(AT_FDCWD, (directory + "source").c_str(), AT_FDCWD,
                         (directory + "target").c_str(), flags);
    };
    return CallAfterChange(rename, change);
  }
  int UnlinkAfterChange(const std::function<void()>& change) {
    const auto unlink = [](const std::string& directory) {
      return ::unlink((directory + "source").c_str());
    };
    return CallAfterChange(unlink, change);
  }
};

TEST_F(ConcurrentRemovalTest, ACallAppliesToTheFileThatHasReplacedItsSource) {
  for (const bool is_rename : {false, true}) {
    ResetDirectory();
    WriteWholeFile(GetOtherPath("source"), "old");
    const FileDescriptor old_file = OpenFile(GetPath("directory/source"), O_RDONLY);
    const auto replace = [&] {
      fs::rename(GetOtherPath("source"), GetOtherPath("kept"));
      WriteWholeFile(GetOtherPath("source"), "new");
    };
    ASSERT_EQ(is_rename ? RenameAfterChange(replace) : UnlinkAfterChange(replace), 0);
    EXPECT_EQ(GetAttributes(old_file).st_nlink, 1);
    EXPECT_FALSE(fs::exists(GetOtherPath("source")));
    EXPECT_EQ(ReadWholeFile(GetOtherPath("kept")), "old");
    if (is_rename) {
      EXPECT_EQ(ReadWholeFile(GetOtherPath("target")), "new");
    }
  }
}

TEST_F(ConcurrentRemovalTest, AMkdirDependsOnlyOnTheCurrentStateOfItsName) {
  fs::remove(cluster().GetScratchPath("outside/directory"));
  ResetDirectory();
  const auto mkdir = [](const std::string& directory) {
    return ::mkdir((directory + "name").c_str(), 0755);
  };
  EXPECT_EQ(CallAfterChange(mkdir, [&] { fs::create_directory(GetOtherPath("name")); }), EEXIST);
  EXPECT_EQ(CallAfterChange(mkdir, [&] { fs::remove(GetOtherPath("name")); }), 0);
  EXPECT_TRUE(fs::is_directory(GetOtherPath("name")));
}

TEST_F(ConcurrentRemovalTest, ACallDoesNotFailForWhatItsNamesHeldBefore) {
  const auto reset_names = [&] {
    fs::remove(GetOtherPath("source"));
    fs::remove(GetOtherPath("target"));
    WriteWholeFile(GetOtherPath("source"), "new");
  };
  const auto create_source = [&] { WriteWholeFile(GetOtherPath("source"), "old"); };
  const std::function<void()> earlier_states[] = {
      [] {}, [&] { fs::create_directory(GetOtherPath("source")); },
      [&] {
        create_source();
        fs::create_directory(GetOtherPath("target"));
      },
      [&] {
        create_source();
        fs::create_hard_link(GetOtherPath("source"), GetOtherPath("target"));
      },
      [&] {
        create_source();
        WriteWholeFile(GetOtherPath("target"), "old");
      }};
  for (const auto& create_state : earlier_states) {
    for (const unsigned flags : {0, RENAME_NOREPLACE}) {
      ResetDirectory();
      create_state();
      ASSERT_EQ(RenameAfterChange(reset_names, flags), 0);
      EXPECT_EQ(ReadWholeFile(GetOtherPath("target")), "new");
    }
    ResetDirectory();
    create_state();
    ASSERT_EQ(UnlinkAfterChange(reset_names), 0);
    EXPECT_FALSE(fs::exists(GetOtherPath("source")));
  }
}

TEST_F(ConcurrentRemovalTest, ARenameSeesATargetThatWasCreatedAfterTheEarlyLookup) {
  for (const unsigned flags : {0, RENAME_NOREPLACE}) {
    ResetDirectory();
    WriteWholeFile(GetOtherPath("source"), "source");
    const auto create_target = [&] { WriteWholeFile(GetOtherPath("target"), "target"); };
    EXPECT_EQ(RenameAfterChange(create_target, flags), flags != 0 ? EEXIST : 0);
    EXPECT_EQ(ReadWholeFile(GetOtherPath("target")), flags != 0 ? "target" : "source");
  }
}

TEST_F(ConcurrentRemovalTest, ThreadsReplaceAndUnlinkTheirCheckpoints) {
  constexpr int kThreadCount = 8;
  ResetDirectory();
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, name = std::to_string(index)] {
      const std::string path = GetPath("directory/" + name);
      std::vector<FileDescriptor> files;
      for (const char* text : {"first", "second", "third"}) {
        WriteWholeFile(path + ".new", text);
        ASSERT_EQ(GetErrno(::rename((path + ".new").c_str(), path.c_str())), 0);
        EXPECT_EQ(ReadWholeFile(GetOtherPath(name)), text);
        files.push_back(OpenFile(path, O_RDONLY));
      }
      EXPECT_EQ(GetErrno(::unlink(path.c_str())), 0);
      EXPECT_EQ(GetErrno(::unlink(path.c_str())), ENOENT);
      EXPECT_EQ(ReadAt(files.front(), 0, 100), "first");
      EXPECT_EQ(ReadAt(files.back(), 0, 100), "third");
    });
  }
  threads.clear();
  EXPECT_TRUE(fs::is_empty(GetOtherPath("")));
}

}  // namespace
}  // namespace stripeflow::test
