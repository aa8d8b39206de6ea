#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Call it for a getattr request that follows the lookup of `file`. It starts the prefetch of the
// files that the thread will stat next, and returns the prefetched size of `file`, if any.
std::optional<LeasedSize> AdvanceListing(Shard& shard, pid_t thread_id, const FileInfo& file);
// Call it on the namespace shard for an unlink of `file`. It starts the lookups of the names that
// the thread will remove next.
void AdvanceListingByRemoval(Shard& shard, pid_t thread_id, FileId directory, FileId file);

}  // namespace stripeflow::mount
