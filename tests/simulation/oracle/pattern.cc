#include "simulation/oracle/pattern.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/crc32c.h"

namespace stripeflow::simulation {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);

// Replaces the upper half with the CRC32C of the lower, without the inversions. Any sequence of
// such words has the checksum of zeros. No byte of the result is 0.
std::uint64_t EmbedCrc(std::uint64_t word) {
  for (auto value = static_cast<std::uint32_t>(word);; value += 0x9e3779b9) {
    const std::uint32_t crc = ~ComputeCrc32c(std::as_bytes(std::span(&value, 1)), UINT32_MAX);
    word = value | std::uint64_t{crc} << 32U;
    if (std::memchr(&word, 0, kWordSize) == nullptr) return word;
  }
}

// The finalizer of SplitMix64, with one bit set in every byte. A third of the patterns embed CRCs.
std::uint64_t ComputeWord(PatternId pattern, std::uint64_t word_index) {
  if (pattern == 0) return 0;
  std::uint64_t word = word_index + pattern * 0x9e3779b97f4a7c15;
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  word = (word ^ (word >> 31)) | 0x8080808080808080;
  return pattern % 3 == 0 ? EmbedCrc(word) : word;
}

}  // namespace

void FillPattern(PatternId pattern, std::uint64_t offset, MutableByteView bytes) {
  while (!bytes.empty()) {
    const std::uint64_t word = ComputeWord(pattern, offset / kWordSize) >> (offset % kWordSize * 8);
    const std::size_t size = std::min(kWordSize - offset % kWordSize, bytes.size());
    if (size == kWordSize) {
      std::memcpy(bytes.data(), &word, kWordSize);  // A constant size compiles to one store.
    } else {
      std::memcpy(bytes.data(), &word, size);
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
}

std::size_t MatchPattern(PatternId pattern, std::uint64_t offset, ByteView bytes) {
  std::array<std::byte, 256> buffer;
  std::size_t match_size = 0;
  while (match_size < bytes.size()) {
    const auto expected =
        std::span(buffer).first(std::min(buffer.size(), bytes.size() - match_size));
    FillPattern(pattern, offset + match_size, expected);
    const ByteView actual = bytes.subspan(match_size, expected.size());
    if (AsString(expected) != AsString(actual)) {
      return match_size + (std::ranges::mismatch(expected, actual).in1 - expected.begin());
    }
    match_size += expected.size();
  }
  return match_size;
}

}  // namespace stripeflow::simulation
