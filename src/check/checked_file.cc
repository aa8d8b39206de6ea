#include "check/checked_file.h"

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kFarRegionSize = 512 * kKiB;
constexpr std::uint64_t kReadSize = 4 * kMiB;

// The periods of the properties are coprime, so that all combinations occur.
constexpr std::array<std::uint32_t, 5> kStripeSizes = {0, 0, 4 * kKiB, 0, kMiB};
constexpr std::array<std::uint32_t, 7> kStripeCounts = {0, 0, 0, 1, 0, 2, 0};

}  // namespace

CheckedFile::CheckedFile(std::string file_path, std::size_t index, const CheckOptions& options)
    : path(std::move(file_path)),
      stripe_size(kStripeSizes[index % kStripeSizes.size()]),
      stripe_count(kStripeCounts[index % kStripeCounts.size()]),
      gets_truncates(index % options.call_mix.truncated_file_period == 0),
      regions{{0, options.file_size}},
      history(/*splits_calls=*/options.uses_mounts()) {
  if (index % 3 != 1) return;
  for (const int exponent : {32, 45}) {
    regions.push_back({(std::uint64_t{1} << exponent) - kFarRegionSize / 2, kFarRegionSize});
  }
}

std::vector<Range> CheckedFile::ListReadRanges() const {
  std::vector<Range> ranges;
  for (const Range& region : regions) {
    for (std::uint64_t offset = region.offset; offset < region.end(); offset += kReadSize) {
      ranges.push_back({offset, std::min(kReadSize, region.end() - offset)});
    }
  }
  return ranges;
}

}  // namespace stripeflow::check
