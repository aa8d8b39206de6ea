#include <filesystem>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class MountSizeLeaseTest : public MountFixture {
 protected:
  static constexpr std::size_t kFileCount = 32;  // Several for each event loop.

  // Calls `check` with each file's name and a descriptor whose open has leased the size.
  void ForEachLeasedFile(const std::function<void(const std::string&, int)>& check) {
    for (std::size_t index = 0; index < kFileCount; ++index)
      WriteWholeFile(GetPath(std::to_string(index)), "old");
    // Files that have just changed get no lease.
    std::this_thread::sleep_for(150ms);
    for (std::size_t index = 0; index < kFileCount; ++index) {
      const std::string name = std::to_string(index);
      check(name, OpenFile(GetSecondPath(name), O_RDONLY).get());
    }
  }
  // Each file uses another kind of call first, since a query would hide a stale lease.
  static void ExpectSize(const std::string& name, int descriptor, off_t expected_size) {
    std::array<char, 64> bytes{};
    struct stat attributes {};
    switch (std::stoi(name) % 3) {
      case 0:
        EXPECT_EQ(::pread(descriptor, bytes.data(), bytes.size(), 0), expected_size) << name;
        break;
      case 1:
        EXPECT_EQ(::lseek(descriptor, 0, SEEK_END), expected_size) << name;
        break;
      default:
        ASSERT_EQ(::fstat(descriptor, &attributes), 0) << name;
        EXPECT_EQ(attributes.st_size, expected_size) << name;
    }
  }
};

TEST_F(MountSizeLeaseTest, CallsRightAfterAnOpenSeeAnExtensionByEitherHost) {
  ForEachLeasedFile([&](const std::string& name, int descriptor) {
    WriteAt(OpenFile(std::stoi(name) % 2 == 0 ? GetPath(name) : GetSecondPath(name)), 9, "x");
    ExpectSize(name, descriptor, 10);
  });
}

TEST_F(MountSizeLeaseTest, CallsRightAfterAnOpenSeeATruncateByEitherHost) {
  ForEachLeasedFile([&](const std::string& name, int descriptor) {
    const int index = std::stoi(name);
    const off_t size = index % 4 < 2 ? 1 : 20;
    std::filesystem::resize_file(index % 2 == 0 ? GetPath(name) : GetSecondPath(name), size);
    ExpectSize(name, descriptor, size);
  });
}

TEST_F(MountSizeLeaseTest, FstatRightAfterAnOpenSeesTheTimeOfAnOverwrite) {
  ForEachLeasedFile([&](const std::string& name, int descriptor) {
    struct stat earlier {};
    struct stat later {};
    ASSERT_EQ(::fstat(descriptor, &earlier), 0);
    WriteAt(OpenFile(GetPath(name)), 0, "new");
    ASSERT_EQ(::fstat(descriptor, &later), 0);
    EXPECT_GT(std::pair(later.st_mtim.tv_sec, later.st_mtim.tv_nsec),
              std::pair(earlier.st_mtim.tv_sec, earlier.st_mtim.tv_nsec));
  });
}

}  // namespace
}  // namespace stripeflow::test
