#pragma once

#include <cstddef>
#include <cstdint>

// A large cluster is divided into placement pools. See docs/internals/failure-domains.md.
namespace stripeflow {

using PoolId = std::uint8_t;
using PoolSet = std::uint64_t;  // Bit `n` stands for pool `n`.

inline constexpr std::size_t kMaxPoolCount = 64;
// Of a server that has registered since the pools were last updated. It gets no file yet.
inline constexpr PoolId kNoPool = 255;

inline PoolSet MakePoolSet(PoolId pool) { return pool < kMaxPoolCount ? PoolSet{1} << pool : 0; }

}  // namespace stripeflow
