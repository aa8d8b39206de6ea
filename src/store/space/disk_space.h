#pragma once

#include <cstdint>
#include <optional>

namespace stripeflow {

// How far a file can grow in its file system.
struct DiskSpace {
  std::uint64_t size = 0;
  std::uint64_t free_size = 0;  // Without the headroom that is left to the index.
  // Among all hosts, equal only for files that share `free_size`.
  std::uint64_t file_system_id = 0;
  // The largest `size` that leaves the file system enough for a flush of the index.
  std::uint64_t max_size = UINT64_MAX;
};

// Returns nullopt on an error, or if the file system reports no size. It may block.
std::optional<DiskSpace> QueryDiskSpace(int descriptor);

}  // namespace stripeflow
