// io_uring, whose offsets many kernels do not advance.
#include <sys/prctl.h>

#include <filesystem>

#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using std::string_view_literals::operator""sv;

constexpr IoInterface kRing = IoInterface::kIoUring;

// The parameters are the flags of the descriptor, the interface, and whether the mounts have ptrace
// access to this process.
class DirectRingTest : public MountFixture,
                       public ::testing::WithParamInterface<std::tuple<int, IoInterface, bool>> {
 protected:
  void SetUp() override {
    if (!IsAvailable(GetRing())) GTEST_SKIP() << "io_uring is not available";
    ::prctl(PR_SET_PTRACER, ::getpid());
    MountFixture::SetUp();
    if (IsSkipped()) return;
    ::prctl(PR_SET_DUMPABLE, HasPtraceAccess() ? 1 : 0);
    file_ = OpenFile(GetPath("file"), O_RDWR | O_CREAT | std::get<0>(GetParam()));
  }
  void TearDown() override { ::prctl(PR_SET_DUMPABLE, 1); }
  Arguments GetMountLauncher() const override {
    if (HasPtraceAccess() || ::geteuid() != 0) return {};
    return {"setpriv", "--bounding-set", "-sys_ptrace"};
  }
  static IoInterface GetRing() { return std::get<1>(GetParam()); }
  static bool HasPtraceAccess() { return std::get<2>(GetParam()); }

  FileDescriptor file_;
};

TEST_P(DirectRingTest, WritesAtTheFileOffsetDoNotReplaceEachOther) {
  std::string acknowledged;
  for (const std::string_view record : {"a"sv, "b"sv, "c"sv}) {
    const long result = WriteWith(GetRing(), file_, /*offset=*/-1, record, 0);
    if (result == 1) acknowledged += record;
    EXPECT_EQ(result, acknowledged.empty() && HasPtraceAccess() ? -EIO : 1);
  }
  const std::string text = ReadWholeFile(GetSecondPath("file"));
  // A known bug: see journal/bugs/io-uring-file-offset.md.
  if (!HasPtraceAccess()) return ExpectKnownFailure(std::ssize(text), /*failure=*/1, /*success=*/3);
  EXPECT_EQ(text, acknowledged);
}

TEST_P(DirectRingTest, AReadPastTheEndRepeatsNoBytes) {
  for (const std::size_t size : {std::size_t{5000}, std::size_t{kMiB}, std::size_t{kMiB + 5000}}) {
    // Only a poll shows that an unreadable call of several requests is one of io_uring.
    const int flags = std::get<0>(GetParam());
    const bool is_polled = flags != O_NONBLOCK && (flags == 0 || HasKernelVersion(6, 12));
    if (size >= kMiB && !HasPtraceAccess() && !is_polled) break;
    const std::string text = GenerateText(size, 1);
    WriteAt(file_, 0, text);
    std::string buffer(size + 3000, '\0');
    EXPECT_EQ(ReadWith(GetRing(), file_, 0, buffer), size);
    EXPECT_TRUE(buffer.starts_with(text));
  }
}

// A known bug: see journal/bugs/io-uring-repeats-partial-transfer.md.
using UnpolledDirectRingTest = DirectRingTest;

TEST_P(UnpolledDirectRingTest, ALargeReadPastTheEndRepeatsNoBytes) {
  WriteAt(file_, 0, GenerateText(kMiB + 5000, 1));
  std::string buffer(kMiB + 8000, '\0');
  const long excess_size = ReadWith(kRing, file_, 0, buffer) - long{kMiB + 5000};
  ExpectKnownFailure(std::min(excess_size, 1L), /*failure=*/1, /*success=*/0);
}

INSTANTIATE_TEST_SUITE_P(Descriptors, UnpolledDirectRingTest,
                         ::testing::Values(std::tuple(O_NONBLOCK, kRing, false)));

TEST_P(DirectRingTest, AShortPreadDoesNotFailTheNextOne) {
  if (std::get<0>(GetParam()) == O_DIRECT && !HasKernelVersion(6, 12))
    GTEST_SKIP() << "the kernel does not poll";
  WriteAt(file_, 0, GenerateText(4096, 1));
  std::string buffer(8192, '\0');
  for (const std::size_t size : {8192, 4096}) {
    EXPECT_EQ(ReadWith(IoInterface::kSynchronous, file_, 0, {buffer.data(), size}), 4096);
  }
}

