// A path costs one call of the metadata service, or none under its lease, and is never outdated.

#include <sys/syscall.h>

#include <filesystem>
#include <thread>

#include "mount/support/counted_calls.h"
#include "mount/support/relayed_mount.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

// The mount compares all six arguments, of which a wrapper leaves the unused ones undefined.
[[gnu::noinline]] int CallWithAllRegisters(long number, long base, const char* path, long third = 0,
                                           const char* fourth = nullptr) {
  return GetErrno(::syscall(number, base, path, third, fourth, 0L, 0L));
}

class PathWalkTest : public CountedCallsFixture {
 protected:
  void SetUp() override {
    CountedCallsFixture::SetUp();
    fs::create_directories(GetPath("a/b/c/d/e"));
  }

  int CountLookups(const std::function<void()>& work) const {
    const int earlier_count = GetCallCount("lookup");
    work();
    return GetCallCount("lookup") - earlier_count;
  }
  // The mount then answers all lookups of `path` from memory.
  void WaitForLease(const std::string& path) const {
    constexpr int kCallCount = 200;
    const auto check_path = [&] {
      for (int count = 0; count < kCallCount; ++count) std::ignore = fs::exists(path);
    };
    ASSERT_TRUE(WaitUntil([&] { return CountLookups(check_path) < kCallCount / 2; }));
  }
};

TEST_F(PathWalkTest, ACreateAndARenameMakeFewLookupsAtAnyDepth) {
  constexpr int kFileCount = 50;
  const int lookup_count = CountLookups([&] {
    for (int index = 0; index < kFileCount; ++index) {
      const std::string path = GetPath(fmt::format("a/b/c/d/e/{}", index));
      OpenFile(path + ".tmp", O_WRONLY | O_CREAT);
      fs::rename(path + ".tmp", path);
    }
  });
  // The kernel sends 18 lookups, and asks for the root directory up to three times.
  EXPECT_LE(lookup_count, 5 * kFileCount);
}

TEST_F(PathWalkTest, ACallToASlowServiceMakesOneLookupAndSeesEachChange) {
  const RelayedMount relayed(cluster());
  const std::jthread delays([&](const std::stop_token& stop) {
    for (bool is_request = true; !stop.stop_requested(); is_request = !is_request) {
      relayed.relay->SetCondition({.blocks_requests = !is_request, .blocks_replies = is_request});
      std::this_thread::sleep_for(15ms);
    }
    relayed.relay->SetCondition({});
  });
  constexpr int kFileCount = 10;
  const std::string path = relayed.mount.GetPath("a/b/file");
  int index = 0;
  const auto create_files = [&] {
    for (int count = 0; count < kFileCount; ++count) {
      const std::string source = fmt::format("{}-{}", path, ++index);
      OpenFile(source, O_WRONLY | O_CREAT);
      fs::rename(source, source + ".done");
    }
  };
  const FileDescriptor ancestor = OpenFile(relayed.mount.GetPath("a"), O_RDONLY);
  const std::jthread changes([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_EQ(::futimens(ancestor.get(), nullptr), 0);
  });
  // A separate lookup of the root directory or of the changing ancestor would double the count.
  ASSERT_TRUE(WaitUntil([&] { return CountLookups(create_files) < 3 * kFileCount; }, 1min));
  for (int round = 0; round < 10; ++round) {
    OpenFile(GetPath("a/b/file"));
    ASSERT_EQ(CallWithAllRegisters(SYS_faccessat, AT_FDCWD, path.c_str()), 0);
    fs::remove(GetPath("a/b/file"));
    ASSERT_EQ(CallWithAllRegisters(SYS_faccessat, AT_FDCWD, path.c_str()), ENOENT);
  }
}

TEST_F(PathWalkTest, AMkdirInASharedDirectoryMakesNoLookupUnderItsLock) {
  constexpr int kDirectoryCount = 20;
  const FileDescriptor parent = OpenFile(GetPath("a"), O_PATH);
  const int lookup_count = CountLookups([&] {
    for (int index = 0; index < kDirectoryCount; ++index) {
      // The kernel's attributes of the parent expire.
      std::this_thread::sleep_for(30ms);
      std::jthread([&] {
        EXPECT_EQ(::mkdirat(parent.get(), std::to_string(index).c_str(), 0755), 0);
      }).join();
    }
  });
  EXPECT_LT(lookup_count, kDirectoryCount);
}

TEST_F(PathWalkTest, ALeasedNameShowsEachChangeAtOnce) {
  const std::string path = GetPath("a/b/file");
  WaitForLease(path);
  WriteWholeFile(GetSecondPath("a/b/file"), "");
  EXPECT_TRUE(fs::exists(path));
  const FileDescriptor reference = OpenFile(path, O_PATH);
  WaitForLease(path);
  ASSERT_EQ(::chmod(GetSecondPath("a/b/file").c_str(), 0600), 0);
  EXPECT_EQ(GetAttributes(reference).st_mode & ALLPERMS, 0600);
  WaitForLease(path);
  fs::rename(GetSecondPath("a/b"), GetSecondPath("a/moved"));
  EXPECT_FALSE(fs::exists(path));
}

