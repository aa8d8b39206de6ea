#include "fuse/pages/page_hash.h"

#include <algorithm>
#include <random>
#include <unordered_map>
#include <vector>

#include "fuse/pages/page_extents.h"

namespace stripeflow::mount {
namespace {

const std::vector<std::uint64_t>& GetFactors() {
  static const std::vector<std::uint64_t> kFactors = [] {
    std::vector<std::uint64_t> factors(kPageSize);
    std::ranges::generate(factors, std::mt19937_64(std::random_device()()));
    return factors;
  }();
  return kFactors;
}

// Returns the page with `hash` that has one range of `inner`, and `outer` around it.
std::optional<ByteVector> FindCombination(ByteView outer, ByteView inner, std::uint64_t hash) {
  ByteVector page(outer.begin(), outer.end());
  const std::uint64_t difference = hash - HashPage(outer);
  if (difference == 0) return page;
  std::unordered_map<std::uint64_t, std::size_t> starts_by_sum;
  std::uint64_t sum = 0;  // What the first `index` bytes of `inner` would add to the hash.
  for (std::size_t index = 0; index < kPageSize; ++index) {
    if (inner[index] == outer[index]) continue;
    starts_by_sum[sum] = index;
    sum += GetFactors()[index] * (std::to_integer<std::uint64_t>(inner[index]) -
                                  std::to_integer<std::uint64_t>(outer[index]));
    const auto start = starts_by_sum.find(sum - difference);
    if (start == starts_by_sum.end()) continue;
    std::ranges::copy(inner.first(index + 1).subspan(start->second), &page[start->second]);
    return page;
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t HashPage(ByteView page) {
  const std::vector<std::uint64_t>& factors = GetFactors();
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < page.size(); ++index)
    hash += factors[index] * std::to_integer<std::uint64_t>(page[index]);
  return hash;
}

std::optional<ByteVector> FindCommonBase(ByteView first, ByteView second, std::uint64_t hash) {
  std::optional<ByteVector> base = FindCombination(first, second, hash);
  return base ? base : FindCombination(second, first, hash);
}

}  // namespace stripeflow::mount
