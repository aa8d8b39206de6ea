#include "protocol/space_status.h"

#include <algorithm>
#include <map>

namespace stripeflow {

SpaceStatus SumSpace(std::span<const SpaceStatus> servers) {
  SpaceStatus total;
  std::map<std::uint64_t, std::uint64_t> counted_sizes;  // By file system.
  for (const SpaceStatus& server : servers) {
    const SharedSpace& shared = server.shared;
    std::uint64_t& counted_size = counted_sizes[shared.file_system_id];
    const std::uint64_t remaining_size = std::max(shared.free_bytes, counted_size) - counted_size;
    const std::uint64_t excess_size =
        std::max(shared.counted_bytes, remaining_size) - remaining_size;
    counted_size += shared.counted_bytes - excess_size;
    total.capacity_bytes += server.capacity_bytes - excess_size;
    total.used_bytes += server.used_bytes;
    // It is proportional to the capacity.
    const double excess_fraction = excess_size / std::max<double>(server.capacity_bytes, 1);
    total.reserved_bytes +=
        static_cast<std::uint64_t>(server.reserved_bytes * (1 - excess_fraction));
    total.copied_bytes += server.copied_bytes;
    total.available_bytes += server.available_bytes - excess_size;
  }
  return total;
}

}  // namespace stripeflow
