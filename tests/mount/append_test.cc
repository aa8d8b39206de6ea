#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <span>
#include <thread>

#include "base/scope_exit.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

// Appends that the flags of a call request, and the asynchronous interfaces.
namespace stripeflow::test {
namespace {

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.

class AppendTest : public MountFixture {
 protected:
  // With Yama, a mount that does not run as root needs this to read the flags of a call.
  AppendTest() { ::prctl(PR_SET_PTRACER, ::getpid()); }
};

// These functions return the transferred size, or a negative errno.
long WriteWithFlags(const FileDescriptor& file, off_t offset, std::string text, int flags) {
  const iovec buffer{text.data(), text.size()};
  const ssize_t size = ::pwritev2(file.get(), &buffer, 1, offset, flags);
  return size < 0 ? -errno : size;
}

long TransferWithAio(const FileDescriptor& file, std::uint16_t opcode, off_t offset,
                     std::span<char> buffer, int flags = 0) {
  aio_context_t context = 0;
  if (::syscall(SYS_io_setup, 1, &context) != 0) return -errno;
  const ScopeExit destroy_context([&] { ::syscall(SYS_io_destroy, context); });
  iocb block{.aio_rw_flags = flags,
             .aio_lio_opcode = opcode,
             .aio_fildes = static_cast<std::uint32_t>(file.get()),
             .aio_buf = reinterpret_cast<std::uintptr_t>(buffer.data()),
             .aio_nbytes = buffer.size(),
             .aio_offset = offset};
  iocb* block_address = &block;
  // The function of libaio, which the preload library defines too.
  const auto submit =
      reinterpret_cast<int (*)(aio_context_t, long, iocb**)>(::dlsym(RTLD_DEFAULT, "io_submit"));
  const long submitted_count = submit != nullptr
                                   ? submit(context, 1, &block_address)
                                   : ::syscall(SYS_io_submit, context, 1, &block_address);
  if (submitted_count != 1) return -EIO;
  io_event event{};
  while (::syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) != 1) continue;
  return event.res;
}

long WriteWithAio(const FileDescriptor& file, off_t offset, std::string text, int flags = 0) {
  return TransferWithAio(file, IOCB_CMD_PWRITE, offset, text, flags);
}

// Returns -ENOSYS if io_uring is not available.
long WriteWithRing(const FileDescriptor& file, off_t offset, std::string text, int flags) {
  io_uring_params parameters{};
  const FileDescriptor ring(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters)));
  if (!ring.is_valid()) return -ENOSYS;
  const auto map_page = [&](off_t ring_offset) {
    return ::mmap(nullptr, kBlockSize, PROT_READ | PROT_WRITE, MAP_SHARED, ring.get(), ring_offset);
  };
  auto* const queues = static_cast<char*>(map_page(IORING_OFF_SQ_RING));
  auto* const entry = static_cast<io_uring_sqe*>(map_page(IORING_OFF_SQES));
  const ScopeExit unmap_pages([&] {
    ::munmap(queues, kBlockSize);
    ::munmap(entry, kBlockSize);
  });
  entry->opcode = IORING_OP_WRITE;
  entry->fd = file.get();
  entry->off = offset;
  entry->addr = reinterpret_cast<std::uintptr_t>(text.data());
  entry->len = text.size();
  entry->rw_flags = flags;
  *reinterpret_cast<std::uint32_t*>(queues + parameters.sq_off.tail) = 1;
  EXPECT_EQ(::syscall(SYS_io_uring_enter, ring.get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0), 1);
  return reinterpret_cast<io_uring_cqe*>(queues + parameters.cq_off.cqes)->res;
}

TEST_F(AppendTest, TheAppendFlagNeverOverwritesTheDataOfAnotherMount) {
  constexpr int kAppendCount = 50;
  const FileDescriptor first = OpenFile(GetPath("file"));
  const FileDescriptor second = OpenFile(GetSecondPath("file"));
  const auto append_all = [](const FileDescriptor* file, const std::string& text) {
    for (int index = 0; index < kAppendCount; ++index) {
      EXPECT_EQ(WriteWithFlags(*file, 0, text, RWF_APPEND), 1);
    }
  };
  std::jthread thread(append_all, &first, "a");
  append_all(&second, "b");
  thread.join();
  const std::string text = ReadWholeFile(GetPath("file"));
  EXPECT_EQ(std::ranges::count(text, 'a'), kAppendCount);
  EXPECT_EQ(std::ranges::count(text, 'b'), kAppendCount);
}

