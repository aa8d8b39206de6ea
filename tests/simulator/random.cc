#include "simulator/random.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace stripeflow::simulator {

std::uint64_t Random::GenerateSkewed(std::uint64_t minimum, std::uint64_t maximum) {
  const std::uint64_t width = GenerateBetween(std::bit_width(minimum), std::bit_width(maximum));
  if (width == 0) return 0;
  const std::uint64_t lowest = std::uint64_t{1} << (width - 1);
  return GenerateBetween(std::max(minimum, lowest), std::min(maximum, lowest + (lowest - 1)));
}

void Random::Fill(MutableByteView bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = Generate();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
}

ByteVector Random::GenerateBytes(std::size_t size) {
  ByteVector bytes(size);
  Fill(bytes);
  return bytes;
}

}  // namespace stripeflow::simulator
