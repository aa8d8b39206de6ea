#include "fuse/operations/lock_operations.h"

#include <sys/file.h>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "base/task_group.h"
#include "fuse/callers/caller.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/locks/close_monitor.h"
#include "fuse/mount.h"
#include "fuse/operations/data_operations.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kOwnerPollInterval = 250ms;

FileLock MakeUnlock(const LockHolders::Key& owner) {
  return {.kind = owner.first, .owner = owner.second};
}

// Programs also lock at offsets that are hashes. `distance` is from the end of the inode, and
// decides only if the call is unreadable.
Task<bool> IsRelativeToEnd(Shard& shard, pid_t thread_id, std::int64_t distance) {
  constexpr std::int64_t kMaxDistance = 4 * kGiB;
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  const auto read_whence = [thread_id, call] { return ReadLockWhence(thread_id, call); };
  const std::optional<int> whence =
      co_await RunOnExecutor(shard.loop(), shard.executor(), read_whence);
  co_return whence ? *whence == SEEK_END : std::abs(distance) <= kMaxDistance;
}

// The kernel resolves SEEK_END with the size in its inode, which lags other hosts if it is
// inflated.
Task<Status> DeflateRange(Shard& shard, pid_t thread_id, FileNode& node, FileLock& lock) {
  const KernelSize& kernel_size = node.kernel_size;
  // With an outdated size, a range before the end may start below the inflation.
  constexpr std::uint64_t kMargin = kInflationStep / 2;
  if (!kernel_size.IsInflatedOffset(lock.start + kMargin)) co_return Status();
  const std::uint64_t old_end = kernel_size.DeflateOffset(kernel_size.size()) + kMargin;
  const bool is_relative = co_await IsRelativeToEnd(
      shard, thread_id, kernel_size.DeflateOffset(lock.start + kMargin) - old_end);
  if (!is_relative) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
  const std::uint64_t start =
      kernel_size.DeflateOffset(lock.start + kMargin) + node.queried_size() - old_end;
  if (start > kMaxFileSize)
    co_return MakeError(EINVAL, "the lock starts before the file of size={}", node.queried_size());
  if (lock.end != kLockToEnd) lock.end = start + (lock.end - lock.start);
  lock.start = start;
  co_return Status();
}

// Gives up what the request for `lock` may have acquired, although its call has failed.
Task<> RevokeRequest(Shard& shard, std::shared_ptr<FileNode> node, FileLock lock,
                     std::uint64_t record_id) {
  ClusterLink& link = shard.link();
  while (lock.start < lock.end) {
    const Semaphore::Permit permit = co_await link.lock_record_mutex().Acquire();
    const FileLock part = node->lock_holders.GetFirstRecordedPart(lock);
    if (part.mode < lock.mode) {
      const Result<SessionId> result =
          co_await link.session().SetLock(node->id, part, link.GetDeadline());
      if (result.status().code() == ETIMEDOUT) continue;
    }
    lock.start = part.end;
  }
  if (node->lock_holders.IsCurrent(GetHolderKey(lock), record_id))
    node->lock_holders.AbortRequest(lock);
}

struct LockCall {
  Request& request;
  const Handle& handle;
  LockRequester requester;
};

struct PendingRequest {
  std::shared_ptr<FileNode> node;
  FileLock lock;
  std::uint32_t uid = 0;  // An unlock can split a lock in two, so it also counts for the user.
  TimePoint deadline;
  Semaphore::Permit permit;
  std::uint64_t record_id = 0;
};

// Returns false if a close has overtaken the request, so that its release may include the lock.
Task<Result<bool>> SendAndRecord(Shard& shard, PendingRequest pending) {
  LockHolders& holders = pending.node->lock_holders;
  const FileLock& lock = pending.lock;
  bool has_outcome = false;
  const ScopeExit revoke_without_outcome([&] {
    if (has_outcome || shard.is_stopping()) return;
    if (holders.IsWeakenedBy(lock)) holders.MarkLost(lock);
    shard.RunUntilShutdown(RevokeRequest(shard, pending.node, lock, pending.record_id));
  });
  const Result<SessionId> session = co_await shard.link().session().SetLock(
      pending.node->id, lock, pending.deadline, pending.uid);
  has_outcome = session.status().code() != ETIMEDOUT;
  const bool is_current = holders.IsCurrent(GetHolderKey(lock), pending.record_id);
  const bool is_lost_unlock =
      lock.mode == LockMode::kUnlocked && session.status().code() == kSessionLostError;
  if (!session.ok() && !is_lost_unlock) {
    if (is_current && has_outcome) holders.AbortRequest(lock);
    co_return session.status();
  }
  if (is_current) holders.CommitRequest(lock, is_lost_unlock ? 0 : *session);
  co_return is_current;
}

