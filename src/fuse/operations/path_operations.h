#pragma once

#include <sys/stat.h>

#include "fuse/names/retry_table.h"
#include "fuse/shard.h"

// The requests of a system call with a path. If another mount deletes the file after the lookup,
// the first attempt gets ESTALE. In the kernel's second and last attempt the call instead acts on
// the deleted file, as on a local file system (journal/path-races.md).
namespace stripeflow::mount {

// Whether `snapshot` exists, and may be from the system call of `request`.
Task<bool> IsSnapshotOfCall(Shard& shard, const Request& request,
                            std::optional<FileSnapshot> snapshot);

Task<Status> LookUpPath(Shard& shard, Request& request, PathReference path);
Task<Status> GetPathAttributes(Shard& shard, Request& request, FileId id, bool is_for_seek);
Task<Status> SetPathAttributes(Shard& shard, Request& request, FileId id, struct stat attributes,
                               int fields, std::uint64_t handle_id);
Task<Status> ReadPathSymlink(Shard& shard, Request& request, FileId id);
Task<Status> OpenPath(Shard& shard, Request& request, FileId id, int flags);
Task<Status> CreatePath(Shard& shard, Request& request, PathReference path, mode_t mode, int flags);

}  // namespace stripeflow::mount
