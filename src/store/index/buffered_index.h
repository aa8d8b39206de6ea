#pragma once

#include "base/bytes.h"
#include "store/index/index.h"

namespace stripeflow {

// Writing this much to RocksDB delays one commit by about a millisecond.
inline constexpr std::size_t kIndexBufferSize = 192 * kKiB;

// Returns an Index that collects updates in memory, and passes them to `base` as one batch when
// they reach `buffer_size` and before each Flush. The keys that every commit rewrites then reach
// `base` once, and the others in key order (journal/index-buffer.md).
//
// If `base` refuses a batch with kIndexReadOnlyError, the updates stay in memory, whatever their
// size, until a Flush stores them.
std::unique_ptr<Index> CreateBufferedIndex(std::unique_ptr<Index> base,
                                           std::size_t buffer_size = kIndexBufferSize);

}  // namespace stripeflow
