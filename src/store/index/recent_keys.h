#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <limits>

#include "protocol/fragment.h"

namespace stripeflow {

// Proves that most new fragment keys are not in the index, which saves their lookup. The keys of a
// shared file arrive in no order of offsets, but nearly in the order of their versions. So a Bloom
// filter holds the recent keys, and each file bounds the versions of its older ones.
class RecentKeys {
 public:
  struct FileVersions {
    // No key of the file that has left the filter has a higher version.
    Version max_forgotten = std::numeric_limits<Version>::max();
    // The highest versions that were added in `generation` and in the one before it.
    Version max_current = 0;
    Version max_previous = 0;
    std::uint64_t generation = 0;
  };

  // Call it for every key that is stored. Returns false if `key` has never been stored before.
  bool TestAndAdd(FileId file, FileVersions& versions, const FragmentKey& key);

 private:
  // Several times the chunks that a server receives at once.
  static constexpr std::size_t kGenerationKeyCount = 4096;
  static constexpr std::size_t kBitCount = 32 * kGenerationKeyCount;

  std::array<std::bitset<kBitCount>, 2> filters_;
  std::uint64_t added_count_ = 0;
};

}  // namespace stripeflow
