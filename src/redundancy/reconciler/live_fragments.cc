#include "redundancy/reconciler/live_fragments.h"

#include <algorithm>

#include "redundancy/extents.h"
#include "redundancy/reconciler/winner_sweep.h"

namespace stripeflow {

std::vector<std::vector<Extent>> FindLiveExtents(const RangeSnapshot& snapshot, ServerId home,
                                                 const std::vector<Extent>& ranges) {
  std::vector<std::vector<Extent>> live_extents(snapshot.fragments.size());
  WinnerSweep sweep(snapshot, home);
  for (const Extent& range : ranges) {
    for (std::uint64_t offset = range.offset; offset < range.end();) {
      std::uint64_t end = range.end();
      const WinnerSweep::Candidate* winner = sweep.FindWinner(offset, end);
      if (winner != nullptr)
        AppendExtent(live_extents[winner->fragment_index], {offset, end - offset});
      offset = end;
    }
  }
  return live_extents;
}

Task<Result<LiveSnapshot>> FindLiveFragments(Store& store, FileId file, ServerId home,
                                             std::vector<Extent> ranges,
                                             std::vector<FragmentKey> kept_keys) {
  const auto omitted_offsets = std::make_shared<std::set<std::uint64_t>>();
  const FragmentPruner prune = [home, ranges, kept_keys, omitted_offsets](RangeSnapshot& found) {
    const std::vector<std::vector<Extent>> live_extents = FindLiveExtents(found, home, ranges);
    auto live = live_extents.begin();
    for (StoredFragment& stored : std::exchange(found.fragments, {})) {
      const FragmentKey key = stored.entry.fragment.GetKey();
      if ((live++)->empty() && !std::ranges::binary_search(kept_keys, key)) {
        omitted_offsets->insert(key.offset);
      } else {
        found.fragments.push_back(std::move(stored));
      }
    }
  };
  SF_CO_ASSIGN_OR_RETURN(RangeSnapshot snapshot,
                         co_await store.FindFragmentsWithPruning(file, home, ranges, prune));
  co_return LiveSnapshot{std::move(snapshot), std::move(*omitted_offsets)};
}

}  // namespace stripeflow
