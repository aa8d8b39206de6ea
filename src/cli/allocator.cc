// The executable's operator new. mimalloc allocates the blocks of a page in turn, so each has left
// the CPU's cache, and reading its link to the next free block stalls (journal/cpu-per-unit.md).

#ifdef STRIPEFLOW_USES_MIMALLOC

#include <mimalloc.h>

#include <cstring>

// A new block, which is never smaller than a pointer, still has that link. If another version of
// mimalloc clears or encodes it, the prefetch has no effect.
// NOLINTNEXTLINE(misc-new-delete-overloads): mimalloc's operator delete matches it.
void* operator new(std::size_t size) {
  void* const block = mi_new(size);
  void* next_block = nullptr;
  std::memcpy(&next_block, block, sizeof(next_block));
  __builtin_prefetch(next_block, /*rw=*/1);
  return block;
}

#endif
