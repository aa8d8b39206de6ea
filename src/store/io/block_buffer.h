#pragma once

#include <sys/mman.h>

#include <memory>
#include <new>

#include "base/bytes.h"

namespace stripeflow {

inline constexpr std::size_t kHugePageSize = 2 * kMiB;

// Uninitialized heap memory that is aligned for direct I/O.
class BlockBuffer {
 public:
  // The size is rounded up to whole blocks.
  explicit BlockBuffer(std::size_t size) : BlockBuffer(size, kBlockSize) {}

  // For a buffer with many uses: direct I/O pins a huge page at the cost of a small one.
  static BlockBuffer AllocateOnHugePages(std::size_t size) {
    if (size < kHugePageSize) return BlockBuffer(size);
    BlockBuffer buffer(size, kHugePageSize);
    // Only a hint.
    ::madvise(buffer.data_.get(), buffer.size_, MADV_HUGEPAGE);
    return buffer;
  }

  MutableByteView view() const { return {data_.get(), size_}; }

 private:
  struct Deleter {
    void operator()(std::byte* data) const { ::operator delete(data, alignment); }
    std::align_val_t alignment;
  };

  BlockBuffer(std::size_t size, std::size_t alignment)
      : size_(RoundUp(size, kBlockSize)),
        data_(static_cast<std::byte*>(::operator new (size_, std::align_val_t{alignment})),
              Deleter{std::align_val_t{alignment}}) {}

  std::size_t size_;
  std::unique_ptr<std::byte, Deleter> data_;
};

}  // namespace stripeflow
