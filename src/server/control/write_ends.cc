#include "server/control/write_ends.h"

#include <algorithm>

#include "protocol/layout.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxBoundCount = 8;

}  // namespace

void WriteEnds::AddWrite(Version version, std::uint64_t end_offset, Version last_truncate_version) {
  if (end_offset == 0) return;
  while (!bounds_.empty() && bounds_.back().end_offset <= end_offset) bounds_.pop_back();
  if (!bounds_.empty() && bounds_.back().last_version > last_truncate_version) {
    bounds_.back().last_version = version;
    return;
  }
  if (bounds_.size() == kMaxBoundCount) {
    bounds_[1].end_offset = bounds_[0].end_offset;
    bounds_.erase(bounds_.begin());
  }
  bounds_.push_back({version, end_offset});
}

std::uint64_t WriteEnds::GetEndAfter(Version version) const {
  if (version < unknown_version_) return kMaxFileSize;
  const auto bound = std::ranges::upper_bound(bounds_, version, {}, &Bound::last_version);
  return bound == bounds_.end() ? 0 : bound->end_offset;
}

void WriteEnds::ForgetThrough(Version version) {
  unknown_version_ = std::max(unknown_version_, version);
  std::erase_if(bounds_, [version](const Bound& bound) { return bound.last_version <= version; });
}

}  // namespace stripeflow
