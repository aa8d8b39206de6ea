#include "redundancy/reclamation/overwrite_search.h"

#include <algorithm>

#include "redundancy/extents.h"
#include "redundancy/reconciler/winner_sweep.h"

namespace stripeflow {
namespace {

// A range with more fragments has dead ones that only a pass can free, or tiny ones.
constexpr std::size_t kMaxFragmentCountPerKey = 8;
constexpr std::size_t kMinFragmentLimit = 64;
constexpr std::size_t kMaxExtentCount = 1 << 17;
// One for the written fragments, one for those that they overlap, and one for their replacements.
constexpr int kMaxQueryCount = 3;

HintedKey GetHintedKey(const Fragment& fragment) {
  return {fragment.GetKey(), {fragment.holder_hint, fragment.second_holder_hint}};
}

class OverlapAnalysis {
 public:
  OverlapAnalysis(const RangeSnapshot& snapshot, const std::vector<Extent>& ranges,
                  std::span<const FragmentKey> written_keys)
      : snapshot_(snapshot), ranges_(ranges), flags_(snapshot.fragments.size()) {
    for (std::size_t index = 0; index < flags_.size(); ++index) {
      flags_[index].is_written =
          std::ranges::binary_search(written_keys, GetFragment(index).GetKey());
    }
    FindWinners(written_keys.front().home);
    for (std::size_t index = 0; index < flags_.size(); ++index) ClassifyFragment(index);
    for (std::size_t index = 0; index < flags_.size(); ++index) {
      if (flags_[index].is_written && flags_[index].is_unresolved) {
        overwrites_.unresolved_keys.push_back(GetFragment(index).GetKey());
      }
    }
  }

  // The parts of the involved fragments that are outside the ranges.
  const std::vector<Extent>& missing_extents() const { return missing_extents_; }
  Overwrites TakeOverwrites() { return std::move(overwrites_); }

 private:
  struct Flags {
    bool is_written = false;
    bool is_unresolved = false;
  };
  struct Winner {
    Extent extent;
    std::size_t index = 0;
  };

  const Fragment& GetFragment(std::size_t index) const {
    return snapshot_.fragments[index].entry.fragment;
  }
  bool IsStored(std::size_t index) const {
    return snapshot_.fragments[index].entry.state == FragmentState::kStored;
  }
  static bool IsFromClient(const Fragment& fragment) {
    return fragment.tag == 0 && fragment.holder_hint != kNoServer;
  }

  void FindWinners(ServerId home) {
    WinnerSweep sweep(snapshot_, home);
    for (const Extent& range : ranges_) {
      for (std::uint64_t offset = range.offset, end = 0; offset < range.end(); offset = end) {
        end = range.end();
        const WinnerSweep::Candidate* winner = sweep.FindWinner(offset, end);
        if (winner != nullptr) winners_.push_back({{offset, end - offset}, winner->fragment_index});
      }
    }
  }

  // Sets `winner_indexes_`, and returns the number of bytes that have a winner.
  std::uint64_t ListWinners(const Fragment& fragment) {
    winner_indexes_.clear();
    std::uint64_t size = 0;
    for (const Extent& extent : fragment.extents) {
      auto winner = std::ranges::upper_bound(winners_, extent.offset, {},
                                             [](const Winner& next) { return next.extent.end(); });
      for (; winner != winners_.end() && winner->extent.offset < extent.end(); ++winner) {
        size += std::min(winner->extent.end(), extent.end()) -
                std::max(winner->extent.offset, extent.offset);
        if (winner_indexes_.empty() || winner_indexes_.back() != winner->index) {
          winner_indexes_.push_back(winner->index);
        }
      }
    }
    return size;
  }

  void ClassifyFragment(std::size_t index) {
    const Fragment& fragment = GetFragment(index);
    const bool is_covered = ListWinners(fragment) == fragment.GetSize();
    const auto is_written = [this](std::size_t other) { return flags_[other].is_written; };
    if (!is_written(index) && std::ranges::none_of(winner_indexes_, is_written)) return;
    if (!is_covered) AddMissingExtents(fragment);
    if (is_covered && IsStored(index)) {
      if (winner_indexes_.size() == 1 && winner_indexes_.front() == index) return;
      if (AddIfOverwritten(fragment)) return;
    }
    flags_[index].is_unresolved = true;
    for (const std::size_t winner : winner_indexes_) flags_[winner].is_unresolved = true;
  }

  void AddMissingExtents(const Fragment& fragment) {
    for (const Extent& extent : fragment.extents) {
      const auto range = std::ranges::upper_bound(ranges_, extent.offset, {}, &Extent::end);
      if (range == ranges_.end() || GetHull(*range, extent) != *range) {
        missing_extents_.push_back(extent);
      }
    }
  }

  bool AddIfOverwritten(const Fragment& fragment) {
    // The purge frees truncated fragments.
    const std::uint64_t visible_end =
        snapshot_.state.GetVisibleEnd(fragment.home, fragment.version);
    if (!IsFromClient(fragment) || visible_end < fragment.extents.back().end()) return false;
    OverwrittenFragment overwritten{GetHintedKey(fragment), fragment.GetSize()};
    overwritten.planned_group = fragment.planned_group;
    for (const std::size_t winner : winner_indexes_) {
      const Fragment& replacement = GetFragment(winner);
      if (replacement.version <= fragment.version || !IsFromClient(replacement)) return false;
      overwritten.replacements.push_back(GetHintedKey(replacement));
    }
    overwrites_.fragments.push_back(std::move(overwritten));
    return true;
  }

  const RangeSnapshot& snapshot_;
  const std::vector<Extent>& ranges_;
  std::vector<Flags> flags_;     // For each fragment of `snapshot_`.
  std::vector<Winner> winners_;  // Ascending.
  std::vector<std::size_t> winner_indexes_;
  std::vector<Extent> missing_extents_;
  Overwrites overwrites_;
};

}  // namespace

Task<Result<Overwrites>> FindOverwrites(Store& store, FileId file,
                                        std::span<const FragmentKey> written_keys,
                                        std::uint64_t chunk_size) {
  std::vector<Extent> ranges;
  for (const FragmentKey& key : written_keys) AppendExtent(ranges, {key.offset, chunk_size});
  for (int query_count = 1;; ++query_count) {
    SF_CO_ASSIGN_OR_RETURN(const LimitedSnapshot found,
                           co_await store.FindFragmentsWithLimit(file, written_keys.front().home,
                                                                 ranges, kMaxExtentCount));
    const RangeSnapshot& snapshot = found.snapshot;
    if (snapshot.state.is_deleted) co_return MakeError(ESTALE, "file={} is deleted", file);
    if (found.extent_count > kMaxExtentCount ||
        snapshot.fragments.size() >
            kMinFragmentLimit + kMaxFragmentCountPerKey * written_keys.size()) {
      co_return Overwrites{.unresolved_keys = {written_keys.begin(), written_keys.end()}};
    }
    OverlapAnalysis analysis(snapshot, ranges, written_keys);
    const std::vector<Extent>& missing = analysis.missing_extents();
    if (missing.empty() || query_count == kMaxQueryCount) co_return analysis.TakeOverwrites();
    ranges.insert(ranges.end(), missing.begin(), missing.end());
    ranges = CoverExtents(std::move(ranges));
  }
}

}  // namespace stripeflow
