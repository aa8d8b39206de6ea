#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Serves lseek with SEEK_DATA or SEEK_HOLE. A hole consists of whole blocks of 4 KiB.
Task<Status> SeekDataOrHole(Shard& shard, Request& request, std::uint64_t handle_id, off_t offset,
                            int whence);

}  // namespace stripeflow::mount
