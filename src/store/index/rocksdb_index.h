#pragma once

#include <filesystem>
#include <memory>

#include "store/index/overlay_index.h"

namespace stripeflow {

// Opens or creates a RocksDB database in `directory`. `cache_size` bounds its block cache, which
// includes index and filter blocks. The write buffers take at most half as much again.
// Once any call has returned kIndexDamagedError, so does every later opening.
Result<std::unique_ptr<Index>> OpenRocksDbIndex(const std::filesystem::path& directory,
                                                std::size_t cache_size,
                                                IndexMode mode = IndexMode::kReadWrite);

}  // namespace stripeflow
