#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "base/result.h"
#include "protocol/layout.h"

namespace stripeflow {

// Checks an extent from the wire: EINVAL if it is empty or ends past the largest file.
Status ValidateOffsets(Extent offsets);

std::uint64_t SumSizes(const std::vector<Extent>& extents);
// From the first to the last byte of `extents`, which are ascending and not empty.
inline Extent GetSpan(const std::vector<Extent>& extents) {
  return {extents.front().offset, extents.back().end() - extents.front().offset};
}

// Adds `extent`, which does not start before the last of `extents`. It joins that one if at most
// `max_gap` bytes lie between them.
void AppendExtent(std::vector<Extent>& extents, Extent extent, std::uint64_t max_gap = 0);

// Returns the union of `extents`, ascending and disjoint. If that has more than `max_count` parts,
// the shortest gaps are filled. `max_count` is at least 1.
std::vector<Extent> CoverExtents(std::vector<Extent> extents,
                                 std::size_t max_count = std::numeric_limits<std::size_t>::max());

// The smallest extent that contains both.
Extent GetHull(Extent left, Extent right);
void AddToHull(std::optional<Extent>& hull, Extent extent);

bool HaveCommonBytes(Extent left, Extent right);
// Both lists are ascending and disjoint.
bool HaveCommonBytes(const std::vector<Extent>& left, const std::vector<Extent>& right);
// Returns the bytes of `left` that are not in `right`. All three lists are ascending and disjoint.
std::vector<Extent> SubtractExtents(const std::vector<Extent>& left,
                                    const std::vector<Extent>& right);

}  // namespace stripeflow
