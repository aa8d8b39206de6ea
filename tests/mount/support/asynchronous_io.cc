#include "mount/support/asynchronous_io.h"

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include <vector>

#include "base/bytes.h"
#include "base/scope_exit.h"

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

FileDescriptor CreateRing(io_uring_params& parameters) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_io_uring_setup, 2, &parameters)));
}

// Runs `transfers` on one ring, one after the other unless `is_batch`, and returns their results.
std::vector<long> RunWithRing(const std::vector<Transfer>& transfers, bool uses_worker,
                              bool is_batch = false) {
  io_uring_params parameters{};
  const FileDescriptor ring = CreateRing(parameters);
  if (!ring.is_valid()) return std::vector<long>(transfers.size(), -errno);
  const auto map_page = [&](off_t ring_offset) {
    return ::mmap(nullptr, kBlockSize, PROT_READ | PROT_WRITE, MAP_SHARED, ring.get(), ring_offset);
  };
  auto* const queues = static_cast<char*>(map_page(IORING_OFF_SQ_RING));
  auto* const entries = static_cast<io_uring_sqe*>(map_page(IORING_OFF_SQES));
  const ScopeExit unmap_pages([&] {
    ::munmap(queues, kBlockSize);
    ::munmap(entries, kBlockSize);
  });
  std::uint32_t index = 0;
  for (const Transfer& transfer : transfers) {
    io_uring_sqe* const entry = &entries[index];
    entry->opcode = transfer.is_write ? IORING_OP_WRITE : IORING_OP_READ;
    entry->flags = uses_worker ? IOSQE_ASYNC : 0;
    entry->user_data = index;
    entry->fd = transfer.descriptor;
    entry->off = transfer.offset;
    entry->addr = reinterpret_cast<std::uintptr_t>(transfer.buffer.iov_base);
    entry->len = transfer.buffer.iov_len;
    entry->rw_flags = transfer.flags;
    reinterpret_cast<std::uint32_t*>(queues + parameters.sq_off.array)[index] = index;
    *reinterpret_cast<std::uint32_t*>(queues + parameters.sq_off.tail) = ++index;
    if (is_batch && index < transfers.size()) continue;
    const long count = is_batch ? index : 1;
    if (::syscall(SYS_io_uring_enter, ring.get(), count, index, IORING_ENTER_GETEVENTS, nullptr,
                  0) != count) {
      return std::vector<long>(transfers.size(), -errno);
    }
  }
  std::vector<long> results(index);
  for (const io_uring_cqe& completion :
       std::span(reinterpret_cast<io_uring_cqe*>(queues + parameters.cq_off.cqes), index)) {
    results[completion.user_data] = completion.res;
  }
  return results;
}

long RunTransfer(IoInterface interface, const Transfer& transfer) {
  if (interface == IoInterface::kSynchronous) return RunSynchronously(transfer);
  if (interface == IoInterface::kLibaio) return RunWithLibaio(transfer);
  return RunWithRing({transfer}, interface == IoInterface::kIoUringWorker).back();
}

}  // namespace

bool IsAvailable(IoInterface interface) {
  io_uring_params parameters{};
  return interface < IoInterface::kIoUring || CreateRing(parameters).is_valid();
}

long ReadWith(IoInterface interface, const FileDescriptor& file, off_t offset,
              std::span<char> buffer) {
  return RunTransfer(interface, {false, file.get(), offset, {buffer.data(), buffer.size()}});
}

long ReadTwiceWithRing(const FileDescriptor& file, off_t first_offset, off_t second_offset,
                       std::span<char> buffer) {
  const auto make_read = [&](off_t offset) {
    Transfer read{};
    read.descriptor = file.get();
    read.offset = offset;
    read.buffer = {buffer.data(), buffer.size()};
    return read;
  };
  return RunWithRing({make_read(first_offset), make_read(second_offset)}, /*uses_worker=*/false)
      .back();
}

std::vector<long> ReadBatchWithRing(const FileDescriptor& file,
                                    const std::array<Extent, 2>& extents) {
  std::array<std::vector<char>, 2> buffers;
  std::vector<Transfer> reads;
  for (const Extent extent : extents) {
    std::vector<char>& buffer = buffers[reads.size()];
    buffer.resize(extent.size);
    reads.push_back(
        {false, file.get(), static_cast<off_t>(extent.offset), {buffer.data(), buffer.size()}});
  }
  return RunWithRing(reads, /*uses_worker=*/false, /*is_batch=*/true);
}

long WriteWith(IoInterface interface, const FileDescriptor& file, off_t offset,
               std::span<const char> buffer, int flags) {
  const iovec source{const_cast<char*>(buffer.data()), buffer.size()};
  return RunTransfer(interface, {true, file.get(), offset, source, flags});
}

}  // namespace stripeflow::test
