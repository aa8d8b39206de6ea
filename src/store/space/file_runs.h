#pragma once

#include <span>
#include <vector>

#include "store/store.h"

// A *run* is the fragments of one file and home that start in one aligned range of local offsets.
// Every server cuts a file at the same offsets, so a striped reader enters a new run on all of
// them with the same call.
namespace stripeflow {

// With this much an array reaches its bandwidth.
inline constexpr std::uint64_t kRunSize = 256 * kKiB;

constexpr Extent GetRunRange(std::uint64_t offset) {
  return {offset - offset % kRunSize, kRunSize};
}

// Keeps the stored ones of `fragments`, which are in key order, and omits those that a later
// fragment with the same extents hides.
void KeepReadableFragments(std::vector<StoredFragment>& fragments);
// Those of `fragments` that belong to the run at `offset`.
std::span<const StoredFragment> FindRun(std::span<const StoredFragment> fragments,
                                        std::uint64_t offset);
// Whether reading `run` takes more than an operation for every 128 KiB.
bool IsScattered(std::span<const StoredFragment> run);

// A part of the log to load into the read cache.
struct PrefetchRange {
  enum class Kind : std::uint8_t {
    kScattered,        // Its neighbours in the log belong to other readers.
    kRunStart,         // The reader enters a contiguous run.
    kRunContinuation,  // The read is within a run, whose rest the other servers may hold already.
    kReadAhead,        // For the reader's next call. Nobody waits for it.
  };

  DataAddress address;
  Kind kind = Kind::kScattered;
  // For a run: the size of `address` together with the adjacent rest of the run.
  std::uint32_t run_size = 0;
};

// The range of local offsets that PlanPrefetch needs for a read of `range`.
Extent GetPrefetchLookupRange(Extent range);
// `fragments` are the result of that lookup.
std::vector<PrefetchRange> PlanPrefetch(std::vector<StoredFragment> fragments, Extent range,
                                        bool is_sequential);

}  // namespace stripeflow
