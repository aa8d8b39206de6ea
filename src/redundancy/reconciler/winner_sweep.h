#pragma once

#include <cstdint>
#include <queue>
#include <vector>

#include "store/store.h"

namespace stripeflow {

// Resolves overlapping fragments of one home (I5): finds, at increasing local offsets, the highest
// version that no truncate hides. Reads and the reconciler share it, so they agree on what is dead.
class WinnerSweep {
 public:
  // The visible part of one extent of one fragment.
  struct Candidate {
    std::uint64_t start = 0;
    std::uint64_t end = 0;
    const FragmentEntry* entry = nullptr;
    std::uint32_t fragment_index = 0;  // In RangeSnapshot::fragments.
    std::uint32_t fragment_offset = 0;
  };

  // `snapshot` must outlive the sweep.
  WinnerSweep(const RangeSnapshot& snapshot, ServerId home);

  // Returns null for a hole. Lowers `end` to where the answer may change. `offset` must not
  // decrease between calls.
  const Candidate* FindWinner(std::uint64_t offset, std::uint64_t& end);

 private:
  struct HasLowerPrecedence {
    bool operator()(const Candidate* left, const Candidate* right) const;
  };

  std::vector<Candidate> candidates_;  // By start.
  std::size_t next_index_ = 0;
  std::priority_queue<const Candidate*, std::vector<const Candidate*>, HasLowerPrecedence> started_;
};

}  // namespace stripeflow
