#include "client/extent_list.h"

#include <algorithm>
#include <cstring>
#include <map>

namespace stripeflow::client {
namespace {

bool IsNormalized(const std::vector<WriteExtent>& extents) {
  return std::ranges::adjacent_find(extents, [](const auto& left, const auto& right) {
           return GetEnd(left) > right.offset;
         }) == extents.end();
}

// Replaces the range of `extent` in `visible`, whose disjoint extents are keyed by their end.
void Overwrite(std::map<std::uint64_t, WriteExtent>& visible, const WriteExtent& extent) {
  const std::uint64_t end = GetEnd(extent);
  auto position = visible.upper_bound(extent.offset);
  while (position != visible.end() && position->second.offset < end) {
    WriteExtent& earlier = position->second;
    if (earlier.offset < extent.offset) {
      visible[extent.offset] = {earlier.offset, earlier.data.first(extent.offset - earlier.offset)};
    }
    if (GetEnd(earlier) > end) {
      earlier = {end, earlier.data.subspan(end - earlier.offset)};
      break;
    }
    position = visible.erase(position);
  }
  visible[end] = extent;
}

ReadExtent ClipExtent(const ReadExtent& extent, std::uint64_t file_size) {
  if (extent.offset >= file_size || extent.data.empty()) return {};
  return {extent.offset, extent.data.first(std::min<std::uint64_t>(extent.data.size(),
                                                                   file_size - extent.offset))};
}

}  // namespace

Result<std::vector<WriteExtent>> NormalizeWriteExtents(std::vector<WriteExtent> extents) {
  std::erase_if(extents, [](const WriteExtent& extent) { return extent.data.empty(); });
  for (const WriteExtent& extent : extents) {
    if (extent.offset > kMaxFileSize || extent.data.size() > kMaxFileSize - extent.offset) {
      return MakeError(EFBIG, "offset={} plus size={} exceeds max_file_size={}", extent.offset,
                       extent.data.size(), kMaxFileSize);
    }
  }
  if (IsNormalized(extents)) return extents;
  std::map<std::uint64_t, WriteExtent> visible;
  for (const WriteExtent& extent : extents) Overwrite(visible, extent);
  extents.clear();
  for (const auto& entry : visible) extents.push_back(entry.second);
  return extents;
}

bool DoExtentsOverlap(std::span<const WriteExtent> left, std::span<const WriteExtent> right) {
  while (!left.empty() && !right.empty()) {
    if (GetEnd(left.back()) <= right[0].offset || GetEnd(right.back()) <= left[0].offset) break;
    if (GetEnd(left[0]) <= right[0].offset) {
      left = left.subspan(1);
    } else if (GetEnd(right[0]) <= left[0].offset) {
      right = right.subspan(1);
    } else {
      return true;
    }
  }
  return false;
}

void NormalizedRead::CopyOverlaps() const {
  for (const Copy& copy : copies) {
    std::memmove(copy.target.data(), copy.source.data(), copy.source.size());
  }
}

NormalizedRead NormalizeReadExtents(std::vector<ReadExtent> extents, std::uint64_t file_size) {
  for (ReadExtent& extent : extents) extent = ClipExtent(extent, file_size);
  std::ranges::stable_sort(extents, {}, &ReadExtent::offset);
  NormalizedRead read;
  read.byte_count = GetTotalSize(extents);
  // The extent with the highest end so far contains every overlap of the next one.
  ReadExtent farthest;
  for (const ReadExtent& extent : extents) {
    const std::uint64_t overlap_size =
        std::clamp(GetEnd(farthest), extent.offset, GetEnd(extent)) - extent.offset;
    if (overlap_size > 0) {
      read.copies.push_back({farthest.data.subspan(extent.offset - farthest.offset, overlap_size),
                             extent.data.first(overlap_size)});
    }
    if (overlap_size < extent.data.size()) {
      read.extents.push_back({extent.offset + overlap_size, extent.data.subspan(overlap_size)});
      farthest = extent;
    }
  }
  return read;
}

std::uint64_t GetReadEnd(const std::vector<ReadExtent>& extents) {
  std::uint64_t end = 0;
  for (const ReadExtent& extent : extents) {
    end = std::max(end, GetEnd(ClipExtent(extent, kMaxFileSize)));
  }
  return end;
}

}  // namespace stripeflow::client
