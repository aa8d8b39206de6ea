#pragma once

#include <fcntl.h>

#include "fuse/shard.h"

// fcntl and flock locks, which the metadata service grants for the whole cluster.
namespace stripeflow::mount {

// The kernel reports the last close of a file after close has returned. So a non-blocking flock
// waits this long for a lock that its holder may already have given up. So does fcntl for an open
// file description lock, and where a close may send no flush request.
inline constexpr Duration kReleaseGracePeriod = 250ms;

// Fails with ENOLCK if `session` has lost its locks. It is 0 for an owner without any.
Task<Status> CheckNotLost(Shard& shard, SessionId session);

// libfuse passes `range` relative to the start of the file.
FileLock ConvertFcntlLock(const struct flock& range, std::uint64_t owner);
FileLock ConvertFlockOperation(int operation, std::uint64_t owner);

Task<Status> TestLock(Shard& shard, Request& request, FileId id, FileLock lock);
// Locks or unlocks. Returns ENOLCK to an owner that has lost a lock, until it has unlocked all its
// ranges or closed the file.
Task<Status> SetLock(Shard& shard, Request& request, std::uint64_t handle_id, FileLock lock,
                     bool waits);

// Releases the locks that LockHolders::MarkClosed has ended, after the buffered writes that may
// rely on them. A later lock of `owner` waits for this.
Task<Status> ReleaseClosedLocks(Shard& shard, std::shared_ptr<FileNode> node,
                                LockHolders::Key owner);
// Returns when all locks of `owner` are released or lost.
Task<> ReleaseAllLocks(Shard& shard, FileNode& node, LockHolders::Key owner);

}  // namespace stripeflow::mount
