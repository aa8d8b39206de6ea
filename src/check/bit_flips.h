#pragma once

#include <string>

#include "base/result.h"
#include "check/pattern.h"
#include "check/random.h"

namespace stripeflow::check {

// Samples `sample_count` random offsets of the local file `path`, flips one bit at each that holds
// data that `matcher` recognizes, and returns the number of flipped bits.
Result<std::size_t> FlipBits(const std::string& path, const PatternMatcher& matcher,
                             std::size_t sample_count, Random& random);

}  // namespace stripeflow::check
