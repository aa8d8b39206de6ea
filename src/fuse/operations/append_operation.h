#pragma once

#include "fuse/operations/data_operations.h"

namespace stripeflow::mount {

// Appends `call.data` and sets `call.offset`. `session` holds the writer's own locks, or is 0.
//
// The kernel computes the file offset after an append from `call.kernel_offset`, and no reply can
// change that. If it is not the end of the file, this corrects the inode and returns kRestartError,
// with which the request must fail. If the call cannot be restarted, an inflated offset gives
// ESTALE.
Task<Status> Append(Shard& shard, Request& request, FileNode& node, WriteCall& call,
                    SessionId session);
// For a call with `may_be_append`. If its range has data, it fails in the same two ways.
Task<Status> WritePossibleAppend(Shard& shard, Request& request, FileNode& node,
                                 const WriteCall& call, SessionId session);

// If a later request of an append with O_DIRECT fails, io_uring submits the rest as a new append,
// and then reports the whole size. Without a RingOffsetGuard, the mount cannot tell that rest from
// the handle's other appends of unknown size. So the second function returns EIO for them all.
void RecordAppendResult(Handle& handle, const WriteCall& call, const Status& status);
Status RefuseRestOfAppend(const Handle& handle, const WriteCall& call);

}  // namespace stripeflow::mount
