#pragma once

#include <memory>
#include <new>

#include "base/bytes.h"

namespace stripeflow {

// Uninitialized heap memory that is aligned for direct I/O.
class BlockBuffer {
 public:
  // The size is rounded up to whole blocks.
  explicit BlockBuffer(std::size_t size)
      : size_(RoundUp(size, kBlockSize)),
        data_(static_cast<std::byte*>(::operator new(size_, kAlignment))) {}

  MutableByteView view() const { return {data_.get(), size_}; }

 private:
  static constexpr std::align_val_t kAlignment{kBlockSize};
  struct Deleter {
    void operator()(std::byte* data) const { ::operator delete(data, kAlignment); }
  };

  std::size_t size_;
  std::unique_ptr<std::byte, Deleter> data_;
};

}  // namespace stripeflow
