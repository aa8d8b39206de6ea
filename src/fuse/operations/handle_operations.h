#pragma once

#include "fuse/shard.h"

// The life cycle of an open regular file. `flags` are those of open(2).
namespace stripeflow::mount {

Task<Status> Open(Shard& shard, Request& request, FileId id, int flags, JobSettings job,
                  bool accepts_deleted);
// These two reply to a create request, with a file that it has created since `start_time`, or with
// one that another mount has created. The first leaves the backing file to its caller.
Task<Status> OpenCreated(Shard& shard, Request& request, FileInfo info, int flags, JobSettings job,
                         TimePoint start_time);
Task<Status> OpenExisting(Shard& shard, Request& request, FileInfo info, int flags,
                          JobSettings job);
// Runs at each close of a descriptor.
Task<Status> Flush(Shard& shard, Request& request, Accessor accessor);
Task<Status> Synchronize(Shard& shard, Request& request, std::uint64_t handle_id);
// Runs some time after the last close.
// The same, after a write-back of the backing inode.
Task<Status> SynchronizeWithStores(Shard& shard, Request& request, std::uint64_t handle_id);
Task<Status> Release(Shard& shard, Request& request, std::uint64_t handle_id);

}  // namespace stripeflow::mount