TEST_P(DirectRingTest, ACompletedEntryDoesNotHideAContinuation) {
  if (!HasPtraceAccess()) GTEST_SKIP() << "the mount cannot read the entries";
  WriteAt(file_, 0, GenerateText(kMiB, 1));
  // Its first request then ends exactly where the file does.
  const std::unique_ptr<char, void (*)(void*)> buffer(
      static_cast<char*>(std::aligned_alloc(kMiB, 2 * kMiB)), std::free);
  EXPECT_EQ(ReadTwiceWithRing(file_, kMiB, 0, {buffer.get(), 2 * kMiB}), kMiB);
}

TEST_P(DirectRingTest, AnotherReadOfTheBatchIsNotTakenForTheContinuation) {
  WriteAt(file_, 0, GenerateText(5000, 1));
  EXPECT_EQ(ReadBatchWithRing(file_, {{{0, 8192}, {0, 4096}}}), (std::vector<long>{5000, 4096}));
  if (!HasPtraceAccess()) return;
  WriteAt(file_, 0, GenerateText(kMiB + 5000, 1));
  EXPECT_EQ(ReadBatchWithRing(file_, {{{0, 2 * kMiB}, {8192, 8192}}}),
            (std::vector<long>{kMiB + 5000, 8192}));
}

// A known bug: see journal/bugs/io-uring-loop-repeats-bytes.md.
TEST_P(DirectRingTest, AReadThatEqualsTheContinuationDoesNotReplaceIt) {
  WriteAt(file_, 0, GenerateText(4096, 1));
  ExpectKnownFailure(ReadBatchWithRing(file_, {{{0, 8192}, {0, 4096}}})[0], /*failure=*/8192,
                     /*success=*/4096);
}

TEST_P(DirectRingTest, ReadsUpToTheEndCanBeRepeated) {
  WriteAt(file_, 0, GenerateText(2 * kMiB, 1));
  std::string buffer(kMiB, '\0');
  for (int pass = 0; pass < 2; ++pass) {
    for (const off_t offset : {0 * kMiB, 1 * kMiB, 2 * kMiB}) {
      EXPECT_EQ(ReadWith(GetRing(), file_, offset, buffer), offset < 2 * off_t{kMiB} ? kMiB : 0);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Descriptors, DirectRingTest,
                         ::testing::Combine(::testing::Values(0, O_DIRECT, O_NONBLOCK),
                                            ::testing::Values(IoInterface::kIoUring,
                                                              IoInterface::kIoUringWorker),
                                            ::testing::Bool()));

class PartialDirectRingTest : public DirectRingTest {
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none"};
  }
  Arguments GetMountArguments() const override {
    return {"--stripe-size", "1MiB", "--timeout", "8s"};
  }
};

TEST_P(PartialDirectRingTest, TheRestOfAWriteDoesNotReplaceItsStart) {
  const std::string text = GenerateText(kMiB + 5000, 1);
  WriteAt(file_, 0, text);
  const ProcessName server = FindHome("file", 1);
  cluster().Pause(server);
  EXPECT_LT(WriteWith(kRing, file_, 0, text, 0), std::ssize(text));
  cluster().Resume(server);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

INSTANTIATE_TEST_SUITE_P(Descriptors, PartialDirectRingTest,
                         ::testing::Combine(::testing::Values(0, O_DIRECT),
                                            ::testing::Values(kRing), ::testing::Values(true)));

// Without io_uring the mount cannot probe the kernel, and assumes that it advances no offset.
class OldKernelDirectRingTest : public DirectRingTest {
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "fusermount3 does not work under a seccomp filter";
    DirectRingTest::SetUp();
  }
  Arguments GetMountLauncher() const override {
    return {std::filesystem::read_symlink("/proc/self/exe").replace_filename("without_ring_setup")};
  }
};

INSTANTIATE_TEST_SUITE_P(Descriptors, OldKernelDirectRingTest,
                         ::testing::Values(std::tuple(O_DIRECT, kRing, true)));

TEST_P(OldKernelDirectRingTest, RefusesOnlyCallsAtTheFileOffset) {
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
