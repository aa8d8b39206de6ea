#pragma once

#include <cstdint>

#include "base/codec.h"

namespace stripeflow {

// The format versions that a build can use on the wire, and as a cluster's active one (I28).
struct FormatVersions {
  std::uint32_t min = 0;
  std::uint32_t max = 0;
  SF_FIELDS(min, max)

  bool Contains(std::uint32_t version) const { return min <= version && version <= max; }
  std::string ToString() const {
    return min == max ? std::to_string(min) : fmt::format("{} to {}", min, max);
  }
};

FormatVersions GetSupportedFormatVersions();

}  // namespace stripeflow
