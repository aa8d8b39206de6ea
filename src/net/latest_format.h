#pragma once

#include <cstdint>

namespace stripeflow {

// This build supports the format versions from kWireFormatVersion, which has defined the framing,
// to this one. What it adds may be used only once it is active (I28): see FormatGate.
inline constexpr std::uint32_t kLatestFormatVersion = 9;

}  // namespace stripeflow
