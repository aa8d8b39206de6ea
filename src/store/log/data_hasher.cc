#include "store/log/data_hasher.h"

#include <algorithm>
#include <cstring>

#include "base/crc32c.h"
#include "base/mix_bits.h"

namespace stripeflow {

DataHasher::DataHasher(std::uint64_t log_id) {
  std::uint64_t key = 0;
  for (WordPair& pair : keys_) {
    for (std::uint64_t& word : pair) word = key = MixBits(key + (log_id | 1));
  }
}

// Each block is compressed with NH, the universal hash of UMAC, on 64-bit words.
std::uint32_t DataHasher::ComputeHash(ByteView data) const {
  std::uint64_t state = data.size();
  while (!data.empty()) {
    const ByteView block = data.first(std::min(data.size(), kBlockSize));
    __uint128_t sum = 0;
    const auto add_pair = [&](std::size_t index, std::size_t size) {
      WordPair words{};
      std::memcpy(words.data(), block.data() + index * sizeof(WordPair), size);
      sum += static_cast<__uint128_t>(words[0] + keys_[index][0]) * (words[1] + keys_[index][1]);
    };
    const std::size_t pair_count = block.size() / sizeof(WordPair);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < pair_count; ++index) add_pair(index, sizeof(WordPair));
    if (const std::size_t size = block.size() % sizeof(WordPair)) add_pair(pair_count, size);
    state = MixBits(MixBits(state + static_cast<std::uint64_t>(sum)) +
                    static_cast<std::uint64_t>(sum >> 64));
    data = data.subspan(block.size());
  }
  return std::max(static_cast<std::uint32_t>(state), 1U);
}

bool DataHasher::MatchesAddress(ByteView data, const DataAddress& address) const {
  return ComputeCrc32c(data) == address.crc &&
         (address.hash == 0 || ComputeHash(data) == address.hash);
}

}  // namespace stripeflow
