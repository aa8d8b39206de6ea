#pragma once

#include <cstdint>

namespace stripeflow {

// The SplitMix64 finalizer: a bijection in which each input bit affects every output bit.
constexpr std::uint64_t MixBits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace stripeflow
