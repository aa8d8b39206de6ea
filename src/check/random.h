#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

namespace stripeflow::check {

class Random {
 public:
  // Each `stream_index` gives an independent sequence for `seed`.
  Random(std::uint64_t seed, std::uint64_t stream_index) {
    std::seed_seq sequence{seed, seed >> 32, stream_index};
    engine_.seed(sequence);
  }

  // Both bounds are inclusive.
  std::uint64_t DrawUniform(std::uint64_t minimum, std::uint64_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(engine_);
  }
  // The probability of a value is about inversely proportional to it. `minimum` is at least 1.
  std::uint64_t DrawLogUniform(std::uint64_t minimum, std::uint64_t maximum) {
    std::uniform_real_distribution exponent(std::log(minimum), std::log(maximum + 1));
    return std::clamp(static_cast<std::uint64_t>(std::exp(exponent(engine_))), minimum, maximum);
  }
  bool DrawPercent(std::uint64_t percent) { return DrawUniform(0, 99) < percent; }
  template <typename Container>
  auto& DrawElement(Container& elements) {
    return elements[DrawUniform(0, elements.size() - 1)];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace stripeflow::check
