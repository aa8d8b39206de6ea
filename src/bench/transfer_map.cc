#include "bench/transfer_map.h"

#include <algorithm>
#include <cmath>
#include <random>

namespace stripeflow {
namespace {

// A prime, so that strided ranks do not each get one size.
constexpr std::size_t kPeriodTransferCount = 4093;

}  // namespace

TransferMap::TransferMap(std::uint64_t min_size, std::uint64_t max_size, std::uint64_t total_size,
                         std::uint64_t seed)
    : offsets_{0}, total_size_(total_size) {
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<> logarithm(std::log(min_size), std::log(max_size + 1.0));
  const std::size_t period_count = min_size == max_size ? 1 : kPeriodTransferCount;
  while (offsets_.size() <= period_count && offsets_.back() < total_size) {
    const auto size = static_cast<std::uint64_t>(std::exp(logarithm(random)));
    offsets_.push_back(offsets_.back() + std::clamp(size, min_size, max_size));
  }
  const auto remainder_end = std::ranges::lower_bound(offsets_, total_size % offsets_.back());
  count_ =
      total_size / offsets_.back() * (offsets_.size() - 1) + (remainder_end - offsets_.begin());
}

std::uint64_t TransferMap::GetOffset(std::uint64_t index) const {
  if (index == count_) return total_size_;
  const std::size_t period_count = offsets_.size() - 1;
  return index / period_count * offsets_.back() + offsets_[index % period_count];
}

}  // namespace stripeflow
