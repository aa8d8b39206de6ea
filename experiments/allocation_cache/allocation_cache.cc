// A last-in, first-out cache of small blocks for each thread, in front of mimalloc. mimalloc reuses
// a block only after the rest of its page, by when it has left the CPU's cache
// (journal/cpu-per-unit.md).

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace {

constexpr std::size_t kSizeStep = 16;
constexpr std::size_t kMaxCachedSize = 1024;
constexpr std::size_t kMaxSizePerClass = 16 * 1024;

struct FreeBlock {
  FreeBlock* next;
};

struct SizeClass {
  FreeBlock* first;
  std::size_t total_size;
};

enum class CacheState : std::uint8_t { kUnused, kActive, kReleased };

// Without constructors, so that an access needs no guard.
thread_local std::array<SizeClass, kMaxCachedSize / kSizeStep + 1> size_classes;
thread_local CacheState state;

struct CacheReleaser {
  ~CacheReleaser() {
    state = CacheState::kReleased;
    for (SizeClass& size_class : size_classes) {
      while (FreeBlock* const block = size_class.first) {
        size_class.first = block->next;
        std::free(block);
      }
    }
  }
};

std::size_t RoundUpSize(std::size_t size) {
  return (size + (size == 0 ? 1 : 0) + kSizeStep - 1) / kSizeStep * kSizeStep;
}

bool ActivateCache() {
  if (state == CacheState::kReleased) return false;
  state = CacheState::kActive;
  thread_local const CacheReleaser releaser;
  return true;
}

}  // namespace

void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  if (size > kMaxCachedSize) return std::malloc(size);
  size = RoundUpSize(size);
  SizeClass& size_class = size_classes[size / kSizeStep];
  FreeBlock* const block = size_class.first;
  if (block == nullptr) return std::malloc(size);
  size_class = {block->next, size_class.total_size - size};
  return block;
}

void* operator new(std::size_t size) {
  void* const block = operator new(size, std::nothrow);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept { std::free(block); }

void operator delete(void* block, std::size_t size) noexcept {
  if (size > kMaxCachedSize || block == nullptr) return std::free(block);
  size = RoundUpSize(size);
  SizeClass& size_class = size_classes[size / kSizeStep];
  if (size_class.total_size >= kMaxSizePerClass ||
      (state != CacheState::kActive && !ActivateCache())) {
    return std::free(block);
  }
  size_class = {new (block) FreeBlock{size_class.first}, size_class.total_size + size};
}
