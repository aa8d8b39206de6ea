#include "preload/caller_memory.h"

#include <algorithm>
#include <array>
#include <climits>

#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// A signal handler may run on a small stack.
using IovecBatch = std::array<iovec, 32>;

bool CopyMemory(std::span<const iovec> caller, const iovec& own, bool is_caller_source) {
  const long number = is_caller_source ? SYS_process_vm_writev : SYS_process_vm_readv;
  return ::syscall(number, ::gettid(), caller.data(), caller.size(), &own, 1L, 0L) ==
         static_cast<long>(own.iov_len);
}

}  // namespace

std::size_t GetTotalSize(std::span<const iovec> buffers) {
  const ErrnoGuard errno_guard;
  std::size_t size = 0;
  while (!buffers.empty()) {
    IovecBatch batch;
    const std::size_t count = std::min(buffers.size(), batch.size());
    const iovec source{const_cast<iovec*>(buffers.data()), count * sizeof(iovec)};
    if (!CopyMemory({&source, 1}, {batch.data(), source.iov_len}, true)) return 0;
    for (const iovec& buffer : std::span(batch).first(count)) {
      if (buffer.iov_len > SSIZE_MAX - size) return 0;
      size += buffer.iov_len;
    }
    buffers = buffers.subspan(count);
  }
  return size;
}

bool CallerMemory::CopyNext(std::span<std::byte> shared) {
  while (!shared.empty()) {
    IovecBatch batch;
    std::size_t count = 0;
    std::size_t size = 0;
    while (count < batch.size() && size < shared.size()) {
      if (buffers_.empty()) return false;
      const iovec buffer = buffers_.front();
      const std::size_t part_size = std::min(buffer.iov_len - used_size_, shared.size() - size);
      batch[count++] = {static_cast<std::byte*>(buffer.iov_base) + used_size_, part_size};
      size += part_size;
      used_size_ += part_size;
      if (used_size_ < buffer.iov_len) continue;
      buffers_ = buffers_.subspan(1);
      used_size_ = 0;
    }
    if (!CopyMemory({batch.data(), count}, {shared.data(), size}, is_source_)) return false;
    shared = shared.subspan(size);
  }
  return true;
}

}  // namespace stripeflow::preload
