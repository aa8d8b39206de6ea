#pragma once

#include <span>
#include <vector>

#include "protocol/peer_messages.h"
#include "store/store.h"

namespace stripeflow {

struct LocalWindow {
  WindowBound end;
  std::uint64_t next_offset = 0;  // See Window.
  // See Window. `is_readable` is not set.
  std::vector<WindowFragment> fragments;
  // The first offsets of the fragments, in or outside the range, that may have dead bytes.
  std::vector<std::uint64_t> overlap_offsets;
  // Of the fragments in the range.
  std::size_t live_count = 0;
  std::uint64_t dead_bytes = 0;
  // Whether the dead bytes are too few for a pass to trim anything, as after updates of a length.
  bool has_negligible_overlaps = false;
};

// Lists at most `limit` fragments of `home` from `range.start`, and finds their live bytes. The
// result always fits one message. ESTALE for a deleted file.
Task<Result<LocalWindow>> ListWindow(Store& store, FileId file, ServerId home, WindowRange range,
                                     std::size_t limit);

// Like ListWindow with `max_live_count`, but lists up to `max_fragment_count` fragments while the
// additional ones are dead. A pass moves no data for those.
Task<Result<LocalWindow>> ListExtendedWindow(Store& store, FileId file, ServerId home,
                                             WindowRange range, std::size_t max_live_count,
                                             std::size_t max_fragment_count);

// Like ListWindow for each of `keys`, as far as the result fits one message. It sets only
// `fragments`, which may have duplicates.
Task<Result<LocalWindow>> ListKeys(Store& store, FileId file, std::span<const FragmentKey> keys);

// Whether the fragment exists, and a read would take any byte from it.
Task<Result<bool>> IsFragmentLive(Store& store, FileId file, FragmentKey key);

}  // namespace stripeflow
