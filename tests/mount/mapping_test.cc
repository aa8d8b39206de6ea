#include <sys/mman.h>
#include <sys/utsname.h>

#include <cstdio>
#include <span>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

#ifdef STRIPEFLOW_PRELOADED
constexpr bool kIsPreloaded = true;
#else
constexpr bool kIsPreloaded = false;
#endif

bool HasSharedMappings() {
  utsname system{};
  ::uname(&system);
  std::pair<int, int> version;
  std::sscanf(system.release, "%d.%d", &version.first, &version.second);
  return version >= std::pair(6, 9);
}

class SharedMapping {
 public:
  SharedMapping(const FileDescriptor& file, std::size_t size, int protection)
      : bytes_(static_cast<char*>(::mmap(nullptr, size, protection, MAP_SHARED, file.get(), 0)),
               size) {
    if (bytes_.data() == MAP_FAILED)
      throw std::system_error(errno, std::generic_category(), "mmap");
  }
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { ::munmap(bytes_.data(), bytes_.size()); }

  std::string_view GetText() const { return {bytes_.data(), bytes_.size()}; }
  void Store(std::size_t offset, std::string_view text) { text.copy(&bytes_[offset], text.size()); }
  int Synchronize() { return GetErrno(::msync(bytes_.data(), bytes_.size(), MS_SYNC)); }

 private:
  std::span<char> bytes_;
};

using MappingTest = MountFixture;

TEST_F(MappingTest, AReadOnlySharedMappingShowsTheFileAndFollowsBothMounts) {
  if (!HasSharedMappings() && !kIsPreloaded) GTEST_SKIP() << "it needs Linux 6.9 or the library";
  std::string text = GenerateText(kMiB + 5, 1);
  WriteWholeFile(GetSecondPath("file"), text);
  const SharedMapping mapping(OpenFile(GetPath("file"), O_RDONLY), text.size(), PROT_READ);
  EXPECT_TRUE(mapping.GetText() == text);
  const FileDescriptor writer = OpenFile(GetPath("file"));
  EXPECT_TRUE(mapping.GetText() == text);
  text = GenerateText(text.size(), 2);
  WriteAt(writer, 0, text);
  EXPECT_TRUE(mapping.GetText() == text);
  text = GenerateText(text.size(), 3);
  WriteAt(OpenFile(GetSecondPath("file")), 0, text);
  EXPECT_TRUE(WaitUntil([&] { return mapping.GetText() == text; }, 30s));
}

TEST_F(MappingTest, StoresKeepWhatAnotherMountHasWrittenToTheSamePage) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs Linux 6.9";
  std::string expected = GenerateText(6000, 1);
  WriteWholeFile(GetPath("file"), expected);
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  {
    SharedMapping mapping(OpenFile(GetPath("file")), expected.size(), PROT_READ | PROT_WRITE);
    for (std::size_t offset = 0; offset < 5800; offset += 500) {
      mapping.Store(offset, "stored");
      WriteAt(other, static_cast<off_t>(offset + 100), "written");
      expected.replace(offset, 6, "stored").replace(offset + 100, 7, "written");
      ASSERT_EQ(mapping.Synchronize(), 0);
      ASSERT_TRUE(ReadAt(other, 0, kMiB) == expected) << "offset=" << offset;
    }
    mapping.Store(5996, "last");
  }
  EXPECT_TRUE(ReadAt(other, 0, kMiB) == expected.replace(5996, 4, "last"));
}

TEST_F(MappingTest, StoresSurviveWritesAndTruncatesOfTheSameMount) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs Linux 6.9";
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(::ftruncate(file.get(), 4 * kMiB), 0);
  std::string expected = GenerateText(4 * kMiB, 1);
  SharedMapping mapping(file, expected.size(), PROT_READ | PROT_WRITE);
  mapping.Store(0, expected);
  WriteAt(file, 10, "written");
  ASSERT_EQ(::ftruncate(file.get(), 3 * kMiB + 1), 0);
  ASSERT_EQ(::fsync(file.get()), 0);
  expected.replace(10, 7, "written").resize(3 * kMiB + 1);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected);
}

}  // namespace
}  // namespace stripeflow::test
