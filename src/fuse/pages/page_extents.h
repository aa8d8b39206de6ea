#pragma once

#include <unistd.h>

#include <algorithm>

#include "base/bytes.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

inline const auto kPageSize = static_cast<std::size_t>(::getpagesize());

// Returns the whole pages that have bytes of `extent`.
inline Extent RoundToPages(Extent extent) {
  const std::uint64_t offset = extent.offset - extent.offset % kPageSize;
  return {offset, DivideRoundingUp(extent.end(), kPageSize) * kPageSize - offset};
}

// Replaces a size of 0 by the rest of the largest file.
inline Extent ResolveOpenEnd(Extent extent) {
  if (extent.size != 0 || extent.offset >= kMaxFileSize) return extent;
  return {extent.offset, kMaxFileSize - extent.offset};
}

// Returns what `bytes` have of the page at index `start`.
inline ByteView GetPage(ByteView bytes, std::size_t start) {
  return bytes.first(std::min(start + kPageSize, bytes.size()))
      .subspan(std::min(start, bytes.size()));
}

inline bool DoOverlap(Extent first, Extent second) {
  return first.offset < second.end() && second.offset < first.end();
}

}  // namespace stripeflow::mount