Task<> SendDetached(Shard& shard, PendingRequest pending, Promise<Result<bool>> result) {
  result.Set(co_await SendAndRecord(shard, std::move(pending)));
}

// Returns the result of SendAndRecord.
Task<Result<bool>> SendRequest(Shard& shard, const LockCall& call, FileLock lock) {
  ClusterLink& link = shard.link();
  LockHolders& holders = call.handle.node->lock_holders;
  PendingRequest pending{call.handle.node, lock, call.request.caller().uid, link.GetDeadline()};
  pending.permit = co_await link.lock_record_mutex().Acquire();
  pending.record_id = holders.BeginRequest(lock, call.handle.id, link.PinSession());
  if (lock.mode != LockMode::kUnlocked) holders.RecordRequester(lock, call.requester);
  if (!holders.IsWeakenedBy(lock)) co_return co_await SendAndRecord(shard, std::move(pending));
  // It cannot be revoked, since another owner may take the range at once. So it completes even if
  // its caller is killed.
  const Promise<Result<bool>> promise(shard.loop());
  shard.RunUntilShutdown(SendDetached(shard, std::move(pending), promise));
  call.request.SetInterruptPolicy(InterruptPolicy::kFatalSignal);
  Result<bool> result = co_await promise.Wait();
  call.request.SetInterruptPolicy(InterruptPolicy::kTermination);
  co_return result;
}

// The next holder may be on another host, and may use a mapping. Many programs ignore the result of
// an unlock, so fsync or close reports the same failure again.
Task<Status> PublishChanges(const Handle& handle) {
  FileNode& node = *handle.node;
  co_await node.WriteBackStores({});
  co_await node.WaitUntilVisible();
  if (!handle.can_write() || handle.known_write_back_failure == node.write_back_failure)
    co_return Status();
  co_return *node.write_back_failure;
}

Task<Status> Unlock(Shard& shard, const LockCall& call, FileLock lock) {
  FileNode& node = *call.handle.node;
  if (!node.lock_holders.Contains(GetHolderKey(lock))) co_return Status();
  const Status publication_status = co_await PublishChanges(call.handle);
  const SessionId session = node.lock_holders.FindSession(GetHolderKey(lock));
  const Status lease_status = co_await CheckNotLost(shard, session);
  SF_CO_RETURN_IF_ERROR(co_await SendRequest(shard, call, lock));
  co_return lease_status.ok() ? publication_status : lease_status;
}

// Returns the result of SendRequest.
Task<Result<bool>> TryLock(Shard& shard, const LockCall& call, FileLock lock) {
  FileNode& node = *call.handle.node;
  // The kernel also gives the lock owner of a closed file to a new one.
  while (node.lock_holders.IsClosed(GetHolderKey(lock))) {
    const Promise<Status> release =
        shard.RunDetached(ReleaseClosedLocks(shard, call.handle.node, GetHolderKey(lock)));
    std::ignore = co_await release.Wait();
  }
  const SessionId held_session = node.lock_holders.FindSession(GetHolderKey(lock));
  SF_CO_RETURN_IF_ERROR(co_await CheckNotLost(shard, held_session));
  // A downgrade lets readers in.
  if (held_session != 0 && lock.mode == LockMode::kShared) {
    const Status status = co_await PublishChanges(call.handle);
    if (!status.ok() && node.lock_holders.IsWeakenedBy(lock)) co_return status;
  }
  co_return co_await SendRequest(shard, call, lock);
}

// Returns EAGAIN if a conflict lasts until `wait_deadline`.
Task<Status> Lock(Shard& shard, const LockCall& call, FileLock lock, TimePoint wait_deadline) {
  FileNode& node = *call.handle.node;
  while (true) {
    const Result<bool> is_held = co_await TryLock(shard, call, lock);
    if (is_held.ok() && !*is_held) {
      // The grant may also have followed the release, so the next close must find a record.
      node.lock_holders.BeginRequest(lock, call.handle.id, shard.link().PinSession());
      continue;
    }
    if (is_held.status().code() != EAGAIN || shard.loop().Now() >= wait_deadline) {
      co_return is_held.status();
    }
    SF_CO_RETURN_IF_ERROR(co_await shard.link().WaitForLock(node.id, lock, wait_deadline));
  }
}

