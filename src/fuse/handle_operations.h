#pragma once

#include "fuse/shard.h"

// The life cycle of an open regular file. `flags` are those of open(2).
namespace stripeflow::mount {

Task<Status> Open(Shard& shard, Request& request, FileId id, int flags, JobSettings job);
Task<Status> Create(Shard& shard, Request& request, PathReference path, mode_t mode, int flags,
                    JobSettings job);
// Runs at each close of a descriptor.
Task<Status> Flush(Shard& shard, Request& request, Accessor accessor);
Task<Status> Synchronize(Shard& shard, Request& request, std::uint64_t handle_id,
                         bool is_data_only);
// Runs some time after the last close.
Task<Status> Release(Shard& shard, Request& request, std::uint64_t handle_id);

}  // namespace stripeflow::mount
