#pragma once

#include <cstdint>

#include "base/codec.h"
#include "base/result.h"

namespace stripeflow {

inline constexpr std::uint32_t kMinStripeSize = 4 * kKiB;
inline constexpr std::uint32_t kMaxStripeSize = 1 * kGiB;

// A choice of layout for new files. A 0 leaves that value to the next choice.
struct Striping {
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
  bool operator==(const Striping&) const = default;
  SF_FIELDS(stripe_size, stripe_count)
};

// Returns `first`, with the values of `second` in place of its zeros.
Striping MergeStriping(const Striping& first, const Striping& second);
Status ValidateStriping(const Striping& striping);

}  // namespace stripeflow
