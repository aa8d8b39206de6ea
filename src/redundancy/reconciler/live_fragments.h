#pragma once

#include <set>
#include <vector>

#include "store/store.h"

namespace stripeflow {

// Returns, for each fragment of `snapshot`, the parts of `ranges` that it provides.
std::vector<std::vector<Extent>> FindLiveExtents(const RangeSnapshot& snapshot, ServerId home,
                                                 const std::vector<Extent>& ranges);

struct LiveSnapshot {
  RangeSnapshot snapshot;
  // The first offsets of the fragments that `snapshot` omits.
  std::set<std::uint64_t> omitted_offsets;
};

// Like Store::FindFragments, but its memory does not grow with the overwrites of `ranges`. It may
// omit a fragment that provides none of their bytes, unless it is in the ascending `kept_keys`.
Task<Result<LiveSnapshot>> FindLiveFragments(Store& store, FileId file, ServerId home,
                                             std::vector<Extent> ranges,
                                             std::vector<FragmentKey> kept_keys = {});

}  // namespace stripeflow
