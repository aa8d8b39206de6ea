#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "base/event_loop.h"

namespace stripeflow::simulator {

// Seeded random values. The standard distributions differ between libraries, so none is used.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t Generate() { return engine_(); }
  // From 0 to `bound` - 1.
  std::uint64_t GenerateBelow(std::uint64_t bound) { return Generate() % bound; }
  // Both limits are inclusive.
  std::uint64_t GenerateBetween(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + GenerateBelow(maximum - minimum + 1);
  }
  Duration GenerateBetween(Duration minimum, Duration maximum) {
    return Duration(GenerateBetween(minimum.count(), maximum.count()));
  }
  // Like GenerateBetween, but each power of two in the range is equally likely.
  std::uint64_t GenerateSkewed(std::uint64_t minimum, std::uint64_t maximum);
  Duration GenerateSkewed(Duration minimum, Duration maximum) {
    return Duration(GenerateSkewed(minimum.count(), maximum.count()));
  }
  // Returns true with `probability`.
  bool Draw(double probability) {
    return probability > 0 && static_cast<double>(Generate() >> 11) * 0x1p-53 < probability;
  }
  template <typename Range>
  decltype(auto) Choose(Range& range) {
    return *std::next(std::begin(range), GenerateBelow(std::size(range)));
  }
  template <typename T>
  T Choose(std::initializer_list<T> values) {
    return values.begin()[GenerateBelow(values.size())];
  }
  void Fill(MutableByteView bytes);
  ByteVector GenerateBytes(std::size_t size);

 private:
  std::mt19937_64 engine_;
};

}  // namespace stripeflow::simulator
