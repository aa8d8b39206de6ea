#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <unordered_map>
#include <vector>

#include "protocol/layout.h"

namespace stripeflow::internal {

// The bytes that a modification may change, by ascending offset. No extent is empty.
using ModifiedExtents = std::vector<Extent>;

bool DoExtentsOverlap(const ModifiedExtents& left, const ModifiedExtents& right);

// The modifications that a client has started since its oldest unfinished one. That one may still
// move to the copy of its file, which another handle has already used. It belongs to the I/O
// thread.
class ModificationLog {
 public:
  // Returns the sequence number of a new modification.
  std::uint64_t BeginModification();
  void EndModification(std::uint64_t sequence);
  // Call it before each attempt. Returns false if that could undo a later modification of `file`.
  bool TryRecordAttempt(std::uint64_t sequence, FileId file, const ModifiedExtents& extents);

 private:
  struct Attempt {
    std::uint64_t sequence = 0;
    ModifiedExtents extents;
  };

  void RemoveOldAttempts(std::deque<Attempt>& attempts) const;

  std::uint64_t last_sequence_ = 0;
  std::set<std::uint64_t> unfinished_sequences_;
  std::unordered_map<FileId, std::deque<Attempt>> attempts_;
  std::size_t retained_file_count_ = 0;  // After the last removal of files.
};

}  // namespace stripeflow::internal
