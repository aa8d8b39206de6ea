#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "protocol/layout.h"
#include "stripeflow/types.h"

// Turns the extents of a call into a *normalized* list: ascending, disjoint and without empty
// extents.
namespace stripeflow::client {

template <typename ExtentType>
std::uint64_t GetEnd(const ExtentType& extent) {
  return extent.offset + extent.data.size();
}

template <typename ExtentType>
std::uint64_t GetTotalSize(const std::vector<ExtentType>& extents) {
  std::uint64_t size = 0;
  for (const ExtentType& extent : extents) size += extent.data.size();
  return size;
}

// The smallest extent that covers `extents`.
Extent GetWriteSpan(const std::vector<WriteExtent>& extents);

// Where extents overlap, the later one wins. Returns EFBIG for an extent past kMaxFileSize.
Result<std::vector<WriteExtent>> NormalizeWriteExtents(std::vector<WriteExtent> extents);

// Returns the servers to which `layout` maps the bytes of `extent`.
std::vector<ServerId> ListHomes(const Layout& layout, Extent extent);

// Both lists must be normalized.
bool DoExtentsOverlap(std::span<const WriteExtent> left, std::span<const WriteExtent> right);

// A read whose overlapping bytes are fetched once and then copied. All its buffers are disjoint.
struct NormalizedRead {
  // The bytes that belong in `source`, a part of `extents`, also belong in `target`.
  struct Copy {
    ByteView source;
    MutableByteView target;
    // The highest end of `source` in this and all earlier copies.
    const std::byte* max_source_end = nullptr;
  };

  // `data` are the bytes that belong in `buffer`, a part of `extents`. Stores them in the targets
  // of `copies`, without accessing `buffer`.
  void CopyOverlaps(ByteView data, ByteView buffer) const;

  std::vector<ReadExtent> extents;
  std::vector<Copy> copies;  // By the address of `source`.
  // The requested bytes below the file size, overlapping ones included.
  std::uint64_t byte_count = 0;
};

// Leaves out the bytes at or past `file_size`, which is at most kMaxFileSize. Where buffers
// overlap, the later one wins, as in readv(2).
NormalizedRead NormalizeReadExtents(std::vector<ReadExtent> extents, std::uint64_t file_size);

// Returns the end of the last requested byte, at most kMaxFileSize, or 0 if there is none.
std::uint64_t GetReadEnd(const std::vector<ReadExtent>& extents);

}  // namespace stripeflow::client
