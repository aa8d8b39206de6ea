#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/event_loop.h"
#include "base/result.h"

namespace stripeflow {

// Parses a decimal integer without a sign.
Result<std::uint64_t> ParseUnsigned(std::string_view text);

// Parses a byte count such as "47008", "64KiB", "1 MiB", "1.5g" or "30TB". Units are
// case-insensitive. KB to PB are powers of 1000; K to P and KiB to PiB are powers of 1024.
Result<std::uint64_t> ParseSize(std::string_view text);

// Parses a duration such as "250ms", "1.5 s" or "15min". A number without a unit is in seconds.
Result<Duration> ParseDuration(std::string_view text);

// Returns a rounded size for display, such as "1.50 GiB".
std::string FormatSize(std::uint64_t size);

// Return text that ParseSize and ParseDuration read back exactly, such as "64KiB" and "15min".
std::string FormatExactSize(std::uint64_t size);
std::string FormatExactDuration(Duration duration);

// Returns a rounded duration for display, such as "12.3 ms".
std::string FormatDuration(Duration duration);

}  // namespace stripeflow
