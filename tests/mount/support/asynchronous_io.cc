#include "mount/support/asynchronous_io.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "base/scope_exit.h"
#include "mount/support/ring.h"

namespace stripeflow::test {
namespace {

struct Transfer {
  bool is_write = false;
  int descriptor = -1;
  off_t offset = 0;
  iovec buffer{};
  int flags = 0;
};

long RunSynchronously(const Transfer& transfer) {
  const auto function = transfer.is_write ? ::pwritev2 : ::preadv2;
  const ssize_t size =
      function(transfer.descriptor, &transfer.buffer, 1, transfer.offset, transfer.flags);
  return size < 0 ? -errno : size;
}

long RunWithLibaio(const Transfer& transfer) {
  aio_context_t context = 0;
  if (::syscall(SYS_io_setup, 1, &context) != 0) return -errno;
  const ScopeExit destroy_context([&] { ::syscall(SYS_io_destroy, context); });
  iocb block{.aio_rw_flags = transfer.flags,
             .aio_lio_opcode = transfer.is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD,
             .aio_fildes = static_cast<std::uint32_t>(transfer.descriptor),
             .aio_buf = reinterpret_cast<std::uintptr_t>(transfer.buffer.iov_base),
             .aio_nbytes = transfer.buffer.iov_len,
             .aio_offset = transfer.offset};
  iocb* block_address = &block;
  if (::syscall(SYS_io_submit, context, 1, &block_address) != 1) return -errno;
  io_event event{};
  while (::syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) != 1) continue;
  return event.res;
}

long RunWithRing(const Transfer& transfer, bool uses_worker) {
  io_uring_sqe entry = MakeRingEntry(
      transfer.is_write ? IORING_OP_WRITE : IORING_OP_READ, transfer.descriptor, transfer.offset,
      {static_cast<const char*>(transfer.buffer.iov_base), transfer.buffer.iov_len});
  entry.flags = uses_worker ? IOSQE_ASYNC : 0;
  entry.rw_flags = transfer.flags;
  return Ring().RunEntry(entry);
}

long RunTransfer(IoInterface interface, const Transfer& transfer) {
  if (interface == IoInterface::kSynchronous) return RunSynchronously(transfer);
  if (interface == IoInterface::kLibaio) return RunWithLibaio(transfer);
  return RunWithRing(transfer, interface == IoInterface::kIoUringWorker);
}

}  // namespace

bool IsAvailable(IoInterface interface) {
  return interface < IoInterface::kIoUring || Ring().is_valid();
}

long ReadWith(IoInterface interface, const FileDescriptor& file, off_t offset,
              std::span<char> buffer) {
  return RunTransfer(interface, {false, file.get(), offset, {buffer.data(), buffer.size()}});
}

long WriteWith(IoInterface interface, const FileDescriptor& file, off_t offset,
               std::span<const char> buffer, int flags) {
  const iovec source{const_cast<char*>(buffer.data()), buffer.size()};
  return RunTransfer(interface, {true, file.get(), offset, source, flags});
}

}  // namespace stripeflow::test
