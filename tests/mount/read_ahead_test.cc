#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class MountReadAheadTest : public MountFixture {
 protected:
  // Alternates between small sequential reads and overwrites of the next bytes by `writer_path`.
  void ExpectReadsToFollow(const std::string& writer_path) {
    constexpr std::size_t kReadSize = kKiB;
    for (int round = 0; round < 3; ++round) {
      const std::string name = fmt::format("/file{}", round);
      std::string text = GenerateText(kMiB, round);
      WriteWholeFile(GetSecondPath(name), text);
      // Servers lease only a file that has not just changed.
      std::this_thread::sleep_for(150ms);
      const FileDescriptor reader = OpenFile(GetPath(name), O_RDONLY);
      for (std::size_t offset = 0; offset < 300 * kReadSize; offset += kReadSize) {
        FileDescriptor writer;
        if (offset % (100 * kReadSize) == 90 * kReadSize) {
          writer = OpenFile(writer_path + name);
          WriteAt(writer, static_cast<off_t>(offset), "written");
          text.replace(offset, 7, "written");
        }
        ASSERT_TRUE(ReadAt(reader, static_cast<off_t>(offset), kReadSize) ==
                    text.substr(offset, kReadSize))
            << "offset=" << offset;
      }
    }
  }
};

TEST_F(MountReadAheadTest, ASequentialReaderSeesEachWriteOfAnotherMount) {
  ExpectReadsToFollow(GetSecondPath(""));
}

TEST_F(MountReadAheadTest, ASequentialReaderSeesEachWriteOfItsOwnMount) {
  ExpectReadsToFollow(GetPath(""));
}

class WriteBehindReadAheadTest : public MountReadAheadTest {
  Arguments GetMountArguments() const override { return {"--write-behind"}; }
};

TEST_F(WriteBehindReadAheadTest, ASequentialReaderSeesEachBufferedWrite) {
  ExpectReadsToFollow(GetPath(""));
}

}  // namespace
}  // namespace stripeflow::test
