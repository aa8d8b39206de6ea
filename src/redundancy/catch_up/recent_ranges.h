#pragma once

#include <map>
#include <vector>

#include "store/store.h"

namespace stripeflow {

// Every local offset of a file.
inline constexpr Extent kAllOffsets = {0, kMaxFileSize};

// The first offsets of the fragments that were written, regrouped or freed at or after
// Variable::kStablePosition. Only there can a peer that looks merely crashed have lost parity. They
// are kept in bounded memory, so after a start, or past the bound, all offsets count as recent.
class RecentRanges {
 public:
  explicit RecentRanges(const Store& store) : store_(store) { NoteEverything(); }

  // Call these after the records have committed.
  void Note(FileId file, Extent offsets);
  void Note(FileId file, const FragmentKey& key) { Note(file, Extent{key.offset, 1}); }
  void NoteEverything();

  // Ascending and disjoint.
  std::vector<Extent> ListRanges(FileId file) const;
  // Call when the stable position has advanced.
  void EraseStableRanges();

 private:
  struct Entry {
    std::uint64_t start = 0;
    std::uint64_t end = 0;
    LogPosition position = 0;  // At or after that of the latest change.
  };

  const Store& store_;
  std::map<std::pair<FileId, std::uint64_t>, Entry> entries_;  // By the bucket of `start`.
  LogPosition untracked_position_ = 0;  // Changes up to it may have no entry.
};

}  // namespace stripeflow
