#pragma once

#include "fuse/data_operations.h"

// The kernel builds two kinds of requests from the size in its inode, which lacks what other mounts
// and the preload library have written. Serving them literally would destroy that data.
namespace stripeflow::mount {

// Returns the call of a thread whose request is synchronous.
Task<CallKind> FindCallKind(Shard& shard, pid_t thread_id);

// With RWF_APPEND, a write has that size as its offset, and no flag. This sets O_APPEND in
// `call.flags` exactly if it is known to be an append, and `call.may_be_append` if that is unknown.
// For an append it returns once the earlier requests of the same system call have been served.
Task<> ResolveWrite(Shard& shard, Handle& handle, pid_t thread_id, WriteCall& call);

// After an asynchronous write that would have extended the file has failed, the kernel truncates
// the file to that size. This returns an error for a truncate of `handle` that may be such a one.
Task<Status> CheckTruncateIsRequested(Shard& shard, Handle& handle, pid_t thread_id);

}  // namespace stripeflow::mount
