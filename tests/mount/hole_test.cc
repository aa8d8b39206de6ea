#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using HoleTest = MountFixture;
using RangeList = std::vector<std::pair<off_t, off_t>>;

constexpr auto kBlock = static_cast<off_t>(kBlockSize);

RangeList ListDataRanges(const FileDescriptor& file) {
  RangeList ranges;
  for (off_t end = 0, start = 0; (start = ::lseek(file.get(), end, SEEK_DATA)) >= 0;) {
    end = ::lseek(file.get(), start, SEEK_HOLE);
    ranges.emplace_back(start, end);
    if (end <= start) return ranges;
  }
  EXPECT_EQ(errno, ENXIO);
  return ranges;
}

TEST_F(HoleTest, SeeksFindTheBlocksThatAnotherMountHasWritten) {
  constexpr off_t kFarOffset = off_t{1} << 45;
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  EXPECT_EQ(ListDataRanges(file), RangeList());
  EXPECT_EQ(GetErrno(::lseek(file.get(), 0, SEEK_HOLE)), ENXIO);

  WriteAt(writer, 3 * kBlock + 1, "x");
  WriteAt(writer, kMiB, GenerateText(8 * kMiB, 1));
  WriteAt(writer, kFarOffset, std::string(10, '\0'));
  EXPECT_EQ(ListDataRanges(file),
            (RangeList{{3 * kBlock, 4 * kBlock}, {kMiB, 9 * kMiB}, {kFarOffset, kFarOffset + 10}}));
  EXPECT_EQ(::lseek(file.get(), 3 * kBlock + 7, SEEK_DATA), 3 * kBlock + 7);
  EXPECT_EQ(::lseek(file.get(), 7, SEEK_HOLE), 7);
  EXPECT_EQ(GetErrno(::lseek(file.get(), -1, SEEK_DATA)), ENXIO);

  ASSERT_EQ(::ftruncate(writer.get(), 2 * kMiB + 1), 0);
  ASSERT_EQ(::ftruncate(writer.get(), kGiB), 0);
  EXPECT_EQ(ListDataRanges(file), (RangeList{{3 * kBlock, 4 * kBlock}, {kMiB, 2 * kMiB + kBlock}}));
}

TEST_F(HoleTest, BlockCountsLeaveOutHolesSoThatTarAndCpKeepThem) {
  constexpr off_t kSize = 256 * kMiB;
  const std::string text = GenerateText(kMiB + 1, 1);
  WriteWholeFile(GetPath("dense"), text);
  EXPECT_EQ(GetAttributes(GetSecondPath("dense")).st_blocks, DivideRoundingUp(text.size(), 512));
  WriteAt(OpenFile(GetPath("sparse")), kSize - 1, "x");
  EXPECT_EQ(GetAttributes(GetSecondPath("sparse")).st_blocks * 512, kBlock);

  ASSERT_TRUE(IsOk(RunCommand({"tar", "-C", GetSecondPath(""), "-Scf", GetPath("tar"), "sparse"})));
  EXPECT_LT(GetAttributes(GetPath("tar")).st_size, 64 * kKiB);
  ASSERT_TRUE(IsOk(RunCommand({"cp", GetSecondPath("sparse"), GetSecondPath("copy")})));
  ASSERT_TRUE(IsOk(RunCommand({"tar", "-C", GetPath(""), "-xf", GetPath("tar")})));
  for (const char* name : {"copy", "sparse"}) {
    const FileDescriptor file = OpenFile(GetPath(name), O_RDONLY);
    EXPECT_EQ(ListDataRanges(file), (RangeList{{kSize - kBlock, kSize}}));
    EXPECT_EQ(ReadAt(file, kSize - 2, 10), std::string("\0x", 2));
  }

  const FileDescriptor dense = OpenFile(GetPath("dense"), O_RDWR | O_TRUNC);
  ASSERT_EQ(::ftruncate(dense.get(), kSize), 0);
  EXPECT_TRUE(WaitUntil([&] { return GetAttributes(dense).st_blocks * 512 == kBlock; }));
}

TEST_F(HoleTest, GapsWithinABlockAreData) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  for (off_t offset = 0; offset < 60'000; offset += 1000) WriteAt(file, offset, "x");
  EXPECT_EQ(ListDataRanges(file), (RangeList{{0, 59'001}}));
}

}  // namespace
}  // namespace stripeflow::test