TEST_F(AppendTest, AWriteAtTheSizeThatTheKernelKnowsIsNoAppend) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  WriteWholeFile(GetSecondPath("file"), "----");
  WriteAt(file, 0, "a");
  EXPECT_EQ(WriteWithFlags(file, 1, "b", RWF_DSYNC), 1);
  EXPECT_EQ(WriteWithAio(file, 2, "c"), 1);
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "abc-");
}

TEST_F(AppendTest, TheNoAppendFlagOverridesTheDescriptor) {
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor file = OpenFile(GetPath("file"), O_WRONLY | O_APPEND);
  const long result = WriteWithFlags(file, 0, "n", kNoAppendFlag);
  if (result == -EOPNOTSUPP) GTEST_SKIP() << "the kernel has no RWF_NOAPPEND";
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "next");
}

TEST_F(AppendTest, AnAioAppendFailsOnceInsteadOfOverwriting) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteWholeFile(GetSecondPath("file"), "text");
  EXPECT_EQ(WriteWithAio(file, 0, "+", RWF_APPEND), -ESTALE);
  EXPECT_EQ(WriteWithAio(file, 0, "+", RWF_APPEND), 1);
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "text+");
}

TEST_F(AppendTest, ARingAppendFailsOnceInsteadOfOverwriting) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  WriteAt(other, 0, "text");
  const long result = WriteWithRing(file, 0, "+", RWF_APPEND);
  if (result == -ENOSYS) GTEST_SKIP() << "io_uring is not available";
  EXPECT_EQ(result, -ESTALE);
  EXPECT_EQ(WriteWithRing(file, 0, "+", RWF_APPEND), 1);
  WriteAt(other, 5, "more");
  EXPECT_EQ(WriteWithRing(file, 5, "M", 0), 1);
  EXPECT_EQ(WriteWithRing(file, 0, "!", RWF_APPEND), 1);
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "text+More!");
}

TEST_F(AppendTest, ARingWriteFillsAHoleBeforeTheDataOfAnotherMount) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(OpenFile(GetSecondPath("file")), 4, "more");
  const long result = WriteWithRing(file, 0, "text", 0);
  if (result == -ENOSYS) GTEST_SKIP() << "io_uring is not available";
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "textmore");
}

// The kernel sends the requests of such a call concurrently.
TEST_F(AppendTest, ALargeAsynchronousAppendStaysInOrder) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_APPEND | O_DIRECT);
  std::string expected;
  for (int seed = 0; seed < 4; ++seed) {
    const std::string text = GenerateText(8 * kMiB + 100, seed);
    ASSERT_EQ(WriteWithAio(file, 0, text), std::ssize(text));
    expected += text;
  }
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected);
}

// The kernel then asks to truncate the file to the size in its inode.
TEST_F(AppendTest, AFailedAsynchronousWriteKeepsTheDataOfAnotherMount) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  WriteWholeFile(GetSecondPath("file"), "text");
  void* const unreadable = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT_EQ(TransferWithAio(file, IOCB_CMD_PWRITE, 100, {static_cast<char*>(unreadable), 1}),
            -EFAULT);
  ::munmap(unreadable, 1);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
  ASSERT_EQ(::ftruncate(file.get(), 0), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "");
}

TEST_F(AppendTest, AnAsynchronousReadSeesAnEarlierWriteOnTheSameMount) {
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDWR | O_CREAT | O_DIRECT);
  WriteAt(file, 0, "text");
  std::string text(10, '-');
  EXPECT_EQ(TransferWithAio(file, IOCB_CMD_PREAD, 0, text), 4);
}

}  // namespace
}  // namespace stripeflow::test
