// io_uring with O_DIRECT, whose offsets Linux 6.1 and 6.12 do not advance.
#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using std::string_view_literals::operator""sv;

constexpr IoInterface kRing = IoInterface::kIoUring;

class DirectRingTest : public MountFixture {
 protected:
  void SetUp() override {
    if (!IsAvailable(kRing)) GTEST_SKIP() << "io_uring is not available";
    MountFixture::SetUp();
    if (!IsSkipped()) file_ = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  }

  FileDescriptor file_;
};

TEST_F(DirectRingTest, WritesAtTheFileOffsetDoNotReplaceEachOther) {
  std::string acknowledged;
  for (const std::string_view record : {"a"sv, "b"sv, "c"sv}) {
    const long result = WriteWith(kRing, file_, /*offset=*/-1, record, 0);
    EXPECT_EQ(result, HasKernelVersion(7, 3) ? 1 : -EIO);
    if (result == 1) acknowledged += record;
  }
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), acknowledged);
}

TEST_F(DirectRingTest, AReadPastTheEndRepeatsNoBytes) {
  for (const std::size_t size : {std::size_t{5000}, std::size_t{kMiB}, std::size_t{kMiB + 5000}}) {
    const std::string text = GenerateText(size, 1);
    WriteAt(file_, 0, text);
    std::string buffer(size + 3000, '\0');
    EXPECT_EQ(ReadWith(kRing, file_, 0, buffer), size);
    EXPECT_TRUE(buffer.starts_with(text));
  }
}

class PartialDirectRingTest : public DirectRingTest {
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none"};
  }
  Arguments GetMountArguments() const override {
    return {"--stripe-size", "1MiB", "--timeout", "8s"};
  }
};

TEST_F(PartialDirectRingTest, TheRestOfAWriteDoesNotReplaceItsStart) {
  const std::string text = GenerateText(kMiB + 5000, 1);
  WriteAt(file_, 0, text);
  const ProcessName server = FindHome("file", 1);
  cluster().Pause(server);
  EXPECT_LT(WriteWith(kRing, file_, 0, text, 0), std::ssize(text));
  cluster().Resume(server);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

// The mount takes any kernel for an old one.
class OldKernelDirectRingTest : public DirectRingTest {
  Arguments GetMountLauncher() const override { return {"setarch", "--uname-2.6"}; }
};

TEST_F(OldKernelDirectRingTest, RefusesOnlyCallsAtTheFileOffset) {
  std::string buffer(1, '\0');
  for (const std::string_view record : {"a"sv, "b"sv}) {
    EXPECT_EQ(WriteWith(kRing, file_, 0, record, 0), 1);
    EXPECT_EQ(WriteWith(kRing, file_, /*offset=*/-1, "x"sv, 0), -EIO);
    EXPECT_EQ(ReadWith(kRing, file_, /*offset=*/-1, buffer), -EIO);
    EXPECT_EQ(ReadWith(kRing, file_, 0, buffer), 1);
    EXPECT_EQ(buffer, record);
  }
  EXPECT_EQ(WriteWith(IoInterface::kSynchronous, file_, /*offset=*/-1, "c"sv, 0), 1);
  EXPECT_EQ(WriteWith(IoInterface::kLibaio, file_, 1, "d"sv, 0), 1);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "cd");
}

}  // namespace
}  // namespace stripeflow::test
