#include "store/log/data_hasher.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <cstring>

#include "base/crc32c.h"
#include "base/mix_bits.h"

namespace stripeflow {
namespace {

using WordPair = std::array<std::uint64_t, 2>;

// NH, the universal hash of UMAC, on 64-bit words. `block` is padded with zeros to whole pairs.
__uint128_t SumProducts(ByteView block, const WordPair* keys) {
  __uint128_t sum = 0;
  const auto add_pair = [&](std::size_t index, std::size_t size) {
    WordPair words{};
    std::memcpy(words.data(), block.data() + index * sizeof(WordPair), size);
    sum += static_cast<__uint128_t>(words[0] + keys[index][0]) * (words[1] + keys[index][1]);
  };
  const std::size_t pair_count = block.size() / sizeof(WordPair);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < pair_count; ++index) add_pair(index, sizeof(WordPair));
  if (const std::size_t size = block.size() % sizeof(WordPair)) add_pair(pair_count, size);
  return sum;
}

#ifdef __x86_64__
using Vector [[gnu::vector_size(64)]] = std::uint64_t;
constexpr std::size_t kLaneCount = sizeof(Vector) / sizeof(std::uint64_t);

[[gnu::target("avx512f")]] inline Vector MultiplyLowHalves(Vector left, Vector right) {
  constexpr __mmask8 kAllLanes = 0xFF;
  return Vector(_mm512_maskz_mul_epu32(kAllLanes, __m512i(left), __m512i(right)));
}

// Recovers the exact sum of 64-bit terms from their sum modulo 2^64 and that of their high halves.
[[gnu::target("avx512f")]] inline __uint128_t AddLanes(Vector sums, Vector high_sums) {
  std::uint64_t sum = 0;
  std::uint64_t high_sum = 0;
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    sum += sums[lane];
    high_sum += high_sums[lane];
  }
  return (static_cast<__uint128_t>(high_sum) << 32) + (sum - (high_sum << 32));
}

// SumProducts for kBlockSize bytes. Each product is four products of 32-bit halves.
[[gnu::target("avx512f")]] __uint128_t SumProductsWithAvx512(ByteView block, const WordPair* keys) {
  Vector low{}, low_carries{}, middle{}, middle_carries{}, high{};
  for (std::size_t index = 0; index < kBlockSize / sizeof(WordPair); index += kLaneCount) {
    Vector words[2];
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const std::size_t pair_index = index + half * kLaneCount / 2;
      Vector key;
      std::memcpy(&key, keys + pair_index, sizeof(key));
      std::memcpy(&words[half], block.data() + pair_index * sizeof(WordPair), sizeof(Vector));
      words[half] += key;
    }
    const Vector left = __builtin_shufflevector(words[0], words[1], 0, 8, 2, 10, 4, 12, 6, 14);
    const Vector right = __builtin_shufflevector(words[0], words[1], 1, 9, 3, 11, 5, 13, 7, 15);
    const Vector low_product = MultiplyLowHalves(left, right);
    const Vector left_product = MultiplyLowHalves(left >> 32, right);
    const Vector right_product = MultiplyLowHalves(left, right >> 32);
    low += low_product;
    low_carries += low_product >> 32;
    middle += left_product + right_product;
    middle_carries += (left_product >> 32) + (right_product >> 32);
    high += MultiplyLowHalves(left >> 32, right >> 32);
  }
  return AddLanes(low, low_carries) + (AddLanes(middle, middle_carries) << 32) +
         (AddLanes(high, Vector{}) << 64);
}
#endif

__uint128_t CompressBlock(ByteView block, const WordPair* keys) {
#ifdef __x86_64__
  if (block.size() == kBlockSize && __builtin_cpu_supports("avx512f")) {
    return SumProductsWithAvx512(block, keys);
  }
#endif
  return SumProducts(block, keys);
}

}  // namespace

DataHasher::DataHasher(std::uint64_t log_id) {
  std::uint64_t key = 0;
  for (WordPair& pair : keys_) {
    for (std::uint64_t& word : pair) word = key = MixBits(key + (log_id | 1));
  }
}

std::uint32_t DataHasher::ComputeHash(ByteView data) const {
  std::uint64_t state = data.size();
  while (!data.empty()) {
    const ByteView block = data.first(std::min(data.size(), kBlockSize));
    const __uint128_t sum = CompressBlock(block, keys_.data());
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
