#include "protocol/layout.h"

#include <algorithm>

namespace stripeflow {

std::uint32_t Layout::GetStripeIndex(std::uint64_t file_offset) const {
  return static_cast<std::uint32_t>(file_offset / stripe_size % stripe_count);
}

std::uint64_t Layout::ToLocalOffset(std::uint64_t file_offset) const {
  return file_offset / stripe_size / stripe_count * stripe_size + file_offset % stripe_size;
}

std::uint64_t Layout::ToFileOffset(std::uint32_t stripe_index, std::uint64_t local_offset) const {
  const std::uint64_t unit_index = local_offset / stripe_size * stripe_count + stripe_index;
  return unit_index * stripe_size + local_offset % stripe_size;
}

std::uint64_t Layout::GetLocalSize(std::uint32_t stripe_index, std::uint64_t file_size) const {
  if (stripe_index >= stripe_count) return 0;
  const std::uint64_t row_size = std::uint64_t{stripe_size} * stripe_count;
  const std::uint64_t unit_start = std::uint64_t{stripe_size} * stripe_index;
  const std::uint64_t last_row_size = file_size % row_size;
  return file_size / row_size * stripe_size +
         std::clamp(last_row_size, unit_start, unit_start + stripe_size) - unit_start;
}

}  // namespace stripeflow
