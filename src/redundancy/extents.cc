#include "redundancy/extents.h"

#include <algorithm>

namespace stripeflow {

Status ValidateOffsets(Extent offsets) {
  if (offsets.size != 0 && offsets.offset <= kMaxFileSize &&
      offsets.size <= kMaxFileSize - offsets.offset)
    return {};
  return MakeError(EINVAL, "the range with offset={} and size={} is invalid", offsets.offset,
                   offsets.size);
}

std::uint64_t SumSizes(const std::vector<Extent>& extents) {
  std::uint64_t size = 0;
  for (const Extent& extent : extents) size += extent.size;
  return size;
}

void AppendExtent(std::vector<Extent>& extents, Extent extent, std::uint64_t max_gap) {
  if (extents.empty() || extent.offset - std::min(extent.offset, max_gap) > extents.back().end()) {
    extents.push_back(extent);
  } else {
    extents.back().size = std::max(extents.back().end(), extent.end()) - extents.back().offset;
  }
}

std::vector<Extent> CoverExtents(std::vector<Extent> extents, std::size_t max_count) {
  std::ranges::sort(extents, {}, &Extent::offset);
  for (std::uint64_t max_gap = 0;; max_gap = 2 * max_gap + 1) {
    std::vector<Extent> joined;
    for (const Extent& extent : extents) AppendExtent(joined, extent, max_gap);
    if (joined.size() <= max_count) return joined;
    extents = std::move(joined);
  }
}

Extent GetHull(Extent left, Extent right) {
  const std::uint64_t offset = std::min(left.offset, right.offset);
  return {offset, std::max(left.end(), right.end()) - offset};
}

void AddToHull(std::optional<Extent>& hull, Extent extent) {
  hull = GetHull(hull.value_or(extent), extent);
}

bool HaveCommonBytes(Extent left, Extent right) {
  return left.offset < right.end() && right.offset < left.end();
}

bool HaveCommonBytes(const std::vector<Extent>& left, const std::vector<Extent>& right) {
  auto other = right.begin();
  for (const Extent& extent : left) {
    while (other != right.end() && other->end() <= extent.offset) ++other;
    if (other != right.end() && other->offset < extent.end()) return true;
  }
  return false;
}

std::vector<Extent> SubtractExtents(const std::vector<Extent>& left,
                                    const std::vector<Extent>& right) {
  std::vector<Extent> difference;
  auto removed = right.begin();
  for (const Extent& extent : left) {
    for (std::uint64_t offset = extent.offset; offset < extent.end();) {
      while (removed != right.end() && removed->end() <= offset) ++removed;
      const Extent gap = removed != right.end() ? *removed : Extent{extent.end(), 0};
      if (offset < gap.offset)
        difference.push_back({offset, std::min(gap.offset, extent.end()) - offset});
      offset = gap.end();
    }
  }
  return difference;
}

}  // namespace stripeflow
