// io_uring, whose offsets many kernels do not advance.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/uio.h>

#include <filesystem>

#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "mount/support/ring.h"
#include "protocol/layout.h"

namespace stripeflow::test {
namespace {

using std::string_view_literals::operator""sv;
using ::testing::AnyOf;
using ::testing::Each;
using ::testing::ElementsAre;

constexpr IoInterface kRing = IoInterface::kIoUring;
constexpr IoInterface kSynchronous = IoInterface::kSynchronous;
constexpr off_t kFileOffset = -1;

// The first mount cannot create a ring, so it assumes that the kernel advances no offset. With
// --async-io, none does.
class GuardedMountFixture : public MountFixture {
 protected:
  virtual bool HasPtraceAccess() const { return true; }

  void SetUp() override {
    if (!IsAvailable(kRing)) GTEST_SKIP() << "io_uring is not available";
    if (::geteuid() != 0) GTEST_SKIP() << "fusermount3 does not work under a seccomp filter";
    MountFixture::SetUp();
  }
  Arguments GetMountLauncher() const override {
    if (UsesAsyncIo() && HasPtraceAccess()) return {};
    const std::string launcher =
        std::filesystem::read_symlink("/proc/self/exe").replace_filename("without_ring_setup");
    if (HasPtraceAccess()) return {launcher};
    return {"setpriv", "--bounding-set", "-sys_ptrace", launcher};
  }
};

// Every mount is in this state until it has probed the kernel.
class UnprobedAsyncRingTest : public GuardedMountFixture {
 protected:
  void SetUp() override {
    if (!SupportsAsyncIo()) GTEST_SKIP() << "--async-io needs root";
    if (!HasKernelVersion(6, 12)) GTEST_SKIP() << "this kernel does not poll before an attempt";
    GuardedMountFixture::SetUp();
  }
  Arguments GetMountArguments() const override { return {"--async-io"}; }
};

TEST_F(UnprobedAsyncRingTest, AWriteSurvivesTheReuseOfItsSlot) {
  Ring ring(1);
  const std::string text = GenerateText(32, 1);
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  for (off_t offset = 0; offset < std::ssize(text); ++offset) {
    ASSERT_EQ(::lseek(file.get(), offset, SEEK_SET), offset);
    ring.Submit({MakeRingEntry(IORING_OP_WRITE, file.get(), offset, {&text[offset], 1})});
    ring.ClearSlots();
    EXPECT_THAT(ring.WaitForResults(), ElementsAre(1));
  }
  EXPECT_EQ(WriteWith(kRing, file, kFileOffset, "x"sv), -EIO);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), text);
}

// The parameters are the flags of the descriptor and those of the submission entries.
class DirectRingTest : public GuardedMountFixture,
                       public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void SetUp() override {
    GuardedMountFixture::SetUp();
    if (!IsSkipped()) file_ = OpenHandle();
  }
  FileDescriptor OpenHandle() const {
    return OpenFile(GetPath("file"), O_RDWR | O_CREAT | std::get<0>(GetParam()));
  }
  io_uring_sqe MakeEntry(int opcode, off_t offset, std::span<const char> buffer) const {
    io_uring_sqe entry = MakeRingEntry(opcode, file_.get(), offset, buffer);
    entry.flags = std::get<1>(GetParam());
    return entry;
  }
  static bool IsDirect() { return (std::get<0>(GetParam()) & O_DIRECT) != 0; }
  // The mount refuses a read without O_DIRECT at the file offset if it cannot find its entry.
  void PrepareExplicitReads() const {
    const auto [file_flags, entry_flags] = GetParam();
    if (!IsDirect() && (entry_flags == IOSQE_ASYNC || (UsesAsyncIo() && file_flags == O_NONBLOCK)))
      ::lseek(file_.get(), 1, SEEK_SET);
  }
  io_uring_sqe MakeRegisteredWrite(off_t offset, std::string_view text) const {
    io_uring_sqe entry = MakeEntry(IORING_OP_WRITE, offset, text);
    entry.fd = 0;
    entry.flags |= IOSQE_FIXED_FILE;
    return entry;
  }
  // Submits the reads with one system call, and returns their results.
  std::vector<long> ReadBatch(Ring& ring, const std::vector<Extent>& extents) const {
    std::vector<std::vector<char>> buffers;
    std::vector<io_uring_sqe> entries;
    for (const Extent extent : extents) {
      entries.push_back(MakeEntry(IORING_OP_READ, static_cast<off_t>(extent.offset),
                                  buffers.emplace_back(extent.size)));
    }
    ring.Submit(entries);
    return ring.WaitForResults();
  }
  // `write_record` writes one byte at the file offset, which is 0.
  void ExpectWritesToAdvanceOrFail(const std::function<long(std::string_view)>& write_record) {
    std::string acknowledged;
    for (const std::string_view record : {"a"sv, "b"sv, "c"sv}) {
      const long result = write_record(record);
      EXPECT_THAT(result, AnyOf(1, -EIO));
      if (result == 1) acknowledged += record;
    }
    EXPECT_EQ(ReadWholeFile(GetSecondPath("file")).c_str(), acknowledged);
  }

  FileDescriptor file_;
};

