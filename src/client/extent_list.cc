#include "client/extent_list.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "protocol/data_messages.h"

namespace stripeflow::client {
namespace {

template <typename ExtentType>
ExtentType RemovePrefix(const ExtentType& extent, std::size_t size) {
  return {extent.offset + size, extent.data.subspan(size)};
}

// Orders the ranges that start at `get_start(extent)`, and gives each overlap to the later extent.
// No extent may be empty.
template <typename ExtentType, typename GetStart>
void RemoveOverlaps(std::vector<ExtentType>& extents, GetStart get_start) {
  const auto get_end = [&](const ExtentType& extent) {
    return get_start(extent) + extent.data.size();
  };
  const auto is_unordered = [&](const ExtentType& left, const ExtentType& right) {
    return get_end(left) > get_start(right);
  };
  if (std::ranges::adjacent_find(extents, is_unordered) == extents.end()) return;
  std::map<std::uint64_t, ExtentType> visible;  // By their end.
  for (const ExtentType& extent : extents) {
    const std::uint64_t start = get_start(extent);
    const std::uint64_t end = get_end(extent);
    auto position = visible.upper_bound(start);
    while (position != visible.end() && get_start(position->second) < end) {
      ExtentType& earlier = position->second;
      if (get_start(earlier) < start) {
        visible[start] = {earlier.offset, earlier.data.first(start - get_start(earlier))};
      }
      if (get_end(earlier) > end) {
        earlier = RemovePrefix(earlier, end - get_start(earlier));
        break;
      }
      position = visible.erase(position);
    }
    visible[end] = extent;
  }
  extents.clear();
  for (const auto& entry : visible) extents.push_back(entry.second);
}

void SortCopies(std::vector<NormalizedRead::Copy>& copies) {
  std::ranges::sort(copies, {}, [](const auto& copy) { return copy.source.data(); });
  const std::byte* max_end = nullptr;
  for (NormalizedRead::Copy& copy : copies) {
    max_end = std::max(max_end, std::to_address(copy.source.end()), std::less());
    copy.max_source_end = max_end;
  }
}

ReadExtent ClipExtent(const ReadExtent& extent, std::uint64_t file_size) {
  if (extent.offset >= file_size || extent.data.empty()) return {};
  return {extent.offset, extent.data.first(std::min<std::uint64_t>(extent.data.size(),
                                                                   file_size - extent.offset))};
}

}  // namespace

Extent GetWriteSpan(const std::vector<WriteExtent>& extents) {
  Extent span;
  for (const WriteExtent& extent : extents)
    span = GetSpanningExtent(span, {extent.offset, extent.data.size()});
  return span;
}

Result<std::vector<WriteExtent>> NormalizeWriteExtents(std::vector<WriteExtent> extents) {
  std::erase_if(extents, [](const WriteExtent& extent) { return extent.data.empty(); });
  for (const WriteExtent& extent : extents) {
    if (extent.offset > kMaxFileSize || extent.data.size() > kMaxFileSize - extent.offset) {
      return MakeError(EFBIG, "offset={} plus size={} exceeds max_file_size={}", extent.offset,
                       extent.data.size(), kMaxFileSize);
    }
  }
  RemoveOverlaps(extents, [](const WriteExtent& extent) { return extent.offset; });
  return extents;
}

std::vector<ServerId> ListHomes(const Layout& layout, Extent extent) {
  std::vector<ServerId> homes;
  for (std::uint32_t index = 0; index < layout.stripe_count; ++index) {
    if (layout.GetLocalSize(index, extent.offset) < layout.GetLocalSize(index, extent.end())) {
      homes.push_back(layout.servers[index]);
    }
  }
  return homes;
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

void NormalizedRead::CopyOverlaps(ByteView data, ByteView buffer) const {
  const std::byte* const buffer_end = std::to_address(buffer.end());
  for (auto copy = std::ranges::upper_bound(copies, buffer.data(), {}, &Copy::max_source_end);
       copy != copies.end() && copy->source.data() < buffer_end; ++copy) {
    const std::byte* start = std::max(buffer.data(), copy->source.data());
    const std::byte* end = std::min(buffer_end, std::to_address(copy->source.end()));
    if (start >= end) continue;
    std::memcpy(&copy->target[start - copy->source.data()], &data[start - buffer.data()],
                end - start);
  }
}

NormalizedRead NormalizeReadExtents(std::vector<ReadExtent> extents, std::uint64_t file_size) {
  for (ReadExtent& extent : extents) extent = ClipExtent(extent, file_size);
  std::erase_if(extents, [](const ReadExtent& extent) { return extent.data.empty(); });
  NormalizedRead read;
  read.byte_count = GetTotalSize(extents);
  RemoveOverlaps(extents, [](const ReadExtent& extent) {
    return reinterpret_cast<std::uintptr_t>(extent.data.data());
  });
  std::ranges::stable_sort(extents, {}, &ReadExtent::offset);
  for (ReadExtent rest : extents) {
    // The earlier extents leave no gap after the start of this one.
    for (auto source = std::ranges::upper_bound(read.extents, rest.offset, {}, GetEnd<ReadExtent>);
         source != read.extents.end() && !rest.data.empty(); ++source) {
      const std::size_t size = std::min(GetEnd(*source), GetEnd(rest)) - rest.offset;
      read.copies.push_back(
          {source->data.subspan(rest.offset - source->offset, size), rest.data.first(size)});
      rest = RemovePrefix(rest, size);
    }
    if (!rest.data.empty()) read.extents.push_back(rest);
  }
  SortCopies(read.copies);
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
