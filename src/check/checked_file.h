#pragma once

#include <string>
#include <vector>

#include "check/call.h"
#include "check/check_options.h"
#include "check/file_history.h"

namespace stripeflow::check {

// A file of the workload. `index` selects its layout and the calls that it gets.
struct CheckedFile {
  CheckedFile(std::string file_path, std::size_t index, const CheckOptions& options);

  // The reads that together cover all regions.
  std::vector<Range> ListReadRanges() const;

  std::string path;
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
  bool gets_truncates = false;
  // Where calls go: the dense start of the file, and for a sparse file also two far ranges.
  std::vector<Range> regions;
  FileHistory history;
};

}  // namespace stripeflow::check
