#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace stripeflow {

// Produces an incompressible byte sequence in which each byte depends only on the seed and its
// offset, so any process can verify any range. Thread-safe.
class DataGenerator {
 public:
  explicit DataGenerator(std::uint64_t seed);

  void Fill(std::uint64_t offset, MutableByteView data) const;
  // Returns the index in `data` of the first byte that differs from the sequence.
  std::optional<std::size_t> FindMismatch(std::uint64_t offset, ByteView data) const;

 private:
  void FillBlock(std::uint64_t block_index, std::byte* __restrict block) const;

  std::uint64_t seed_;
  // Each block is this table combined with two keys derived from its index: two vector
  // instructions for each load and store.
  std::array<std::uint64_t, kBlockSize / sizeof(std::uint64_t)> table_;
};

}  // namespace stripeflow
