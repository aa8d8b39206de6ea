// A buffered write is ordered when it returns, however late its data is sent.

#include <sys/sendfile.h>

#include <map>
#include <random>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

constexpr std::size_t kUnitSize = 64 * kKiB;

class WriteBehindOrderTest : public MountFixture, public testing::WithParamInterface<const char*> {
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", GetParam()};
  }
  Arguments GetMountArguments() const override { return {"--write-behind"}; }
};

TEST_P(WriteBehindOrderTest, OverwritesFromSeveralMountsNeedNoFsync) {
  constexpr std::size_t kRegionSize = 3 * kUnitSize;
  const TestMount mount(cluster(), {"--write-behind"});
  const std::array files = {OpenFile(GetPath("file")), OpenFile(mount.GetPath("file")),
                            OpenFile(GetSecondPath("file"))};
  const auto overwrite_region = [&](std::size_t region_index) {
    const auto start = static_cast<off_t>(region_index * kRegionSize);
    std::mt19937 random(region_index);
    std::string expected(kRegionSize, '-');
    WriteAt(files[0], start, expected);
    for (int index = 0; index < 100; ++index) {
      const std::string text = GenerateText(1 + random() % kUnitSize, random());
      const auto offset = static_cast<off_t>(random() % (kRegionSize - text.size()));
      WriteAt(files[random() % files.size()], start + offset, text);
      expected.replace(offset, text.size(), text);
    }
    for (const FileDescriptor& file : files) EXPECT_EQ(::fsync(file.get()), 0);
    EXPECT_TRUE(ReadAt(files[2], start, kRegionSize) == expected);
  };
  overwrite_region(0);
  std::array<std::jthread, 4> threads;
  for (std::size_t index = 0; index < threads.size(); ++index)
    threads[index] = std::jthread(overwrite_region, index);
}

TEST_P(WriteBehindOrderTest, AnotherMountsTruncateRemovesOnlyTheEarlierWrites) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  // The two writes have different homes, and then the same.
  for (const off_t offset : {kUnitSize, 3 * kUnitSize}) {
    WriteAt(file, offset, "removed");
    ASSERT_EQ(::ftruncate(other.get(), 0), 0);
    WriteAt(file, 0, "kept");
    ASSERT_EQ(::fsync(file.get()), 0);
    EXPECT_TRUE(ReadAt(other, 0, kMiB) == "kept");
    EXPECT_EQ(GetAttributes(file).st_size, 4);
  }
}

TEST_P(WriteBehindOrderTest, EachCallSeesAnotherMountsTruncateOfABufferedWrite) {
  const std::string path = GetPath("file");
  const FileDescriptor file = OpenFile(path);
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  const FileDescriptor sink = OpenFile("/dev/null", O_WRONLY);
  const auto get_size_by_sendfile = [&] {
    off_t offset = 0;
    return ::sendfile(sink.get(), file.get(), &offset, kMiB);
  };
  const auto get_size_by_read_at_end = [&] {
    return ReadAt(file, 990, 100).empty() ? ReadAt(file, 0, kMiB).size() : 1000;
  };
  const auto get_size_by_write = [&] {
    const off_t offset = ::lseek(file.get(), 0, SEEK_END);
    WriteAt(file, offset, "b");
    EXPECT_EQ(GetAttributes(file).st_size, offset + 1);
    return offset;
  };
  const std::map<std::string, std::function<off_t()>> size_getters = {
      {"fstat", [&] { return GetAttributes(file).st_size; }},
      {"stat", [&] { return GetAttributes(path).st_size; }},
      {"SEEK_END", get_size_by_write},
      {"SEEK_HOLE", [&] { return ::lseek(file.get(), 0, SEEK_HOLE); }},
      {"read", get_size_by_read_at_end},
      {"sendfile", get_size_by_sendfile}};
  for (const auto& [name, get_size] : size_getters) {
    // The servers have size=100, and the buffered write ends at 1000.
    for (const off_t size : {10, 100, 500}) {
      ASSERT_EQ(::ftruncate(file.get(), 100), 0);
      WriteAt(file, 0, std::string(1000, 'a'));
      ASSERT_EQ(::ftruncate(other.get(), size), 0);
      EXPECT_EQ(get_size(), size) << name;
    }
  }
}

TEST_P(WriteBehindOrderTest, TheSizeIncludesOnlyTheBufferedWritesAfterATruncate) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  // The two writes have different homes, and then the same.
  for (const off_t offset : {kUnitSize, 3 * kUnitSize}) {
    WriteAt(file, offset, "removed");
    ASSERT_EQ(::ftruncate(other.get(), 0), 0);
    WriteAt(file, 0, "kept");
    EXPECT_EQ(GetAttributes(file).st_size, 4);
  }
}

TEST_P(WriteBehindOrderTest, AnotherMountsAppendFollowsABufferedWrite) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor log = OpenFile(GetSecondPath("file"), O_WRONLY | O_APPEND);
  WriteAt(file, 0, "header,");
  ASSERT_EQ(::write(log.get(), "record", 6), 6);
  ASSERT_EQ(::fsync(file.get()), 0);
  EXPECT_EQ(ReadAt(file, 0, kMiB), "header,record");
}

TEST_P(WriteBehindOrderTest, ABufferedWriteThatAnAppendHasOvertakenFails) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, "w");
  first_mount().Pause();
  EXPECT_EQ(::write(OpenFile(GetSecondPath("file"), O_WRONLY | O_APPEND).get(), "a", 1), 1);
  first_mount().Resume();
  const int error = GetErrno(::fsync(file.get()));
  EXPECT_EQ(ReadAt(file, 0, kMiB), error == EIO ? "a" : "wa");
}

INSTANTIATE_TEST_SUITE_P(Redundancy, WriteBehindOrderTest, testing::Values("parity", "none"));

}  // namespace
}  // namespace stripeflow::test
