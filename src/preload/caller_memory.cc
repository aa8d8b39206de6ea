#include "preload/caller_memory.h"

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>

#include "base/streaming_copy.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// A signal handler may run on a small stack.
constexpr std::size_t kBatchSize = 64;
using IovecBatch = std::array<iovec, kBatchSize>;
// No architecture has smaller pages.
constexpr std::size_t kMinPageSize = 4096;
constexpr std::size_t kMaxPartSize = (kBatchSize - 1) * kMinPageSize;
// A buffer of this size does not stay in the cache of one core.
constexpr std::size_t kMinStreamingSize = std::size_t{4} << 20;

bool CopyInKernel(std::span<const iovec> caller, const iovec& own, bool is_caller_source) {
  const long number = is_caller_source ? SYS_process_vm_writev : SYS_process_vm_readv;
  return ::syscall(number, ::gettid(), caller.data(), caller.size(), &own, 1L, 0L) ==
         static_cast<long>(own.iov_len);
}

// Has the kernel copy one byte of each page. A whole copy by the kernel would take
// more than twice as long as this and memcpy together.
bool ProbePages(std::byte* caller, std::span<const std::byte> shared, bool is_caller_source) {
  IovecBatch probes;
  std::array<std::byte, kBatchSize> bytes{};
  std::size_t count = 0;
  const auto add_probe = [&](std::size_t index) {
    if (!is_caller_source) bytes[count] = shared[index];
    probes[count++] = {caller + index, 1};
  };
  for (std::size_t index = 0; index < shared.size(); index += kMinPageSize) add_probe(index);
  add_probe(shared.size() - 1);
  return CopyInKernel({probes.data(), count}, {bytes.data(), count}, is_caller_source);
}

}  // namespace

bool ReadCallerMemory(const void* source, void* target, std::size_t size) {
  const ErrnoGuard errno_guard;
  const iovec caller{const_cast<void*>(source), size};
  return CopyInKernel({&caller, 1}, {target, size}, /*is_caller_source=*/true);
}

std::size_t GetTotalSize(std::span<const iovec> buffers) {
  std::size_t size = 0;
  while (!buffers.empty()) {
    IovecBatch batch;
    const std::size_t count = std::min(buffers.size(), batch.size());
    if (!ReadCallerMemory(buffers.data(), batch.data(), count * sizeof(iovec))) return 0;
    for (const iovec& buffer : std::span(batch).first(count)) {
      if (buffer.iov_len > SSIZE_MAX - size) return 0;
      size += buffer.iov_len;
    }
    buffers = buffers.subspan(count);
  }
  return size;
}

bool CallerMemory::CopyNext(std::span<std::byte> shared) {
  // ThreadSanitizer intercepts memcpy, and cannot see the locks of the shared buffers.
  const auto copy = SF_NEXT(__mempcpy);
  while (!shared.empty()) {
    if (buffers_.empty()) return false;
    const iovec buffer = buffers_.front();
    if (used_size_ >= buffer.iov_len) {
      buffers_ = buffers_.subspan(1);
      used_size_ = 0;
      continue;
    }
    std::byte* const caller = static_cast<std::byte*>(buffer.iov_base) + used_size_;
    const std::size_t size = std::min({buffer.iov_len - used_size_, shared.size(), kMaxPartSize});
    if (!ProbePages(caller, shared.first(size), is_source_)) return false;
    std::byte* const target = is_source_ ? shared.data() : caller;
    const std::byte* const source = is_source_ ? caller : shared.data();
    if (buffer.iov_len >= kMinStreamingSize) {
      CopyStreaming(target, source, size, copy);
    } else {
      copy(target, source, size);
    }
    used_size_ += size;
    shared = shared.subspan(size);
  }
  return true;
}

}  // namespace stripeflow::preload
