#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace stripeflow {

// `text` is a user name or a number.
Result<std::uint32_t> ParseUser(const std::string& text);
// Returns the number if this host knows no name.
std::string FormatUser(std::uint32_t uid);

}  // namespace stripeflow
