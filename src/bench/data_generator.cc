#include "bench/data_generator.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "base/mix_bits.h"

namespace stripeflow {

DataGenerator::DataGenerator(std::uint64_t seed) : seed_(MixBits(seed)) {
  std::ranges::generate(table_, std::mt19937_64(seed));
}

void DataGenerator::FillBlock(std::uint64_t block_index, std::byte* __restrict block) const {
  const std::uint64_t addend = MixBits(seed_ + block_index);
  const std::uint64_t mask = MixBits(~addend);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < table_.size(); ++index) {
    const std::uint64_t word = (table_[index] + addend) ^ mask;
    std::memcpy(block + index * sizeof(word), &word, sizeof(word));
  }
}

void DataGenerator::Fill(std::uint64_t offset, MutableByteView data) const {
  while (!data.empty()) {
    const std::size_t block_offset = offset % kBlockSize;
    const std::size_t size = std::min(kBlockSize - block_offset, data.size());
    if (size == kBlockSize) {
      FillBlock(offset / kBlockSize, data.data());
    } else {
      std::array<std::byte, kBlockSize> block;
      FillBlock(offset / kBlockSize, block.data());
      std::memcpy(data.data(), block.data() + block_offset, size);
    }
    offset += size;
    data = data.subspan(size);
  }
}

std::optional<std::size_t> DataGenerator::FindMismatch(std::uint64_t offset, ByteView data) const {
  alignas(64) std::array<std::byte, kBlockSize> block;
  for (std::size_t index = 0; index < data.size();) {
    const std::size_t block_offset = (offset + index) % kBlockSize;
    const ByteView actual =
        data.subspan(index, std::min(kBlockSize - block_offset, data.size() - index));
    const std::byte* expected = block.data() + block_offset;
    FillBlock((offset + index) / kBlockSize, block.data());
    if (std::memcmp(actual.data(), expected, actual.size()) != 0) {
      return index + (std::mismatch(actual.begin(), actual.end(), expected).first - actual.begin());
    }
    index += actual.size();
  }
  return std::nullopt;
}

}  // namespace stripeflow
