#include "redundancy/reconciler/winner_sweep.h"

#include <algorithm>

namespace stripeflow {

// Equal versions hold equal bytes. The latest trimmed copy wins even if it is missing: a stale disk
// may still have the original, but the original's group is freed, so damage to it has no repair.
bool WinnerSweep::HasLowerPrecedence::operator()(const Candidate* left,
                                                 const Candidate* right) const {
  const auto get_precedence = [](const FragmentEntry& entry) {
    return std::tuple(entry.fragment.version, entry.fragment.tag, -static_cast<int>(entry.state),
                      entry.fragment.extents.front().offset);
  };
  return get_precedence(*left->entry) < get_precedence(*right->entry);
}

WinnerSweep::WinnerSweep(const RangeSnapshot& snapshot, ServerId home) {
  candidates_.reserve(snapshot.fragments.size());
  for (std::uint32_t index = 0; index < snapshot.fragments.size(); ++index) {
    const FragmentEntry& entry = snapshot.fragments[index].entry;
    const std::uint64_t visible_end = snapshot.state.GetVisibleEnd(home, entry.fragment.version);
    std::uint32_t fragment_offset = 0;
    for (const Extent& extent : entry.fragment.extents) {
      if (extent.offset >= visible_end) break;
      candidates_.push_back(
          {extent.offset, std::min(extent.end(), visible_end), &entry, index, fragment_offset});
      fragment_offset += extent.size;
    }
  }
  std::ranges::sort(candidates_, {}, &Candidate::start);
}

const WinnerSweep::Candidate* WinnerSweep::FindWinner(std::uint64_t offset, std::uint64_t& end) {
  for (; next_index_ < candidates_.size(); ++next_index_) {
    if (candidates_[next_index_].start > offset) {
      end = std::min(end, candidates_[next_index_].start);
      break;
    }
    started_.push(&candidates_[next_index_]);
  }
  while (!started_.empty() && started_.top()->end <= offset) started_.pop();
  if (started_.empty()) return nullptr;
  end = std::min(end, started_.top()->end);
  return started_.top();
}

}  // namespace stripeflow
