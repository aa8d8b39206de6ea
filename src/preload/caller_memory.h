#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <span>

// The kernel makes the first access to each page of the program's buffers, so that an invalid
// address leads to EFAULT and not to SIGSEGV.
namespace stripeflow::preload {

// Copies `size` bytes from the program's address `source`. Returns false if they are unreadable.
bool ReadCallerMemory(const void* source, void* target, std::size_t size);

// Returns the sum of the sizes, or 0 if the array is unreadable or the kernel would reject it.
std::size_t GetTotalSize(std::span<const iovec> buffers);

// Copies consecutive parts of the program's buffers.
class CallerMemory {
 public:
  // `skipped_size` is within the first buffer.
  CallerMemory(std::span<const iovec> buffers, bool is_source, std::size_t skipped_size = 0)
      : buffers_(buffers), used_size_(skipped_size), is_source_(is_source) {}

  // Copies the next bytes to or from `shared`. Returns false for an invalid address.
  bool CopyNext(std::span<std::byte> shared);
  // The same for the bytes from `start` to `end` of a transfer through `ring`.
  bool CopyNext(std::span<std::byte> ring, std::size_t start, std::size_t end);

 private:
  std::span<const iovec> buffers_;  // Those that are not finished.
  std::size_t used_size_;           // Of the first.
  bool is_source_;
};

}  // namespace stripeflow::preload
