#include "client/write/write_versions.h"

#include <algorithm>

namespace stripeflow {

bool WriteVersions::CanMerge(const WriteVersions& later,
                             const std::map<ServerId, Version>& used_versions) const {
  return std::ranges::all_of(later.grants, [&](const auto& entry) {
    const auto own = grants.find(entry.first);
    if (own == grants.end()) return true;
    const Version version = own->second.grant.version;
    const auto used = used_versions.find(entry.first);
    return version >= entry.second.first_exclusive_version &&
           (used == used_versions.end() || version > used->second);
  });
}

void WriteVersions::Merge(const WriteVersions& later) {
  grants.insert(later.grants.begin(), later.grants.end());
  for (const auto& [home, end_offset] : later.end_offsets) {
    end_offsets[home] = std::max(end_offsets[home], end_offset);
  }
  start_time = std::min(start_time, later.start_time);
}

}  // namespace stripeflow
