#pragma once

#include "fuse/shard.h"

// The ioctls of mount_protocol/directory_lock_ioctl.h. `operation` is that of flock.
namespace stripeflow::mount {

// These two run on the namespace shard.
Task<Status> LockDirectory(Shard& shard, Request& request, FileId id, std::uint64_t handle_id,
                           int operation);
Task<Status> WaitForDirectoryLock(Shard& shard, Request& request, FileId id,
                                  std::uint64_t handle_id, int operation);

// Call it on any thread for the last close of a directory, before `handle_id` can be reused.
void ReleaseDirectoryLock(Mount& mount, FileId id, std::uint64_t handle_id);

}  // namespace stripeflow::mount
