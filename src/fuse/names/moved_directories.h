#pragma once

#include "fuse/shard.h"

// The kernel keeps one name for each directory, from which it resolves ".." and getcwd without a
// request. After another mount has moved the directory, only a lookup of the new name updates it,
// and that lookup gives ESTALE within a rename or while the old parent is locked (__d_unalias). So
// a thread of the mount makes it, during the getattr request of a path walk's permission check.
namespace stripeflow::mount {

// Gives the kernel the name of `directory`, unless it has that name already. `thread_id` has asked
// for its attributes at `request_time`.
Task<> UpdateKernelName(Shard& shard, FileInfo directory, pid_t thread_id, TimePoint request_time);
// The same for the directories that lookups have found in `parent` since they were moved there.
Task<> UpdateKernelNamesOfChildren(Shard& shard, FileId parent);

}  // namespace stripeflow::mount
