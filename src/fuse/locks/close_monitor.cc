#include "fuse/locks/close_monitor.h"

#include "base/run_on_executor.h"
#include "fuse/mount.h"
#include "fuse/operations/lock_operations.h"

namespace stripeflow::mount {
namespace {

using SnapshotPtr = LockHolders::SnapshotPtr;

// Well within the time for which a conflicting F_SETLK waits.
constexpr Duration kPollInterval = 50ms;

// It must not follow a request in progress, which may be granted.
Task<Status> ReleaseLocks(Shard& shard, std::shared_ptr<FileNode> node, LockHolders::Key owner,
                          SnapshotPtr snapshot) {
  co_await node->WaitUntilVisible();
  const LockHolders& holders = node->lock_holders;
  if (holders.FindDescriptors(owner) == snapshot && !holders.HasUnansweredRequest(owner)) {
    co_await ReleaseAllLocks(shard, *node, owner);
  }
  co_return Status();
}

// `node` owns this task.
Task<> PollDescriptors(Shard& shard, FileNode& node, LockHolders::Key owner, SnapshotPtr snapshot) {
  while (true) {
    co_await SleepFor(shard.loop(), kPollInterval);
    if (node.lock_holders.FindDescriptors(owner) != snapshot) co_return;
    co_await ReleaseLocksIfClosed(shard, node, owner);
  }
}

}  // namespace

Task<> StartCloseMonitor(Shard& shard, FileNode& node, FileLock lock, pid_t thread_id,
                         CallKind kind) {
  const LockHolders::Key owner = GetHolderKey(lock);
  if (kind == CallKind::kOpenFileLock) node.lock_holders.RecordDescriptors(owner, nullptr);
  if (kind != CallKind::kProcessLock) co_return;
  const auto take_snapshot = [process_id = static_cast<pid_t>(lock.pid), thread_id,
                              device = shard.mount().connection().device, file = node.id] {
    return DescriptorSnapshot::Take(process_id, thread_id, device, file);
  };
  std::optional<DescriptorSnapshot> descriptors =
      co_await RunOnExecutor(shard.loop(), shard.executor(), take_snapshot);
  if (!descriptors) co_return;
  const auto snapshot = std::make_shared<const DescriptorSnapshot>(std::move(*descriptors));
  node.lock_holders.RecordDescriptors(owner, snapshot);
  node.lock_holders.tasks().Spawn(PollDescriptors(shard, node, owner, snapshot));
}

Task<> ReleaseLocksIfClosed(Shard& shard, FileNode& node, LockHolders::Key owner) {
  const SnapshotPtr snapshot = node.lock_holders.FindDescriptors(owner);
  if (!snapshot) co_return;
  const auto check = [snapshot] { return snapshot->HasClosedAny(); };
  const bool has_closed = co_await RunOnExecutor(shard.loop(), shard.executor(), check);
  if (!has_closed) co_return;
  const Promise<Status> release =
      shard.RunDetached(ReleaseLocks(shard, shard.files().Find(node.id), owner, snapshot));
  std::ignore = co_await release.Wait();
}

}  // namespace stripeflow::mount
