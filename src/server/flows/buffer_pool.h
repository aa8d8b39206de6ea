#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace stripeflow {

// Block-aligned receive buffers of one size in one mapping. Not thread-safe. The FlowScheduler
// reserves buffers by count; this class only chooses the address, most recently used first, so that
// a lightly loaded server touches little memory.
class BufferPool {
 public:
  static Result<std::shared_ptr<BufferPool>> Create(std::size_t buffer_count,
                                                    std::size_t buffer_size);
  BufferPool(MutableByteView mapping, std::size_t buffer_size);
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  // A buffer must be free.
  std::byte* AcquireBuffer();
  void ReleaseBuffer(std::byte* buffer) { free_buffers_.push_back(buffer); }

 private:
  MutableByteView mapping_;
  std::vector<std::byte*> free_buffers_;
};

}  // namespace stripeflow
