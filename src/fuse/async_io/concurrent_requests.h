#pragma once

#include "fuse/operations/data_operations.h"

// What a read or write needs on a mount with AsyncIo.
namespace stripeflow::mount {

// Makes `request` end with its process. `owner` is its lock owner. It does nothing on other mounts.
void WatchCaller(Shard& shard, Request& request, std::uint64_t owner);

// Returns `file`, restricted to changes that are ordered before the process of `request` has ended,
// if `call` may be from io_uring. A process waits for its other calls before it ends.
EngineFilePtr FenceByProcess(const Request& request, const WriteCall& call, EngineFilePtr file);

// Precedes ResolveWrite. It sets `holds_inode_lock`, and the `system_call` and `ticket` of a
// request that may belong to an append. Other writes to an inflated inode need no look at their
// thread.
Task<Status> PrepareConcurrentWrite(Shard& shard, const Request& request, FileNode& node,
                                    WriteCall& call);

}  // namespace stripeflow::mount
