#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <cstddef>
#include <cstdint>

// This header needs no library.
namespace stripeflow {

// Copies `size` bytes to memory that will not be read while the cache could hold it. The stores
// bypass the cache, so the CPU does not first fetch each line of `target`. `copy` is memcpy or
// equivalent, for the unaligned ends.
template <typename Copy>
void CopyStreaming(std::byte* target, const std::byte* source, std::size_t size, Copy copy) {
  std::size_t index = 0;
#ifdef __SSE2__
  constexpr std::size_t kLineSize = 64;
  constexpr std::size_t kPrefetchDistance = 1024;
  index = std::min(size, -reinterpret_cast<std::uintptr_t>(target) % kLineSize);
  copy(target, source, index);
  for (; index + kLineSize <= size; index += kLineSize) {
    __builtin_prefetch(source + std::min(index + kPrefetchDistance, size));
#pragma GCC unroll 4
    for (std::size_t part = 0; part < kLineSize; part += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(target + index + part),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(source + index + part)));
    }
  }
  _mm_sfence();
#endif
  copy(target + index, source + index, size - index);
}

}  // namespace stripeflow
