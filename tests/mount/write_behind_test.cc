// Which calls wait for buffered writes. No write becomes durable while its parity server is paused.

#include <random>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "mount/support/ring.h"

namespace stripeflow::test {
namespace {

class PausedParityTest : public WriteBehindFixture {
 protected:
  Arguments GetMountArguments() const override {
    Arguments arguments = WriteBehindFixture::GetMountArguments();
    arguments.insert(arguments.end(), {"--timeout", "20s"});
    return arguments;
  }
  void SetUp() override {
    WriteBehindFixture::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    WriteWholeFile(GetPath("file"), "0123456789");
    file_ = OpenFile(GetPath("file"));
    parity_server_ = FindParityServer("file");
  }

  FileDescriptor file_;
  ProcessName parity_server_;
};

class RegisteredFileTest : public WriteBehindFixture {
 protected:
  // With async I/O, these writes are refused.
  Arguments GetMountArguments() const override { return {"--write-behind", "--no-async-io"}; }
};

// The kernel sends no flush request when io_uring drops such a file.
TEST_F(RegisteredFileTest, AWriteOfIoUringIsNotBuffered) {
  Ring ring;
  if (!ring.is_valid()) GTEST_SKIP() << "io_uring is not available";
  ASSERT_TRUE(ring.RegisterFile(OpenFile(GetPath("file"))));
  io_uring_sqe entry = MakeRingEntry(IORING_OP_WRITE, 0, 0, std::string_view("data"));
  entry.flags = IOSQE_FIXED_FILE;
  const long result = ring.RunEntry(entry);
  if (result == -EIO) GTEST_SKIP() << "on this kernel, an io_uring write needs O_DIRECT";
  ASSERT_EQ(result, 4);
  first_mount().Kill();
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "data");
}

TEST_F(PausedParityTest, AReadDoesNotWaitForBufferedWrites) {
  ASSERT_EQ(ReadAt(file_, 0, 10), "0123456789");
  cluster().Pause(parity_server_);
  WriteAt(file_, 4, "abc");
  WriteAt(file_, 5, "X");
  EXPECT_EQ(ReadAt(file_, 4, 3), "aXc");
  EXPECT_EQ(ReadAt(file_, 0, 3), "012");
  cluster().Resume(parity_server_);
  ASSERT_EQ(::fsync(file_.get()), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "0123aXc789");
}

TEST_F(PausedParityTest, LargeWritesAreBuffered) {
  constexpr off_t kSize = 4 * kMiB;
  const std::string text = GenerateText(kSize, 1);
  cluster().Pause(parity_server_);
  for (off_t index = 0; index < 3; ++index) WriteAt(file_, index * kSize, text);
  cluster().Resume(parity_server_);
  ASSERT_EQ(::fsync(file_.get()), 0);
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  for (off_t index = 0; index < 3; ++index)
    EXPECT_TRUE(ReadAt(other, index * kSize, kSize) == text) << "index=" << index;
}

class BufferedReadTest : public MountFixture {
  Arguments GetMountArguments() const override {
    return {"--write-behind", "--stripe-size", "4KiB"};
  }
};

TEST_F(BufferedReadTest, EachReadShowsTheLatestWritesAndTruncatesOfAllMounts) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  std::mt19937 random(1);
  std::string expected;
  for (int round = 0; round < 600; ++round) {
    const std::size_t offset = random() % (24 * kKiB);
    const std::size_t size = 1 + random() % (6 * kKiB);
    const std::size_t kind = random() % 20;
    if (kind == 0) {
      ASSERT_EQ(::ftruncate(other.get(), offset), 0);
      expected.resize(offset);
    } else if (kind < 10) {
      const std::string text = GenerateText(size, random());
      WriteAt(kind == 1 ? other : file, offset, text);
      expected.resize(std::max(expected.size(), offset + size));
      expected.replace(offset, size, text);
    } else {
      ASSERT_TRUE(ReadAt(file, offset, size) ==
                  expected.substr(std::min(offset, expected.size()), size))
          << "round=" << round;
    }
  }
}

}  // namespace
}  // namespace stripeflow::test
