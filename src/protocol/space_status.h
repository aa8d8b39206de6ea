#pragma once

#include <cstdint>
#include <span>

#include "base/codec.h"

namespace stripeflow {

// The free space of the file system that holds a server's log. Other servers may count on it too.
struct SharedSpace {
  std::uint64_t file_system_id = 0;
  std::uint64_t free_bytes = 0;
  std::uint64_t counted_bytes = 0;  // The part that this server reports as available.
  SF_FIELDS(file_system_id, free_bytes, counted_bytes)
};

struct SpaceStatus {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t available_bytes = 0;
  SharedSpace shared;
  // Free space beyond the capacity that is kept for a rebuild; see GetClientFraction.
  std::uint64_t reserved_bytes = 0;
  std::uint64_t copied_bytes = 0;  // What unfinished rebuilds have stored so far.
  SF_FIELDS(capacity_bytes, used_bytes, available_bytes, shared, reserved_bytes, copied_bytes)
};

// Returns the sum over `servers`, in which the free space of each file system counts once.
SpaceStatus SumSpace(std::span<const SpaceStatus> servers);

}  // namespace stripeflow
