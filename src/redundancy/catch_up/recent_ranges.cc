#include "redundancy/catch_up/recent_ranges.h"

#include <algorithm>

#include "protocol/peer_messages.h"
#include "redundancy/extents.h"

namespace stripeflow {
namespace {

// 2 TiB of sequential writes, in 10 MiB.
constexpr std::size_t kMaxEntryCount = 131072;

}  // namespace

void RecentRanges::Note(FileId file, Extent offsets) {
  if (entries_.size() >= kMaxEntryCount) NoteEverything();
  const Entry first{offsets.offset};
  Entry& entry = entries_.try_emplace({file, offsets.offset / kBucketSize}, first).first->second;
  entry = {std::min(entry.start, offsets.offset), std::max(entry.end, offsets.end()),
           store_.GetPosition()};
}

void RecentRanges::NoteEverything() {
  entries_.clear();
  untracked_position_ = store_.GetPosition();
}

std::vector<Extent> RecentRanges::ListRanges(FileId file) const {
  if (untracked_position_ >= store_.GetVariable(Variable::kStablePosition)) return {kAllOffsets};
  std::vector<Extent> ranges;
  for (auto next = entries_.lower_bound({file, 0});
       next != entries_.end() && next->first.first == file; ++next) {
    ranges.push_back({next->second.start, next->second.end - next->second.start});
  }
  return CoverExtents(std::move(ranges), kMaxRecentRangeCount);
}

void RecentRanges::EraseStableRanges() {
  const LogPosition stable_position = store_.GetVariable(Variable::kStablePosition);
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.position < stable_position; });
}

}  // namespace stripeflow
