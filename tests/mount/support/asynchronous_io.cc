#include "mount/support/asynchronous_io.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "mount/support/mount_fixture.h"

#include <gtest/gtest.h>

namespace stripeflow::test {
namespace {

struct Transfer {
  bool is_write = false;
  const FileDescriptor* file = nullptr;
  off_t offset = 0;
  iovec buffer{};
  int flags = 0;
};

long RunSynchronously(const Transfer& transfer) {
  const auto function = transfer.is_write ? ::pwritev2 : ::preadv2;
  const ssize_t size =
      function(transfer.file->get(), &transfer.buffer, 1, transfer.offset, transfer.flags);
  return size < 0 ? -errno : size;
}

long RunTransfer(IoInterface interface, const Transfer& transfer) {
  if (interface == IoInterface::kSynchronous) return RunSynchronously(transfer);
  CallQueue queue(interface);
  const FileDescriptor& file = *transfer.file;
  const std::span buffer(static_cast<char*>(transfer.buffer.iov_base), transfer.buffer.iov_len);
  if (transfer.is_write) {
    queue.SubmitWrite(file, transfer.offset, buffer, transfer.flags);
  } else {
    queue.SubmitRead(file, transfer.offset, buffer);
  }
  return queue.WaitForResult();
}

}  // namespace

CallQueue::CallQueue(IoInterface interface) : interface_(interface) {
  if (interface == IoInterface::kLibaio) {
    EXPECT_EQ(::syscall(SYS_io_setup, 64, &context_), 0);
  } else {
    ring_.emplace();
  }
}

CallQueue::~CallQueue() {
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
}

void CallQueue::Submit(bool is_write, const FileDescriptor& file, off_t offset,
                       std::span<const char> buffer, int flags) {
  if (ring_) {
    io_uring_sqe entry =
        MakeRingEntry(is_write ? IORING_OP_WRITE : IORING_OP_READ, file.get(), offset, buffer);
    entry.flags = interface_ == IoInterface::kIoUringWorker ? IOSQE_ASYNC : 0;
    entry.rw_flags = flags;
    return ring_->Submit({entry});
  }
  iocb block{.aio_rw_flags = flags,
             .aio_lio_opcode = is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD,
             .aio_fildes = static_cast<std::uint32_t>(file.get()),
             .aio_buf = reinterpret_cast<std::uintptr_t>(buffer.data()),
             .aio_nbytes = buffer.size(),
             .aio_offset = offset};
  iocb* block_address = &block;
  if (::syscall(SYS_io_submit, context_, 1, &block_address) != 1) submission_error_ = errno;
}

long CallQueue::WaitForResult() {
  if (ring_) return ring_->WaitForCompletion().res;
  if (submission_error_ != 0) return -std::exchange(submission_error_, 0);
  io_event event{};
  while (::syscall(SYS_io_getevents, context_, 1, 1, &event, nullptr) != 1) continue;
  return event.res;
}

bool IsAvailable(IoInterface interface) {
  return interface < IoInterface::kIoUring || Ring().is_valid();
}

void AddDirectFlagIfNeeded(IoInterface interface, const FileDescriptor& file) {
  if (UsesAsyncIo() && interface >= IoInterface::kIoUring)
    ::fcntl(file.get(), F_SETFL, ::fcntl(file.get(), F_GETFL) | O_DIRECT);
}

long ReadWith(IoInterface interface, const FileDescriptor& file, off_t offset,
              std::span<char> buffer) {
  return RunTransfer(interface, {false, &file, offset, {buffer.data(), buffer.size()}});
}

long WriteWith(IoInterface interface, const FileDescriptor& file, off_t offset,
               std::span<const char> buffer, int flags) {
  const iovec source{const_cast<char*>(buffer.data()), buffer.size()};
  return RunTransfer(interface, {true, &file, offset, source, flags});
}

}  // namespace stripeflow::test
