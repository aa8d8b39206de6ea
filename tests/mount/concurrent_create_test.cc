#include <sys/inotify.h>

#include <filesystem>
#include <future>
#include <set>
#include <thread>

#include "mount/support/relayed_mount.h"

namespace stripeflow::test {
namespace {

// Threads create the files "0", "1", ... of one directory, through a relay that holds the commits.
class ConcurrentCreateTest : public MountFixture {
 protected:
  static constexpr std::size_t kThreadCount = 16;
  struct OpenResult {
    FileDescriptor file;
    int error = 0;
  };

  void SetUp() override {
    MountFixture::SetUp();
    relayed_.emplace(cluster());
    ASSERT_EQ(::mkdir(GetRelayedPath("").c_str(), 0777), 0);
    ASSERT_GE(::inotify_add_watch(events_.get(), GetRelayedPath("").c_str(), IN_CREATE), 0);
  }
  void TearDown() override {
    relayed_->relay->SetCondition({});
    opens_.clear();
  }

  std::string GetRelayedPath(const std::string& name) const {
    return relayed_->mount.GetPath("directory/" + name);
  }
  std::string GetOtherPath(const std::string& name) const { return GetPath("directory/" + name); }

  // Returns the names that the kernel has created and the cluster lacks, once there are two.
  // Requests to the metadata service are then blocked.
  std::set<std::string> StartOpens(int flags) {
    relayed_->relay->SetCondition({.blocks_requests = true});
    for (std::size_t index = 0; index < kThreadCount; ++index) {
      opens_.push_back(
          std::async(std::launch::async, [path = GetRelayedPath(std::to_string(index)), flags] {
            const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | flags, 0644);
            const int error = GetErrno(descriptor);
            return OpenResult{FileDescriptor(descriptor), error};
          }));
    }
    std::set<std::string> names;
    std::size_t event_count = 0;
    const auto has_result = [&] {
      // Each name is padded to the size of an event.
      std::array<char, 2 * sizeof(inotify_event)> event{};
      for (; ::read(events_.get(), event.data(), event.size()) > 0; ++event_count)
        names.insert(event.data() + sizeof(inotify_event));
      std::erase_if(names,
                    [&](const auto& name) { return std::filesystem::exists(GetOtherPath(name)); });
      return names.size() >= 2 || event_count == kThreadCount;
    };
    // Each iteration allows one round trip, if the mount handles its reply within the timeout.
    EXPECT_TRUE(WaitUntil([&] {
      relayed_->relay->SetCondition({.blocks_replies = true});
      std::this_thread::sleep_for(20ms);
      relayed_->relay->SetCondition({.blocks_requests = true});
      std::this_thread::sleep_for(50ms);
      return WaitUntil(has_result, 500ms);
    }));
    EXPECT_GE(names.size(), 2) << "the commits did not overlap";
    return names;
  }

  std::vector<OpenResult> FinishOpens() {
    relayed_->relay->SetCondition({});
    std::vector<OpenResult> results;
    results.reserve(opens_.size());
    for (std::future<OpenResult>& open : opens_) results.push_back(open.get());
    return results;
  }

  // Returns those of `names` that the other mount has created.
  std::set<std::string> CreateOnOtherMount(std::set<std::string> names) const {
    std::erase_if(names, [&](const auto& name) {
      return TryOpen(GetOtherPath(name), O_CREAT | O_EXCL) != 0;
    });
    return names;
  }

  std::optional<RelayedMount> relayed_;
  FileDescriptor events_{::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  std::vector<std::future<OpenResult>> opens_;
};

TEST_F(ConcurrentCreateTest, AnExclusiveOpenFailsIfAnotherMountCommitsFirst) {
  const std::set<std::string> taken_names = CreateOnOtherMount(StartOpens(O_EXCL));
  const std::vector<OpenResult> results = FinishOpens();
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    const std::string name = std::to_string(index);
    EXPECT_EQ(results[index].error, taken_names.contains(name) ? EEXIST : 0) << name;
    EXPECT_EQ(GetAttributes(GetRelayedPath(name)).st_ino, GetAttributes(GetOtherPath(name)).st_ino);
  }
}

TEST_F(ConcurrentCreateTest, APlainOpenGetsTheFileOfTheMountThatCommitsFirst) {
  CreateOnOtherMount(StartOpens(0));
  const std::vector<OpenResult> results = FinishOpens();
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_EQ(results[index].error, 0) << name;
    WriteAt(results[index].file, 0, name);
    EXPECT_EQ(ReadWholeFile(GetOtherPath(name)), name);
  }
}

