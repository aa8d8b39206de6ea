#pragma once

#include <array>
#include <span>
#include <vector>

#include "store/store.h"

namespace stripeflow {

using HolderHints = std::array<ServerId, kMaxParityCount>;

// A fragment and the servers that its writer chose for the rows of its group.
struct HintedKey {
  FragmentKey key;
  HolderHints holders{};
};

// A stored fragment of a client whose bytes are all hidden by later ones of clients.
struct OverwrittenFragment {
  HintedKey hidden;
  std::uint64_t size = 0;
  std::vector<HintedKey> replacements;
  std::optional<PlannedGroup> planned_group;
};

struct Overwrites {
  // Each is one of the written fragments, or has one as a replacement.
  std::vector<OverwrittenFragment> fragments;
  // The written fragments that are not stored here, or are involved in any other kind of overlap.
  std::vector<FragmentKey> unresolved_keys;
};

// Finds what the `written_keys` of one home, which are ascending, have overwritten. If none of them
// overlaps another fragment, the result is empty. ESTALE for a deleted file.
Task<Result<Overwrites>> FindOverwrites(Store& store, FileId file,
                                        std::span<const FragmentKey> written_keys,
                                        std::uint64_t chunk_size);

}  // namespace stripeflow
