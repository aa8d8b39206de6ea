#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace stripeflow {

// Returns the CRC32C of `bytes`. To continue a checksum, pass the earlier result as `prefix_crc`.
std::uint32_t ComputeCrc32c(ByteView bytes, std::uint32_t prefix_crc = 0);
// Returns the CRC32C of the concatenation of two ranges, the second of which has `suffix_size`
// bytes.
std::uint32_t CombineCrc32c(std::uint32_t prefix_crc, std::uint32_t suffix_crc,
                            std::uint64_t suffix_size);

}  // namespace stripeflow
