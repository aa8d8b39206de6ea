#pragma once

#include <cstdint>
#include <optional>

namespace stripeflow {

// How far a file can grow in its file system.
struct DiskSpace {
  std::uint64_t size = 0;
  std::uint64_t free_size = 0;  // Without the headroom that is left to the index.
  std::uint64_t file_system_id =
      0;  // Among all hosts, equal only for files that share `free_size`.
};

// Returns nullopt on an error, or if the file system reports no size. It may block.
std::optional<DiskSpace> QueryDiskSpace(int descriptor);

}  // namespace stripeflow
