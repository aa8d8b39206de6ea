#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// An open directory. It holds one page of entries, so its memory does not grow with the directory.
// The offset of an entry is its index, with "." and ".." first.
struct DirectoryCursor {
  DirectoryPage page;
  std::uint64_t first_offset = 0;  // Of `page`.
  bool is_loaded = false;
};

// The kernel sends one such request at a time for each `cursor`.
Task<Status> ReadDirectory(Shard& shard, Request& request, FileId id, DirectoryCursor* cursor,
                           std::uint64_t offset, std::size_t max_size);

}  // namespace stripeflow::mount
