#pragma once

#include <deque>

#include "fuse/shard.h"

namespace stripeflow::mount {

// An open directory. It keeps the entries since the last rewind, so that an offset stays valid
// whichever names are removed. The offset of an entry is its index, with "." and ".." first.
struct DirectoryCursor {
  std::deque<DirectoryEntry> entries;
  bool has_more = true;
};

// The kernel sends one such request at a time for each `cursor`.
Task<Status> ReadDirectory(Shard& shard, Request& request, FileId id, DirectoryCursor* cursor,
                           std::uint64_t offset, std::size_t max_size);

}  // namespace stripeflow::mount
