#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "store/store.h"

namespace stripeflow {

// A run of bytes that one fragment provides.
struct ReadSegment {
  std::uint32_t offset = 0;  // In the concatenation of the ranges.
  std::uint32_t size = 0;
  std::uint32_t fragment_index = 0;  // In RangeSnapshot::fragments.
  std::uint32_t fragment_offset = 0;
  bool operator==(const ReadSegment&) const = default;
};

// Chooses for each byte of the ascending local `ranges` of `home` the highest version that no
// truncate hides (I5), and returns ascending segments. Bytes without a segment are holes. No
// segment crosses a multiple of `chunk_size`.
//
// Returns ESTALE for a deleted file, and EIO if a lost write may have covered one of the bytes.
Result<std::vector<ReadSegment>> PlanRead(const RangeSnapshot& snapshot, ServerId home,
                                          std::span<const Extent> ranges, std::size_t chunk_size);

}  // namespace stripeflow