TEST_F(ConcurrentCreateTest, AFileGetsTheGroupThatItsDirectoryHasAtTheCommit) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the group needs root";
  constexpr gid_t kGroup = 60'002;
  std::set<std::string> names = StartOpens(O_EXCL);
  ASSERT_EQ(::chown(GetOtherPath("").c_str(), 0, kGroup), 0);
  ASSERT_EQ(::chmod(GetOtherPath("").c_str(), S_ISGID | 0777), 0);
  std::erase_if(names,
                [&](const auto& name) { return std::filesystem::exists(GetOtherPath(name)); });
  const std::vector<OpenResult> results = FinishOpens();
  for (const OpenResult& result : results) ASSERT_EQ(result.error, 0);
  for (const std::string& name : names)
    EXPECT_EQ(GetAttributes(results[std::stoul(name)].file).st_gid, kGroup) << name;
}

TEST_F(ConcurrentCreateTest, AnOpenFailsIfItsDirectoryIsRemovedBeforeTheCommit) {
  const std::set<std::string> names = StartOpens(O_EXCL);
  std::error_code error;
  ASSERT_TRUE(WaitUntil(
      [&] { return std::filesystem::remove_all(GetPath("directory"), error) > 0 && !error; }));
  const std::vector<OpenResult> results = FinishOpens();
  for (const std::string& name : names) EXPECT_EQ(results[std::stoul(name)].error, ENOENT) << name;
}

TEST_F(ConcurrentCreateTest, ANameExistsOnItsMountOnceInotifyHasReportedIt) {
  const FileDescriptor directory = OpenFile(GetRelayedPath(""), O_RDONLY | O_DIRECTORY);
  const std::set<std::string> names = StartOpens(O_EXCL);
  std::vector<std::future<int>> lookups;
  lookups.reserve(names.size());
  for (const std::string& name : names) {
    lookups.push_back(std::async(std::launch::async, [&directory, name] {
      return GetErrno(::faccessat(directory.get(), name.c_str(), F_OK, 0));
    }));
  }
  std::future<std::set<std::string>> listing = std::async(std::launch::async, [this] {
    std::set<std::string> listed_names;
    for (const auto& entry : std::filesystem::directory_iterator(GetRelayedPath("")))
      listed_names.insert(entry.path().filename());
    return listed_names;
  });
  std::this_thread::sleep_for(100ms);
  const std::vector<OpenResult> results = FinishOpens();
  EXPECT_TRUE(std::ranges::includes(listing.get(), names));
  for (std::future<int>& lookup : lookups) EXPECT_EQ(lookup.get(), 0);
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    const std::string link = fmt::format("/proc/self/fd/{}", results[index].file.get());
    EXPECT_EQ(std::filesystem::read_symlink(link).filename(), std::to_string(index));
  }
}

// The last component of the path also names a directory on the way, or the path leaves the mount.
TEST_F(ConcurrentCreateTest, AnEarlyLookupAnswersOnlyItsOwnSystemCall) {
  const FileDescriptor directory = OpenFile(GetRelayedPath(""), O_RDONLY | O_DIRECTORY);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      for (int round = 0; round < 5; ++round) {
        const std::string name = fmt::format("{}-{}", index, round);
        const std::string outside_path = fmt::format("../../absent/directory/{}", name);
        EXPECT_EQ(TryOpen(GetRelayedPath(outside_path), O_CREAT), ENOENT);
        EXPECT_EQ(::mkdir(GetOtherPath(name).c_str(), 0777), 0);
        EXPECT_EQ(GetErrno(::faccessat(directory.get(), name.c_str(), F_OK, 0)), 0);
        EXPECT_EQ(::mkdir(GetOtherPath(name + "/directory").c_str(), 0777), 0);
        EXPECT_EQ(TryOpen(GetRelayedPath(name + "/directory/" + name), O_CREAT | O_EXCL), 0);
      }
    });
  }
}

