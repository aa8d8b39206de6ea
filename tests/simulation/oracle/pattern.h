#pragma once

#include <cstdint>

#include "base/bytes.h"

// The data of simulated writes. Each byte depends on its write and its offset, and is never 0.
namespace stripeflow::simulation {

// Pattern 0 is all zeros.
using PatternId = std::uint64_t;

void FillPattern(PatternId pattern, std::uint64_t offset, MutableByteView bytes);
// Returns the size of the longest prefix of `bytes` that FillPattern would produce.
std::size_t MatchPattern(PatternId pattern, std::uint64_t offset, ByteView bytes);

}  // namespace stripeflow::simulation
