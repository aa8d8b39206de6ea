#pragma once

#include "fuse/operations/data_operations.h"

// The kernel builds two kinds of requests from the size in its inode, which lacks what other mounts
// have written. Serving them literally would destroy that data.
namespace stripeflow::mount {

// Returns the call of a thread whose request is synchronous.
Task<SystemCallInfo> WaitForSystemCall(Shard& shard, pid_t thread_id);
Task<CallKind> FindCallKind(Shard& shard, pid_t thread_id);

// With RWF_APPEND, a write has that size as its offset, and no flag. This sets O_APPEND in
// `call.flags` exactly if it is known to be an append, and `call.may_be_append` if that is unknown.
// It reads /proc only for appends, and for writes at the end of an inode that is not inflated.
Task<Status> ResolveWrite(Shard& shard, Handle& handle, const Request& request, WriteCall& call);

// After an asynchronous write that would have extended the file has failed, the kernel truncates
// the file to that size. This returns true if a truncate to `size` cannot be such a one. Otherwise
// it returns false if the file has that size already, and an error if not.
Task<Result<bool>> ResolveTruncate(Shard& shard, Handle& handle, pid_t thread_id,
                                   std::uint64_t size);

}  // namespace stripeflow::mount