TEST_P(DirectRingTest, WritesAtTheFileOffsetDoNotReplaceEachOther) {
  for (const bool reuses_slots : {false, true}) {
    Ring ring;
    file_ = OpenHandle();
    ExpectWritesToAdvanceOrFail([&](std::string_view record) {
      ring.Submit({MakeEntry(IORING_OP_WRITE, kFileOffset, record)});
      if (reuses_slots) ring.ClearSlots();
      return ring.WaitForResults()[0];
    });
  }
}

TEST_P(DirectRingTest, AWriteAtTheFileOffsetFailsIfAWorkerStartsItAfterALink) {
  Ring ring;
  ring.Submit({{.opcode = IORING_OP_FSYNC, .flags = IOSQE_IO_LINK, .fd = file_.get()},
               MakeEntry(IORING_OP_WRITE, kFileOffset, "x"sv)});
  EXPECT_THAT(ring.WaitForResults(), ElementsAre(0, -EIO));
}

TEST_P(DirectRingTest, WritesToARegisteredFileDoNotReplaceEachOther) {
  for (const bool keeps_descriptor : {true, false}) {
    Ring ring;
    file_ = OpenHandle();
    ASSERT_TRUE(ring.RegisterFile(file_));
    if (!keeps_descriptor) {
      file_ = OpenHandle();
      ASSERT_EQ(::lseek(file_.get(), 7, SEEK_SET), 7);
    }
    ExpectWritesToAdvanceOrFail([&](std::string_view record) {
      EXPECT_EQ(ring.RunEntry(MakeRegisteredWrite(100, "index")), IsDirect() ? 5 : -EIO);
      return ring.RunEntry(MakeRegisteredWrite(kFileOffset, record));
    });
  }
}

TEST_P(DirectRingTest, AReadPastTheEndRepeatsNoBytes) {
  PrepareExplicitReads();
  // The first request of a large read then ends at exactly 1 MiB.
  const std::unique_ptr<char, void (*)(void*)> buffer(
      static_cast<char*>(std::aligned_alloc(kMiB, 2 * kMiB)), std::free);
  for (const long size : {5000L, long{kMiB}, long{kMiB + 5000}}) {
    const std::string text = GenerateText(size, 1);
    WriteAt(file_, 0, text);
    for (const unsigned setup_flags : {0U, IORING_SETUP_SQPOLL}) {
      Ring ring(2, setup_flags);
      const std::span<const char> destination(buffer.get(), size + 3000);
      // Its completed entry has the offset of the next call's last request.
      EXPECT_EQ(ring.RunEntry(MakeEntry(IORING_OP_READ, size, destination)), 0);
      EXPECT_EQ(ring.RunEntry(MakeEntry(IORING_OP_READ, 0, destination)), size);
      EXPECT_TRUE(std::string_view(buffer.get(), size) == text);
    }
  }
  // The kernel splits it after 256 buffers.
  const std::vector<iovec> buffers(1000, {buffer.get(), 1});
  io_uring_sqe entry = MakeEntry(IORING_OP_READV, kMiB + 4700, {});
  entry.addr = reinterpret_cast<std::uintptr_t>(buffers.data());
  entry.len = buffers.size();
  EXPECT_EQ(Ring().RunEntry(entry), 300);
}

