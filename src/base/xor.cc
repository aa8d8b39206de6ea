#include "base/xor.h"

#include <cstring>

#include "base/result.h"

namespace stripeflow {

namespace {

template <std::size_t kVectorSize>
[[gnu::always_inline]] inline void XorVectors(MutableByteView target, ByteView source) {
  using Vector [[gnu::vector_size(kVectorSize)]] = std::uint64_t;
  static_assert(sizeof(Vector) == kVectorSize);
  std::size_t offset = 0;
  for (; offset + sizeof(Vector) <= source.size(); offset += sizeof(Vector)) {
    Vector left;
    Vector right;
    std::memcpy(&left, &target[offset], sizeof(Vector));
    std::memcpy(&right, &source[offset], sizeof(Vector));
    left ^= right;
    std::memcpy(&target[offset], &left, sizeof(Vector));
  }
  for (; offset < source.size(); ++offset) target[offset] ^= source[offset];
}

#ifdef __x86_64__
[[gnu::target("avx2")]] void XorWithAvx2(MutableByteView target, ByteView source) {
  XorVectors<32>(target, source);
}
#endif

}  // namespace

// ISA-L's xor_gen requires 32-byte alignment, which callers' buffers do not have.
void XorInto(MutableByteView target, ByteView source) {
  SF_CHECK(source.size() <= target.size());
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return XorWithAvx2(target, source);
#endif
  XorVectors<16>(target, source);
}

}  // namespace stripeflow