// Returns once the byte of `queue` had no conflict. The caller is then the first waiter, unless its
// owner holds that byte: the earlier waiters may be waiting for it.
Task<Result<Semaphore::Permit>> WaitInQueue(Shard& shard, FileNode& node, LockQueue& queue,
                                            FileLock lock) {
  lock.start = queue.offset;
  lock.end = queue.offset + 1;
  RunningTask<Semaphore::Permit> acquisition(shard.loop(), queue.first_waiter.Acquire());
  bool is_first = false;
  while (!is_first && node.lock_holders.GetFirstRecordedPart(lock).mode == LockMode::kUnlocked)
    is_first = co_await acquisition.WaitUntil(shard.loop().Now() + kOwnerPollInterval);
  Semaphore::Permit permit = is_first ? acquisition.TakeResult() : nullptr;
  SF_CO_RETURN_IF_ERROR(co_await shard.link().WaitForLock(node.id, lock, TimePoint::max()));
  co_return permit;
}

// Lock without a deadline. A handover costs one attempt on each mount that has waiters.
Task<Status> WaitAndLock(Shard& shard, const LockCall& call, FileLock lock) {
  ClusterLink& link = shard.link();
  FileNode& node = *call.handle.node;
  LockQueueTable& queues = node.lock_holders.queues();
  std::shared_ptr<LockQueue> queue = queues.Find(lock);
  while (true) {
    Semaphore::Permit permit;
    if (queue) {
      call.request.SetInterruptPolicy(InterruptPolicy::kAnySignal);
      SF_CO_ASSIGN_OR_RETURN(permit, co_await WaitInQueue(shard, node, *queue, lock));
    }
    call.request.SetInterruptPolicy(InterruptPolicy::kTermination);
    const Status status = co_await Lock(shard, call, lock, TimePoint::min());
    if (status.code() != EAGAIN) co_return status;
    call.request.SetInterruptPolicy(InterruptPolicy::kAnySignal);
    const Result<std::optional<FileLock>> conflict =
        co_await link.session().TestLock(node.id, lock, link.GetDeadline());
    if (conflict.status().code() != ETIMEDOUT) SF_CO_RETURN_IF_ERROR(conflict);
    permit.reset();
    queue =
        conflict.ok() && *conflict ? queues.FindOrCreate(shard.loop(), lock, **conflict) : nullptr;
  }
}

// Returns a lock that conflicts with `lock` and has outlasted any grace period.
Task<Result<std::optional<FileLock>>> FindLastingConflict(Shard& shard, FileId id, FileLock lock) {
  ClusterLink& link = shard.link();
  const TimePoint wait_deadline = shard.loop().Now() + kReleaseGracePeriod;
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict,
                           co_await link.session().TestLock(id, lock, link.GetDeadline()));
    if (!conflict || conflict->pid != 0 || shard.loop().Now() >= wait_deadline) co_return conflict;
    SF_CO_RETURN_IF_ERROR(co_await link.WaitForLock(id, lock, wait_deadline));
  }
}

Task<Status> ApplyLock(Shard& shard, Request& request, const Handle& handle, FileLock lock,
                       bool waits) {
  LockCall call{request, handle};
  if (lock.mode == LockMode::kUnlocked) co_return co_await Unlock(shard, call, lock);
  // The request does not show whether the lock belongs to the process.
  CallKind kind = CallKind::kOther;
  if (lock.kind == LockKind::kFcntl) kind = co_await FindCallKind(shard, request.caller().pid);
  if (kind == CallKind::kOpenFileLock) lock.pid = 0;
  call.requester = {ReadProcessId(request.caller().pid), handle.can_write(),
                    kind == CallKind::kProcessLock};
  TimePoint wait_deadline = TimePoint::min();
  if (lock.kind == LockKind::kFlock || shard.mount().connection().flush_takes_lock)
    wait_deadline = shard.loop().Now() + kReleaseGracePeriod;
  const auto acquire = [&] {
    return waits ? WaitAndLock(shard, call, lock) : Lock(shard, call, lock, wait_deadline);
  };
  if (lock.kind == LockKind::kFlock) {
    if (handle.node->lock_holders.FindSession(GetHolderKey(lock)) != 0) {
      // As on a local file system, a conversion that conflicts gives up the old lock. Otherwise two
      // holders that both upgrade would wait for each other.
      const Status status = co_await Lock(shard, call, lock, TimePoint::min());
      if (status.code() != EAGAIN) co_return status;
      const FileLock unlock = MakeUnlock(GetHolderKey(lock));
      SF_CO_RETURN_IF_ERROR(co_await Unlock(shard, call, unlock));
    }
    co_return co_await acquire();
  }
  const bool needs_close_monitor = shard.mount().connection().flush_takes_lock;
  if (needs_close_monitor) co_await ReleaseLocksIfClosed(shard, *handle.node, GetHolderKey(lock));
  while (true) {
    const Status status = co_await acquire();
    if (status.ok()) break;
    if (status.code() != EAGAIN) co_return status;
    SF_CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict,
                           co_await FindLastingConflict(shard, handle.node->id, lock));
    if (conflict) co_return status;
  }
  if (needs_close_monitor)
    co_await StartCloseMonitor(shard, *handle.node, lock, request.caller().pid, kind);
  co_return Status();
}

}  // namespace

