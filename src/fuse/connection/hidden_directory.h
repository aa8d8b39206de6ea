#pragma once

#include <limits>
#include <string>

#include "fuse/shard.h"

// The mount's own threads make system calls on its files to change the kernel's inodes. They reach
// a file by its id, in a directory that only they can look up. That needs neither the file's name
// nor access to a descriptor of another process. These requests never wait for the cluster.
namespace stripeflow::mount {

inline constexpr FileId kHiddenDirectoryId = std::numeric_limits<FileId>::max() - 1;

// Its name in the root directory, which is too long for any file.
const std::string& GetHiddenDirectoryName();
bool IsMountThread(pid_t thread_id);

// Serves a getattr request of any thread while HiddenMount::is_starting. Each path walk sends one
// before it locks the root directory, so this lets the lookup of the hidden directory go first.
Task<Status> GetRootAttributesAtStart(Shard& shard, Request& request);

// Each serves a request of a thread of the mount.
Task<Status> LookUpHiddenDirectory(Shard& shard, Request& request);
Task<Status> LookUpHiddenFile(Shard& shard, Request& request, FileId id);
Task<Status> GetHiddenAttributes(Shard& shard, Request& request, FileId id);
Task<Status> FinishBarrier(Shard& shard, Request& request, FileId id);

}  // namespace stripeflow::mount
