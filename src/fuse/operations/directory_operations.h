#pragma once

#include "fuse/names/directory_cursors.h"
#include "fuse/shard.h"

namespace stripeflow::mount {

// The kernel sends one such request at a time for each `cursor`.
Task<Status> ReadDirectory(Shard& shard, Request& request, FileId id, DirectoryCursor* cursor,
                           std::uint64_t offset, std::size_t max_size);

}  // namespace stripeflow::mount
