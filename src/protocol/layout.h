#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "base/codec.h"

namespace stripeflow {

using FileId = std::uint64_t;  // Never reused.
using ServerId = std::uint32_t;

inline constexpr ServerId kNoServer = std::numeric_limits<ServerId>::max();
inline constexpr std::uint64_t kMaxFileSize = std::numeric_limits<std::int64_t>::max();
inline constexpr std::size_t kMaxServerSetSize = 1024;

enum class Redundancy : std::uint8_t { kNone, kParity };

struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t end() const { return offset + size; }
  bool operator==(const Extent&) const = default;
  SF_FIELDS(offset, size)
};

// The placement of a file, fixed at creation. Stripe unit `n` has the home
// `servers[n % stripe_count]`. A *local offset* addresses the concatenation of one home's units.
struct Layout {
  std::uint32_t stripe_size = 64 * kKiB;
  std::uint32_t stripe_count = 1;
  // The server set: the stripe servers, then the spares. Every record of the file is on one of
  // them.
  std::vector<ServerId> servers;
  Redundancy redundancy = Redundancy::kNone;
  SF_FIELDS(stripe_size, stripe_count, servers, redundancy)

  std::uint32_t GetStripeIndex(std::uint64_t file_offset) const;
  std::uint64_t ToLocalOffset(std::uint64_t file_offset) const;
  std::uint64_t ToFileOffset(std::uint32_t stripe_index, std::uint64_t local_offset) const;
  // The number of bytes below `file_size` that belong to `stripe_index`; 0 for a spare.
  std::uint64_t GetLocalSize(std::uint32_t stripe_index, std::uint64_t file_size) const;
};

}  // namespace stripeflow
