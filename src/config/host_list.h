#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace stripeflow {

inline constexpr std::size_t kMaxHostListSize = 100'000;

// Returns the hosts of a list such as "a, s[00-63,70] fd00::1", in order and with repetitions.
// Names are converted to lower case, and IPv6 addresses get brackets.
Result<std::vector<std::string>> ParseHostList(std::string_view text);

// Puts a bare IPv6 address in brackets, and returns any other host unchanged.
std::string AddBracketsIfIpv6(const std::string& host);

}  // namespace stripeflow
