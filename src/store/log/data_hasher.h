#pragma once

#include <array>
#include <cstdint>

#include "store/store.h"

namespace stripeflow {

// A hash of record data, keyed with the secret `log_id`.
//
// CRC32C detects damage, but does not identify contents: all pages that end with their own CRC32C
// have the same one. Whether two contents have the same hash depends on the key instead.
class DataHasher {
 public:
  explicit DataHasher(std::uint64_t log_id);

  // Never 0, which stands for a record without a hash. Thread-safe.
  std::uint32_t ComputeHash(ByteView data) const;
  // Whether `data` has the CRC32C and the hash of `address`.
  bool MatchesAddress(ByteView data, const DataAddress& address) const;

 private:
  using WordPair = std::array<std::uint64_t, 2>;

  std::array<WordPair, kBlockSize / sizeof(WordPair)> keys_;
};

}  // namespace stripeflow
