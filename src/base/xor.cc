#include "base/xor.h"

#include <cstring>

#include "base/result.h"

namespace stripeflow {

// ISA-L's xor_gen requires 32-byte alignment, which callers' buffers do not have.
void XorInto(MutableByteView target, ByteView source) {
  SF_CHECK(source.size() <= target.size());
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;
  std::size_t offset = 0;
#pragma GCC unroll 4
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

}  // namespace stripeflow
