// A path costs one call of the metadata service, or none under its lease, and is never outdated.

#include <filesystem>
#include <thread>

#include "cluster/port_reservation.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

class PathWalkTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    cluster().Stop(Meta(0));
    cluster().Start(Meta(0), {"--metrics-listen", metrics_address_});
    fs::create_directories(GetPath("a/b/c/d/e"));
  }

  int CountLookups(const std::function<void()>& work) const {
    const int earlier_count = GetLookupCount();
    work();
    return GetLookupCount() - earlier_count;
  }
  // The mount then answers all lookups of `path` from memory.
  void WaitForLease(const std::string& path) const {
    constexpr int kCallCount = 200;
    const auto check_path = [&] {
      for (int count = 0; count < kCallCount; ++count) std::ignore = fs::exists(path);
    };
    ASSERT_TRUE(WaitUntil([&] { return CountLookups(check_path) < kCallCount / 2; }));
  }

 private:
  int GetLookupCount() const {
    const std::string name = R"(meta_call_latency_seconds_count{call="lookup"} )";
    const std::string text =
        RunCommand({"curl", "--silent", "--noproxy", "*", metrics_address_ + "/metrics"}).output;
    return std::stoi(text.substr(text.find(name) + name.size()));
  }

  const std::string metrics_address_ = GetValue(PortReservation().ReserveAddresses(1)).front();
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
  // Each of the three walks may also ask for the root directory. The kernel sends 18 lookups.
  EXPECT_LE(lookup_count, 7 * kFileCount);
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
    ASSERT_TRUE(fs::exists(path)) << name;
    fs::rename(GetSecondPath(name), GetSecondPath(name + ".moved"));
    ASSERT_FALSE(fs::exists(path)) << name;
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

TEST_F(PathWalkTest, ARepeatedRelativePathStartsAtItsNewBase) {
  fs::create_directories(GetPath("x/x"));
  const FileDescriptor root = OpenFile(first_mount().path(), O_PATH);
  const FileDescriptor child = OpenFile(GetPath("x"), O_PATH);
  const FileDescriptor base(::dup(root.get()));
  const auto check_path = [&] { return GetErrno(::faccessat(base.get(), "x/x", F_OK, 0)); };
  ASSERT_EQ(check_path(), 0);
  fs::create_directory(GetSecondPath("x/x/x"));
  ASSERT_EQ(::dup2(child.get(), base.get()), base.get());
  EXPECT_EQ(check_path(), 0);
}

}  // namespace
}  // namespace stripeflow::test