FileLock ConvertFcntlLock(const struct flock& range, std::uint64_t owner) {
  const auto start = static_cast<std::uint64_t>(range.l_start);
  FileLock lock{.start = start,
                .end = range.l_len == 0 ? kLockToEnd : start + range.l_len,
                .owner = owner,
                .pid = static_cast<std::uint32_t>(range.l_pid)};
  if (range.l_type == F_RDLCK) lock.mode = LockMode::kShared;
  if (range.l_type == F_WRLCK) lock.mode = LockMode::kExclusive;
  return lock;
}

FileLock ConvertFlockOperation(int operation, std::uint64_t owner) {
  FileLock lock = MakeUnlock({LockKind::kFlock, owner});
  if ((operation & LOCK_SH) != 0) lock.mode = LockMode::kShared;
  if ((operation & LOCK_EX) != 0) lock.mode = LockMode::kExclusive;
  return lock;
}

Task<Status> CheckNotLost(Shard& shard, SessionId session) {
  const Status status = co_await shard.link().VerifyLocks(session);
  if (status.ok()) co_return Status();
  co_return Status(ENOLCK, status.message());
}

Task<Status> TestLock(Shard& shard, Request& request, FileId id, FileLock lock) {
  if (const std::shared_ptr<FileNode> node = shard.files().Find(id)) {
    SF_CO_RETURN_IF_ERROR(co_await DeflateRange(shard, request.caller().pid, *node, lock));
  }
  MetaSession& session = shard.link().session();
  SF_CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict,
                         co_await FindLastingConflict(shard, id, lock));
  struct flock range {};
  range.l_type = F_UNLCK;
  if (conflict) {
    range.l_type = conflict->mode == LockMode::kShared ? F_RDLCK : F_WRLCK;
    range.l_start = conflict->start;
    range.l_len = conflict->end == kLockToEnd ? 0 : conflict->end - conflict->start;
    // The process id of another mount's holder may belong to another host.
    const bool is_local = session.GetExpiry(conflict->session) != TimePoint::min();
    range.l_pid = is_local ? conflict->pid : 0;
  }
  request.Reply(fuse_reply_lock, &range);
  co_return Status();
}

Task<Status> SetLock(Shard& shard, Request& request, std::uint64_t handle_id, FileLock lock,
                     bool waits) {
  const Handle& handle = shard.files().GetHandle(handle_id);
  SF_CO_RETURN_IF_ERROR(co_await DeflateRange(shard, request.caller().pid, *handle.node, lock));
  const Status status = co_await ApplyLock(shard, request, handle, lock, waits);
  // EAGAIN from any other operation becomes EIO.
  if (status.code() == EAGAIN) request.ReplyStatus(EAGAIN);
  if (status.code() == ENOBUFS) co_return Status(ENOLCK, status.message());
  co_return status;
}

Task<Status> ReleaseClosedLocks(Shard& shard, std::shared_ptr<FileNode> node,
                                LockHolders::Key owner) {
  co_await node->WaitUntilVisible();
  if (node->lock_holders.IsClosed(owner)) co_await ReleaseAllLocks(shard, *node, owner);
  co_return Status();
}

Task<> ReleaseAllLocks(Shard& shard, FileNode& node, LockHolders::Key owner) {
  const SessionPin pin = node.lock_holders.Remove(owner);
  if (!pin) co_return;
  const FileLock unlock = MakeUnlock(owner);
  // Without a deadline it fails only if the session is lost, which also releases the locks.
  std::ignore = co_await shard.link().session().SetLock(node.id, unlock, TimePoint::max());
}

}  // namespace stripeflow::mount
