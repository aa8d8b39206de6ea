#pragma once

#include "fuse/callers/call_kind.h"
#include "fuse/shard.h"

// Closing any descriptor of a file releases the process's fcntl locks. Where that sends no flush
// request (journal/close-on-old-kernels.md), the mount polls the holder's descriptors in /proc.
namespace stripeflow::mount {

// Await it after `lock` was granted to `thread_id`, and before the reply.
Task<> StartCloseMonitor(Shard& shard, FileNode& node, FileLock lock, pid_t thread_id,
                         CallKind kind);
// Await it before each lock request, so that an earlier close does not release the new lock.
Task<> ReleaseLocksIfClosed(Shard& shard, FileNode& node, LockHolders::Key owner);

}  // namespace stripeflow::mount
