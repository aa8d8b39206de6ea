#include <dirent.h>
#include <sys/fsuid.h>

#include <filesystem>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "mount_protocol/removal_ioctl.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

class ListingTest : public MountFixture {
 protected:
  static std::string MakeName(std::size_t index) { return fmt::format("{:04}", index); }

  // Each file's size is its index.
  void CreateFiles(const std::string& directory, std::size_t file_count) {
    fs::create_directories(GetPath(directory));
    const auto client = cluster().Connect();
    std::vector<std::jthread> threads;
    constexpr std::size_t kThreadCount = 16;
    for (std::size_t first_index = 0; first_index < kThreadCount; ++first_index) {
      threads.emplace_back([&, first_index] {
        for (std::size_t index = first_index; index < file_count; index += kThreadCount) {
          const std::string path = fmt::format("/{}/{}", directory, MakeName(index));
          auto file = GetValue(client.Open(path, {.can_write = true, .creates = true}));
          EXPECT_TRUE(IsOk(file.Write(0, AsBytes(std::string(index, 'x')))));
        }
      });
    }
  }
  int RemoveByIoctl(const std::string& directory, const std::string& name) {
    RemovalMessage message;
    name.copy(message.names.data(), name.size());
    return GetErrno(
        ::ioctl(OpenFile(GetPath(directory), O_RDONLY).get(), kRemoveNamesIoctl, &message));
  }
};

TEST_F(ListingTest, AListingShowsEachChangeOfAFileThatItHasPrefetched) {
  constexpr std::size_t kFileCount = 120;
  CreateFiles("directory", kFileCount);
  // Files that have just changed get no lease.
  std::this_thread::sleep_for(2100ms);
  ASSERT_EQ(std::distance(fs::directory_iterator(GetSecondPath("directory")), {}), kFileCount);
  for (std::size_t index = 0; index < kFileCount; ++index) {
    const std::string name = "directory/" + MakeName(index);
    std::size_t expected_size = index;
    if (index == 20 || index == 100) {
      WriteAt(OpenFile(index == 20 ? GetPath(name) : GetSecondPath(name)), 999, "x");
      expected_size = 1000;
    } else if (index == 40) {
      fs::resize_file(GetPath(name), expected_size = 1);
    } else if (index == 60) {
      WriteWholeFile(GetPath("new"), "new");
      fs::rename(GetPath("new"), GetPath(name));
      expected_size = 3;
    }
    const auto start_time = std::chrono::system_clock::now();
    if (index == 80) WriteAt(OpenFile(GetPath(name)), 0, "y");
    const struct stat attributes = GetAttributes(GetSecondPath(name));
    EXPECT_EQ(attributes.st_size, expected_size) << "index=" << index;
    if (index == 80) {
      EXPECT_GE(attributes.st_mtime, std::chrono::system_clock::to_time_t(start_time - 1s));
    }
  }
}

TEST_F(ListingTest, RmRemovesATreeOnAMountWithoutTheClusterKey) {
  CreateFiles("tree/wide", 300);
  for (std::size_t index = 0; index < 5; ++index) CreateFiles("tree/" + MakeName(index), 2);
  CreateFiles("kept", 1);
  fs::create_directory_symlink("../kept", GetPath("tree/link"));
  const FileDescriptor open_file = OpenFile(GetPath("tree/wide/0100"));
  ASSERT_TRUE(IsOk(RunStripeflow({"rm", "-r", GetPath("tree")})));
  EXPECT_FALSE(fs::exists(GetSecondPath("tree")));
  EXPECT_TRUE(fs::exists(GetSecondPath("kept/0000")));
  EXPECT_EQ(ReadAt(open_file, 0, 200), std::string(100, 'x'));
  EXPECT_FALSE(IsOk(RunStripeflow({"rm", "-r", first_mount().path()})));
}

TEST_F(ListingTest, TheRemovalIoctlNeedsAnUnlinkAndTheCallersPermissions) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  CreateFiles("shared", 6);
  CreateFiles("other", 1);
  fs::permissions(GetPath("shared"), fs::perms::all | fs::perms::sticky_bit);
  constexpr uid_t kUser = 60'001;
  for (std::size_t index = 1; index < 6; ++index)
    ASSERT_EQ(::chown(GetPath("shared/" + MakeName(index)).c_str(), kUser, 0), 0);
  std::jthread([&] {
    ::setfsuid(kUser);
    EXPECT_EQ(RemoveByIoctl("shared", "0001"), EPERM);
    fs::remove(GetPath("shared/0002"));
    EXPECT_EQ(RemoveByIoctl("shared", "0000"), EPERM);
    fs::remove(GetPath("shared/0003"));
    EXPECT_EQ(RemoveByIoctl("shared", "../other/0000"), EINVAL);
    fs::remove(GetPath("shared/0004"));
    EXPECT_EQ(RemoveByIoctl("shared", "0005"), 0);
  }).join();
  EXPECT_EQ(std::distance(fs::directory_iterator(GetPath("shared")), {}), 2);
  EXPECT_FALSE(fs::exists(GetPath("shared/0005")));
}

}  // namespace
}  // namespace stripeflow::test
