#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <span>

// The kernel makes the first access to each page of the program's buffers, so that an invalid
// address leads to EFAULT and not to SIGSEGV.
namespace stripeflow::preload {

// Returns false for an invalid address. Preserves errno.
bool ReadCallerMemory(const void* source, void* target, std::size_t size);

// Returns the sum of the sizes, or 0 if the array is unreadable or the kernel would reject it.
std::size_t GetTotalSize(std::span<const iovec> buffers);

// Copies consecutive parts of the program's buffers.
class CallerMemory {
 public:
  CallerMemory(std::span<const iovec> buffers, bool is_source)
      : buffers_(buffers), is_source_(is_source) {}

  // Copies the next bytes to or from `shared`. Returns false for an invalid address.
  bool CopyNext(std::span<std::byte> shared);

 private:
  std::span<const iovec> buffers_;  // Those that are not finished.
  std::size_t used_size_ = 0;       // Of the first.
  bool is_source_;
};

}  // namespace stripeflow::preload
