#include "fuse/operations/directory_lock_operations.h"

#include <sys/file.h>

#include <atomic>
#include <map>

#include "base/scope_exit.h"
#include "fuse/mount.h"
#include "fuse/operations/lock_operations.h"

namespace stripeflow::mount {
namespace {

struct DirectoryLock {
  SessionPin pin;
  SessionId session = 0;  // 0 until the lock is granted.
};

// By handle id, on the namespace shard's thread.
thread_local std::map<std::uint64_t, DirectoryLock> directory_locks;
// Until then, closing a directory does not involve that thread.
std::atomic<bool> has_locked_directory = false;

// Without a deadline it fails only if the session is lost, which also releases the lock.
Task<> SendUnlock(ClusterLink& link, FileId id, std::uint64_t handle_id, SessionPin /*pin*/,
                  Promise<Status> done) {
  const FileLock unlock = ConvertFlockOperation(LOCK_UN, handle_id);
  std::ignore = co_await link.session().SetLock(id, unlock, TimePoint::max());
  done.Set(Status());
}

// The session applies later requests after the unlock, even if the result is not awaited.
Promise<Status> StartUnlock(Shard& shard, FileId id, std::uint64_t handle_id) {
  Promise<Status> done(shard.loop());
  if (const auto entry = directory_locks.extract(handle_id)) {
    shard.RunUntilShutdown(SendUnlock(shard.link(), id, handle_id, entry.mapped().pin, done));
  } else {
    done.Set(Status());
  }
  return done;
}

Task<Status> Unlock(Shard& shard, FileId id, std::uint64_t handle_id) {
  if (!directory_locks.contains(handle_id)) co_return Status();
  const DirectoryLock record = directory_locks.at(handle_id);
  const Promise<Status> done = StartUnlock(shard, id, handle_id);
  SF_CO_RETURN_IF_ERROR(co_await CheckNotLost(shard, record.session));
  const std::optional<Status> status = co_await done.WaitUntil(shard.link().GetDeadline());
  co_return status ? *status : MakeError(ETIMEDOUT, "unlock of directory={} timed out", id);
}

Task<Status> Lock(Shard& shard, Request& request, FileId id, FileLock lock) {
  ClusterLink& link = shard.link();
  has_locked_directory = true;
  DirectoryLock& record = directory_locks[lock.owner];
  record.pin = link.PinSession();
  // A signal must not cost the holder its lock. If the caller is killed, the request still takes
  // effect, as it has in the kernel: another process may share the descriptor.
  const SessionId held_session = record.session;
  const bool is_held = held_session != 0;
  if (is_held) request.SetInterruptPolicy(InterruptPolicy::kFatalSignal);
  bool keeps_lock = is_held;
  const ScopeExit unlock_on_failure([&] {
    if (!keeps_lock && !shard.is_stopping()) StartUnlock(shard, id, lock.owner);
  });
  Result<SessionId> session = held_session;
  if (const Status status = co_await CheckNotLost(shard, held_session); status.ok()) {
    session = co_await link.session().SetLock(id, lock, link.GetDeadline(), request.caller().uid);
  } else {
    session = status;
  }
  keeps_lock = session.ok();
  // Another thread's unlock may have removed `record` meanwhile.
  if (keeps_lock) directory_locks[lock.owner] = {link.PinSession(), *session};
  co_return session.status();
}

}  // namespace

Task<Status> LockDirectory(Shard& shard, Request& request, FileId id, std::uint64_t handle_id,
                           int operation) {
  const FileLock lock = ConvertFlockOperation(operation, handle_id);
  Task<Status> change = lock.mode == LockMode::kUnlocked ? Unlock(shard, id, handle_id)
                                                         : Lock(shard, request, id, lock);
  const Status status = co_await change;
  if (status.code() == ENOBUFS) co_return Status(ENOLCK, status.message());
  if (status.code() == EAGAIN) {
    // The signal's handler runs before the wait begins, so the wait would not see it.
    request.SetInterruptPolicy(InterruptPolicy::kAnySignal);
    const bool has_signal = (operation & LOCK_NB) == 0 && request.ShouldInterrupt(Duration::zero());
    request.ReplyStatus(has_signal ? EINTR : EAGAIN);
  }
  if (status.ok()) request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return status;
}

Task<Status> WaitForDirectoryLock(Shard& shard, Request& request, FileId id,
                                  std::uint64_t handle_id, int operation) {
  const bool is_blocking = (operation & LOCK_NB) == 0;
  if (is_blocking) request.SetInterruptPolicy(InterruptPolicy::kAnySignal);
  const TimePoint deadline =
      is_blocking ? TimePoint::max() : shard.loop().Now() + kReleaseGracePeriod;
  const FileLock lock = ConvertFlockOperation(operation, handle_id);
  if (lock.mode == LockMode::kUnlocked)
    co_return MakeError(EINVAL, "operation={} requests no lock", operation);
  SF_CO_RETURN_IF_ERROR(co_await shard.link().WaitForLock(id, lock, deadline));
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

void ReleaseDirectoryLock(Mount& mount, FileId id, std::uint64_t handle_id) {
  if (!has_locked_directory) return;
  Shard& shard = mount.GetNamespaceShard();
  shard.Post([&shard, id, handle_id] { StartUnlock(shard, id, handle_id); });
}

}  // namespace stripeflow::mount
