#pragma once

#include "store/index/index.h"

namespace stripeflow {

// Returns an Index that keeps the values that Get has found and the ranges that Prefetch has
// loaded, up to `cache_size` bytes. A seek in RocksDB costs as much as the rest of a read's
// protocol logic (journal/index-buffer.md). Each Write empties the cache, so batches must be rare.
std::unique_ptr<Index> CreateCachingIndex(std::unique_ptr<Index> base, std::size_t cache_size);

}  // namespace stripeflow
