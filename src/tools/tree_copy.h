#pragma once

#include <vector>

#include "tools/file_copy.h"

namespace stripeflow {

struct CopySummary {
  std::uint64_t file_count = 0;
  std::uint64_t byte_count = 0;
};

// Copies as cp(1) does: into `destination` if it is a directory, otherwise onto it. Symbolic links
// among the arguments are followed; those inside a tree are copied as links. Directories need
// `is_recursive`.
Result<CopySummary> CopyPaths(const std::vector<Location>& sources, const Location& destination,
                              bool is_recursive, const CopyOptions& options);

}  // namespace stripeflow
