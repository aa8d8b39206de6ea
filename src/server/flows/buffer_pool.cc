#include "server/flows/buffer_pool.h"

#include <sys/mman.h>

namespace stripeflow {

Result<std::shared_ptr<BufferPool>> BufferPool::Create(std::size_t buffer_count,
                                                       std::size_t buffer_size) {
  const std::size_t aligned_size = RoundUp(buffer_size, kBlockSize);
  const std::size_t pool_size = buffer_count * aligned_size;
  void* address =
      ::mmap(nullptr, pool_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return MakeSystemError(fmt::format("allocate pool_size={}", pool_size));
  }
  // Only a hint: huge pages make direct I/O pin fewer pages and build fewer segments.
  ::madvise(address, pool_size, MADV_HUGEPAGE);
  return std::make_shared<BufferPool>(MutableByteView(static_cast<std::byte*>(address), pool_size),
                                      aligned_size);
}

BufferPool::BufferPool(MutableByteView mapping, std::size_t buffer_size) : mapping_(mapping) {
  for (std::size_t end = mapping.size(); end > 0; end -= buffer_size) {
    free_buffers_.push_back(mapping.data() + end - buffer_size);
  }
}

BufferPool::~BufferPool() { ::munmap(mapping_.data(), mapping_.size()); }

std::byte* BufferPool::AcquireBuffer() {
  SF_CHECK(!free_buffers_.empty());
  std::byte* buffer = free_buffers_.back();
  free_buffers_.pop_back();
  return buffer;
}

}  // namespace stripeflow