TEST_P(DirectRingTest, NoOtherReadIsTakenForAContinuation) {
  PrepareExplicitReads();
  Ring ring(4);
  WriteAt(file_, 0, GenerateText(4096, 1));
  // The second read's request equals the continuation of the first.
  EXPECT_THAT(ReadBatch(ring, {{0, 8192}, {0, 4096}, {0, 8192}, {0, 4096}}), Each(4096));
  std::string buffer(8192, '\0');
  for (const std::size_t size : {8192, 4096})
    EXPECT_EQ(ReadWith(kSynchronous, file_, 0, {buffer.data(), size}), 4096);
  WriteAt(file_, 0, GenerateText(5000, 1));
  EXPECT_THAT(ReadBatch(ring, {{0, 8192}, {0, 4096}}), ElementsAre(5000, 4096));
  WriteAt(file_, 0, GenerateText(kMiB + 5000, 1));
  EXPECT_THAT(ReadBatch(ring, {{0, 2 * kMiB}, {8192, 8192}}), ElementsAre(kMiB + 5000, 8192));
  WriteAt(file_, 0, GenerateText(2 * kMiB, 1));
  for (const std::uint64_t index : {0, 1, 2, 0, 1, 2})
    EXPECT_THAT(ReadBatch(ring, {{index * kMiB, kMiB}}), ElementsAre(index < 2 ? kMiB : 0));
}

INSTANTIATE_TEST_SUITE_P(Descriptors, DirectRingTest,
                         ::testing::Combine(::testing::Values(0, O_DIRECT, O_NONBLOCK),
                                            ::testing::Values(0, int{IOSQE_ASYNC})));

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
  EXPECT_LT(Ring().RunEntry(MakeEntry(IORING_OP_WRITE, 0, text)), std::ssize(text));
  cluster().Resume(server);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

INSTANTIATE_TEST_SUITE_P(Descriptors, PartialDirectRingTest,
                         ::testing::Values(std::tuple(O_DIRECT, 0),
                                           std::tuple(O_DIRECT, int{IOSQE_ASYNC})));

using GuardedRingTest = GuardedMountFixture;

TEST_F(GuardedRingTest, RefusesOnlyCallsAtTheFileOffset) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  std::string buffer(1, '\0');
  for (const std::string_view record : {"a"sv, "b"sv}) {
    EXPECT_EQ(WriteWith(kRing, file, 0, record), 1);
    EXPECT_EQ(WriteWith(kRing, file, kFileOffset, "x"sv), -EIO);
    EXPECT_EQ(ReadWith(kRing, file, kFileOffset, buffer), -EIO);
    EXPECT_EQ(ReadWith(kRing, file, 0, buffer), 1);
    EXPECT_EQ(buffer, record);
  }
  Ring ring;
  EXPECT_EQ(ring.RunEntry(MakeRingEntry(IORING_OP_WRITE, file.get(), kFileOffset, "x"sv)), -EIO);
  EXPECT_EQ(WriteWith(kSynchronous, file, kFileOffset, "c"sv), 1);
  ring.ClearSlots();
  EXPECT_EQ(WriteWith(IoInterface::kLibaio, file, 1, "d"sv), 1);
  EXPECT_EQ(WriteWith(kRing, file, kFileOffset, "x"sv, RWF_APPEND), -EIO);
  const FileDescriptor log = OpenFile(GetPath("file"), O_WRONLY | O_APPEND | O_DIRECT);
  EXPECT_EQ(WriteWith(kRing, file, kFileOffset, "x"sv, RWF_APPEND), -EIO);
  EXPECT_EQ(WriteWith(kRing, log, kFileOffset, "x"sv), -EIO);
  EXPECT_EQ(WriteWith(kRing, log, 0, "e"sv), 1);
  EXPECT_EQ(WriteWith(kRing, file, 0, "f"sv, RWF_APPEND), 1);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "cdef");
}