TEST_F(PathWalkTest, AnIdenticalCallSeesTheChangeOfAnyComponent) {
  const std::string path = GetPath("a/b/c/d/e");
  for (const std::string name : {"a", "a/b", "a/b/c", "a/b/c/d", "a/b/c/d/e"}) {
    ASSERT_EQ(CallWithAllRegisters(SYS_faccessat, AT_FDCWD, path.c_str()), 0) << name;
    fs::rename(GetSecondPath(name), GetSecondPath(name + ".moved"));
    ASSERT_EQ(CallWithAllRegisters(SYS_faccessat, AT_FDCWD, path.c_str()), ENOENT) << name;
    fs::rename(GetSecondPath(name + ".moved"), GetSecondPath(name));
  }
}

// The path of the first call has the name "file" after "a", but the kernel never looks it up there.
TEST_F(PathWalkTest, AnUnfinishedWalkAnswersNoLaterCall) {
  const FileDescriptor directory = OpenFile(GetPath("a"), O_PATH);
  const std::string link = cluster().GetScratchPath("a/file");
  fs::create_directory(cluster().GetScratchPath("a"));
  fs::create_symlink(GetPath("a"), link);
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(fs::is_directory(link));
    OpenFile(GetSecondPath("a/file"));
    ASSERT_EQ(GetErrno(::faccessat(directory.get(), "file", F_OK, 0)), 0);
    ASSERT_TRUE(fs::is_directory(link));
    fs::remove(GetSecondPath("a/file"));
    ASSERT_EQ(GetErrno(::faccessat(directory.get(), "file", F_OK, 0)), ENOENT);
  }
}

// The first call ends in "a". The second one has the same arguments, and enters the mount there.
TEST_F(PathWalkTest, AnIdenticalCallThatEntersAtALaterDirectorySeesAChange) {
  const FileDescriptor directory = OpenFile(GetPath("a"), O_PATH);
  const fs::path link = cluster().GetScratchPath("a/file");
  fs::create_directory(link.parent_path());
  const auto access_through = [&](const std::string& target) {
    fs::remove(link);
    fs::create_symlink(target, link);
    return CallWithAllRegisters(SYS_faccessat, AT_FDCWD, link.c_str());
  };
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(access_through(GetPath("a")), 0);
    OpenFile(GetSecondPath("a/file"));
    ASSERT_EQ(access_through(fmt::format("/proc/self/fd/{}/file", directory.get())), 0);
    fs::remove(GetSecondPath("a/file"));
  }
}

TEST_F(PathWalkTest, APathThroughSymbolicLinksOrFromADescriptorMakesFewLookups) {
  constexpr int kDirectoryCount = 50;
  fs::create_symlink(GetPath("a"), cluster().GetScratchPath("absolute"));
  fs::create_symlink("absolute", cluster().GetScratchPath("relative"));
  const FileDescriptor base = OpenFile(GetPath("a"), O_PATH);
  int index = 0;
  for (const std::string& prefix : {cluster().GetScratchPath("relative/"), std::string()}) {
    const int lookup_count = CountLookups([&] {
      for (int count = 0; count < kDirectoryCount; ++count) {
        const std::string path = fmt::format("{}b/c/d/e/{}", prefix, ++index);
        EXPECT_EQ(::mkdirat(base.get(), path.c_str(), 0755), 0);
      }
    });
    // The kernel sends five lookups from "a" on, and up to two requests before those.
    EXPECT_LE(lookup_count, 4 * kDirectoryCount) << prefix;
  }
}

// The first call passes both directories once, and then fails outside the mount.
TEST_F(PathWalkTest, AFailedRenameLeavesNoDirectoryToAnIdenticalOne) {
  const fs::path link = cluster().GetScratchPath("a/b");
  fs::create_directory(link.parent_path());
  const std::string source = link / "source";
  const std::string target = link / "target";
  const auto rename_through = [&](const std::string& directory) {
    fs::remove(link);
    fs::create_symlink(directory, link);
    return CallWithAllRegisters(SYS_renameat2, AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str());
  };
  WriteWholeFile(GetPath("a/b/source"), "old");
  fs::create_directory(GetSecondPath("a/new"));
  WriteWholeFile(GetSecondPath("a/new/source"), "new");
  ASSERT_EQ(rename_through(GetPath("a/b/../../../absent")), ENOENT);
  fs::rename(GetSecondPath("a/b"), GetSecondPath("a/old"));
  fs::rename(GetSecondPath("a/new"), GetSecondPath("a/b"));
  ASSERT_EQ(rename_through(GetPath("a/b")), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("a/b/target")), "new");
  EXPECT_EQ(ReadWholeFile(GetSecondPath("a/old/source")), "old");
}

}  // namespace
}  // namespace stripeflow::test
