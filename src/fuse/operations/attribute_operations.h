#pragma once

#include <sys/stat.h>

#include "fuse/operations/walk_operations.h"
#include "fuse/shard.h"

// The kernel caches no name and no attribute of a regular file, so mounts never disagree.
namespace stripeflow::mount {

inline constexpr double kUnlimitedTimeoutSeconds = 1e9;

// Returns the file type bits of st_mode.
mode_t ToTypeBits(FileType type);
fuse_entry_param MakeEntry(const FileInfo& info, std::uint64_t size);
// Lets the caller's next getattr or listxattr use this result, which must then be part of the same
// system call.
void SaveLookupResult(Shard& shard, pid_t thread_id, FileNode& node, LookupResult result);
Task<std::optional<LookupResult>> TakeLookupResult(Shard& shard, const Request& request,
                                                   FileNode& node);

// Replies to a lookup. `previous` is from the last lookup of a directory.
void ReplyEntry(Shard& shard, Request& request, const FileInfo& info, const LookupOrigin& origin,
                const std::optional<Permissions>& previous);
// The kernel names a handle only for lseek, not for fstat.
Task<Status> GetAttributes(Shard& shard, Request& request, FileId id, bool is_for_seek);
// `fields` is a set of FUSE_SET_ATTR bits. `handle_id` is 0 unless the call is ftruncate.
Task<Status> SetAttributes(Shard& shard, Request& request, FileId id, struct stat attributes,
                           int fields, std::uint64_t handle_id);
Task<Status> GetFileSystemStatus(Shard& shard, Request& request);

}  // namespace stripeflow::mount
