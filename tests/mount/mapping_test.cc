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

TEST_F(MappingTest, AStorePastTheSizeBeforeAnotherMountsExtensionIsKept) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs Linux 6.9";
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  std::string expected;
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(::ftruncate(other.get(), std::ssize(expected) + 6), 0);
    SharedMapping(file, expected.size() + 6, PROT_READ | PROT_WRITE)
        .Store(expected.size(), "stored");
    ASSERT_EQ(ReadAt(other, 0, kMiB), expected += "stored");
  }
}

// Returns the bytes of a new mapping. A write from a page past the kernel's size stops there,
// without SIGBUS.
std::string ReadNewMapping(const FileDescriptor& file, std::size_t size) {
  void* const mapping = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
  EXPECT_EQ(::write(copy.get(), mapping, size), static_cast<ssize_t>(size));
  ::munmap(mapping, size);
  return ReadAt(copy, 0, size);
}

class NewMappingTest : public MountFixture, public testing::WithParamInterface<const char*> {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", GetParam()};
  }

  // Extends the file by a write, a truncate or fallocate, according to `round`.
  static void ExtendFile(const FileDescriptor& file, int round, std::size_t size,
                         std::string& text) {
    const auto end = static_cast<off_t>(text.size() + size);
    if (round % 3 == 0) {
      WriteAt(file, std::ssize(text), GenerateText(size, round));
      text += GenerateText(size, round);
    } else {
      EXPECT_EQ(round % 3 == 1 ? ::ftruncate(file.get(), end) : ::fallocate(file.get(), 0, 0, end),
                0);
      text.resize(end);
    }
  }
};

TEST_P(NewMappingTest, ShowsEveryEarlierExtensionByAnotherMount) {
  int index = 0;
  for (const int flags : {O_RDONLY, O_RDWR, O_RDWR | O_APPEND}) {
    // A read of a partial last page makes the kernel's size exact.
    for (const std::size_t added_size : {8192, 9000}) {
      const std::string name = fmt::format("file{}", index++);
      const FileDescriptor file = OpenFile(GetPath(name), flags | O_CREAT);
      const FileDescriptor writer = OpenFile(GetSecondPath(name));
      std::string text;
      for (int round = 0; round < 12; ++round) {
        if (round % 4 == 1) ::lseek(file.get(), 0, SEEK_END);
        if (round % 4 == 2) GetAttributes(file);
        if (round % 4 == 3) ::fchmod(file.get(), 0644);
        ExtendFile(writer, round, added_size, text);
        ASSERT_TRUE(ReadNewMapping(file, text.size()) == text) << name << ", round=" << round;
      }
    }
  }
}

TEST_P(NewMappingTest, APausedReaderDoesNotStopExtensionsAndThenFollowsThem) {
  std::string text;
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY | O_CREAT);
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  first_mount().Pause();
  for (int round = 0; round < 3; ++round) ExtendFile(writer, round, 9000, text);
  first_mount().Resume();
  EXPECT_EQ(GetAttributes(file).st_size, std::ssize(text));
  ExtendFile(writer, 0, 9000, text);
  EXPECT_TRUE(ReadNewMapping(file, text.size()) == text);
}

INSTANTIATE_TEST_SUITE_P(Redundancy, NewMappingTest, testing::Values("parity", "none"));

}  // namespace
}  // namespace stripeflow::test
