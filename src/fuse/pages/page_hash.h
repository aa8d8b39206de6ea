#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace stripeflow::mount {

// Returns the sum of the bytes, each times a random factor of its position and of this process. So
// trailing zeros may be left out, and two given pages collide with a probability of at most 2^-57.
std::uint64_t HashPage(ByteView page);

// Returns the page with `hash` from which both `first` and `second` have changed, if all changes of
// one of them lie in a range that has no change of the other. All three are whole pages.
std::optional<ByteVector> FindCommonBase(ByteView first, ByteView second, std::uint64_t hash);

}  // namespace stripeflow::mount
