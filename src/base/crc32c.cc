#include "base/crc32c.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>

namespace stripeflow {
namespace {

// Polynomials over GF(2) have the coefficient of x^0 in their highest bit.
constexpr std::uint32_t kPolynomial = 0x82F63B78;
constexpr std::uint32_t kOne = 1U << 31;

constexpr std::uint32_t MultiplyModulo(std::uint32_t left, std::uint32_t right) {
  std::uint32_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= (left & kOne) != 0 ? right : 0;
    right = (right >> 1) ^ ((right & 1) != 0 ? kPolynomial : 0);
  }
  return product;
}

// Element n appends 2^n bytes: it is x^(8 * 2^n).
constexpr auto kShiftFactors = [] {
  std::array<std::uint32_t, 64> factors{kOne >> 8};
  for (std::size_t index = 1; index < factors.size(); ++index) {
    factors[index] = MultiplyModulo(factors[index - 1], factors[index - 1]);
  }
  return factors;
}();

}  // namespace

std::uint32_t ComputeCrc32c(ByteView bytes, std::uint32_t prefix_crc) {
  std::uint32_t state = ~prefix_crc;
  while (!bytes.empty()) {
    // crc32_iscsi takes an int length and a mutable pointer, but does not write.
    const std::size_t size = std::min(bytes.size(), kGiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  return ~state;
}

std::uint32_t CombineCrc32c(std::uint32_t prefix_crc, std::uint32_t suffix_crc,
                            std::uint64_t suffix_size) {
  for (std::size_t index = 0; suffix_size != 0 && prefix_crc != 0; ++index, suffix_size >>= 1) {
    if ((suffix_size & 1) != 0) prefix_crc = MultiplyModulo(prefix_crc, kShiftFactors[index]);
  }
  return prefix_crc ^ suffix_crc;
}

}  // namespace stripeflow
