#include "store/index/recent_keys.h"

#include <algorithm>
#include <utility>

#include "base/mix_bits.h"

namespace stripeflow {

bool RecentKeys::TestAndAdd(FileId file, FileVersions& versions, const FragmentKey& key) {
  const std::uint64_t generation = added_count_ / kGenerationKeyCount;
  std::bitset<kBitCount>& filter = filters_[generation % 2];
  if (added_count_++ % kGenerationKeyCount == 0) filter.reset();
  const std::uint64_t age = generation - std::exchange(versions.generation, generation);
  for (std::uint64_t step = 0; step < std::min<std::uint64_t>(age, 2); ++step) {
    versions.max_forgotten = std::max(versions.max_forgotten, versions.max_previous);
    versions.max_previous = std::exchange(versions.max_current, 0);
  }
  versions.max_current = std::max(versions.max_current, key.version);

  const std::size_t bit = MixBits(MixBits(MixBits(file) + key.offset) + key.version) % kBitCount;
  const bool is_recent = filters_[0][bit] || filters_[1][bit];
  filter.set(bit);
  return is_recent || key.version <= versions.max_forgotten;
}

}  // namespace stripeflow
