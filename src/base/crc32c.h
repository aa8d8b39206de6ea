#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace stripeflow {

// Returns the CRC32C of `bytes`. To continue a checksum, pass the earlier result as `prefix_crc`.
std::uint32_t ComputeCrc32c(ByteView bytes, std::uint32_t prefix_crc = 0);

}  // namespace stripeflow