TEST_F(GuardedRingTest, AnOlderEntryAdmitsNoCallWithoutODirect) {
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor file = OpenFile(GetPath("file"));
  std::string buffer(1, 'x');
  for (const int opcode : {IORING_OP_WRITE, IORING_OP_READ}) {
    Ring older_ring;
    EXPECT_EQ(older_ring.RunEntry(MakeRingEntry(opcode, file.get(), 0, buffer)),
              opcode == IORING_OP_READ ? 1 : -EIO);
    // The call starts when the pipe has data, and its entry is gone by then.
    std::array<int, 2> descriptors{};
    ASSERT_EQ(::pipe(descriptors.data()), 0);
    const FileDescriptor reader(descriptors[0]);
    const FileDescriptor writer(descriptors[1]);
    Ring ring;
    ring.Submit({{.opcode = IORING_OP_POLL_ADD,
                  .flags = IOSQE_IO_LINK,
                  .fd = reader.get(),
                  .poll_events = POLLIN},
                 MakeRingEntry(opcode, file.get(), kFileOffset, buffer)});
    ring.ClearSlots();
    ASSERT_EQ(::write(writer.get(), "x", 1), 1);
    const long result = ring.WaitForResults()[1];
    // Linux 6.1 does not show the mount that this read is from io_uring, but advances its offset.
    const bool is_admitted = opcode == IORING_OP_READ && !HasKernelVersion(6, 12) && result == 1;
    EXPECT_TRUE(is_admitted || result == -EIO) << "opcode=" << opcode << " result=" << result;
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), is_admitted ? 1 : 0);
  }
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
}

TEST_F(GuardedRingTest, FioVerifiesWhatItWrote) {
  if (!IsOk(RunCommand({"sh", "-c", "command -v fio"}))) GTEST_SKIP() << "fio is not installed";
  EXPECT_TRUE(IsOk(RunCommand({"sh", "-ec", R"sh(
    for engine in "libaio --direct=1" "io_uring --direct=1 --nonvectored=0" \
                  "io_uring --direct=1 --registerfiles --fixedbufs --sqthread_poll=1"; do
      fio --name=job --directory="$0" --ioengine=$engine --iodepth=8 --size=16m --rw=randwrite \
          --bsrange=4k-2m --verify=crc32c --verify_fatal=1 --verify_state_save=0 --unlink=1
    done
  )sh",
                               first_mount().path()})));
}

class UntracedRingTest : public GuardedMountFixture {
  bool HasPtraceAccess() const override { return false; }
};

TEST_F(UntracedRingTest, RefusesEveryCallOfIoUring) {
  WriteWholeFile(GetPath("file"), "text");
  std::string buffer(8, '\0');
  for (const int flags : {O_DIRECT, O_DIRECT | O_NONBLOCK, 0, O_NONBLOCK}) {
    // Older kernels neither poll nor need the guard for those.
    if (flags == 0 && !HasKernelVersion(6, 12)) break;
    for (const IoInterface interface : {kRing, IoInterface::kIoUringWorker}) {
      for (const off_t offset : {kFileOffset, off_t{0}}) {
        const auto open_file = [&] { return OpenFile(GetPath("file"), O_RDWR | flags); };
        EXPECT_EQ(WriteWith(interface, open_file(), offset, "x"sv), -EIO) << "flags=" << flags;
        EXPECT_EQ(ReadWith(interface, open_file(), offset, buffer), -EIO) << "flags=" << flags;
      }
    }
  }
  const FileDescriptor file = OpenFile(GetPath("file"));
  ReadWith(kRing, file, 0, buffer);
  EXPECT_EQ(WriteWith(kSynchronous, file, kFileOffset, "n"sv), 1);
  EXPECT_EQ(ReadAt(file, 0, 8), "next");
}

TEST_F(UntracedRingTest, ANonblockingReadSucceedsAfterAnEvent) {
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY | O_NONBLOCK);
  const FileDescriptor poller(::epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLIN | EPOLLET};
  ASSERT_EQ(::epoll_ctl(poller.get(), EPOLL_CTL_ADD, file.get(), &event), 0);
  ASSERT_EQ(::epoll_wait(poller.get(), &event, 1, 0), 1);
  std::string buffer(4, '\0');
  EXPECT_EQ(ReadWith(kSynchronous, file, kFileOffset, buffer), -EAGAIN);
  EXPECT_EQ(::epoll_wait(poller.get(), &event, 1, 0), 1);
  EXPECT_EQ(ReadWith(kSynchronous, file, kFileOffset, buffer), 4);
  EXPECT_EQ(buffer, "text");
}

}  // namespace
}  // namespace stripeflow::test