TEST_F(ConcurrentCreateTest, AWalkThatEndsWithoutItsLookupLeavesNoAnswerForTheNextCall) {
  const std::string outside_path = cluster().GetScratchPath("outside");
  const std::string target =
      std::filesystem::path(outside_path).lexically_relative(GetRelayedPath(""));
  const FileDescriptor directory = OpenFile(GetRelayedPath(""), O_RDONLY | O_DIRECTORY);
  const auto open_inode = [&](const std::string& name) {
    return GetAttributes(FileDescriptor(::openat(directory.get(), name.c_str(), O_CREAT, 0644)))
        .st_ino;
  };
  const auto visit_on_other_thread = [&](const std::string& name) {
    std::jthread([&] { GetAttributes(GetRelayedPath(name)); }).join();
    // The kernel's attributes of the directory expire.
    std::this_thread::sleep_for(20ms);
  };
  for (int round = 0; round < 4; ++round) {
    const std::string link = fmt::format("link{}", round);
    std::filesystem::create_symlink(target, GetOtherPath(link));
    std::jthread([&] {
      visit_on_other_thread(link);
      EXPECT_EQ(open_inode(link), GetAttributes(OpenFile(outside_path)).st_ino);
      std::filesystem::remove(GetOtherPath(link));
      const ino_t new_inode = GetAttributes(OpenFile(GetOtherPath(link))).st_ino;
      EXPECT_EQ(open_inode(link), new_inode);
    }).join();
  }

  ASSERT_EQ(::mkdir(GetOtherPath("directory").c_str(), 0777), 0);
  const FileDescriptor inner = OpenFile(GetRelayedPath("directory"), O_RDONLY | O_DIRECTORY);
  visit_on_other_thread("directory");
  EXPECT_EQ(TryOpen(GetRelayedPath("directory"), O_CREAT), EISDIR);
  OpenFile(GetOtherPath("directory/directory"));
  EXPECT_EQ(GetErrno(::faccessat(inner.get(), "directory", F_OK, 0)), 0);
}

// The first walk passes the directory and leaves the mount. The second has the same arguments.
TEST_F(ConcurrentCreateTest, AnOpenNeverGetsAFileThatLostItsNameBeforeTheCall) {
  namespace fs = std::filesystem;
  const fs::path outside_path = cluster().GetScratchPath("outside");
  const fs::path link_path = cluster().GetScratchPath("link");
  const std::string path = link_path / "directory/file";
  fs::create_directories(outside_path / "directory");
  const auto open_through = [&](const fs::path& target) {
    fs::remove(link_path);
    fs::create_symlink(target, link_path);
    std::jthread([&] { GetAttributes(GetRelayedPath("")); }).join();
    return FileDescriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  };
  WriteWholeFile(GetOtherPath("file"), "old");
  ASSERT_TRUE(open_through(GetRelayedPath("") / outside_path.lexically_relative(GetRelayedPath("")))
                  .is_valid());
  fs::rename(GetOtherPath("file"), GetOtherPath("renamed"));
  WriteWholeFile(GetOtherPath("file"), "replacement");
  WriteAt(open_through(relayed_->mount.GetPath("")), 0, "new");
  EXPECT_EQ(ReadWholeFile(GetOtherPath("file")), "new");
  EXPECT_EQ(ReadWholeFile(GetOtherPath("renamed")), "old");
}

TEST_F(ConcurrentCreateTest, ConcurrentOpensTruncateExistingFilesAndShareANewOne) {
  for (std::size_t index = 0; index < kThreadCount; ++index)
    WriteWholeFile(GetOtherPath(std::to_string(index)), "the previous checkpoint");
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      WriteAt(OpenFile(GetRelayedPath("shared"), O_WRONLY | O_CREAT), index, "x");
      const std::string name = std::to_string(index);
      for (const int flags : {O_WRONLY, O_RDWR, O_WRONLY | O_APPEND}) {
        const FileDescriptor file = OpenFile(GetRelayedPath(name), flags | O_CREAT | O_TRUNC);
        EXPECT_EQ(::write(file.get(), name.data(), name.size()), name.size());
        EXPECT_EQ(ReadWholeFile(GetOtherPath(name)), name);
        WriteWholeFile(GetOtherPath(name), "a longer checkpoint of another host");
      }
    });
  }
  threads.clear();
  EXPECT_EQ(ReadWholeFile(GetOtherPath("shared")), std::string(kThreadCount, 'x'));
}

}  // namespace
}  // namespace stripeflow::test
