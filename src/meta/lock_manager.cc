#include "meta/lock_manager.h"

#include <algorithm>

#include "meta/lock_list.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxLockCount = 16384;
// Below the delay after which a client sends its request to another service.
constexpr Duration kMaxWaitTime = 400ms;
constexpr Duration kPollInterval = 20ms;

void WriteLocks(Operation& operation, FileId file, SessionId session, const LockList& locks) {
  if (locks.empty()) {
    operation.Delete(kLocks.GetKey(file));
  } else {
    operation.Write(kLocks.GetKey(file), locks);
  }
  if (std::ranges::count(locks, session, &FileLock::session) == 0) {
    operation.Delete(kLockedFiles.GetKey(session, file));
  } else {
    operation.Write(kLockedFiles.GetKey(session, file), Marker());
  }
}

Task<Result<LockReply>> TryLock(Operation& operation, const SetLockRequest& request) {
  const SessionId id = request.lock.session;
  auto locks_task = operation.Read<LockList>(kLocks.GetKey(request.file));
  locks_task.Start();
  SF_CO_ASSIGN_OR_RETURN(const auto session,
                         co_await operation.Read<SessionRecord>(kSessions.GetKey(id)));
  SF_CO_ASSIGN_OR_RETURN(auto locks, co_await locks_task);
  if (!session.exists()) co_return MakeSessionLostError(id);
  if (request.sequence == session.value.last_lock_sequence) co_return session.value.last_lock_reply;
  if (request.sequence < session.value.last_lock_sequence) {
    co_return MakeError(kPreconditionError, "lock sequence={} is outdated", request.sequence);
  }
  const LockReply reply{FindConflict(locks.value, request.lock)};
  if (!reply.conflict) {
    const std::size_t old_count = locks.value.size();
    ApplyLock(locks.value, request.lock);
    SF_CHECK(!FindConflict(locks.value, request.lock));  // I17
    if (locks.value.size() > std::max(old_count, kMaxLockCount)) {
      co_return MakeError(ENOBUFS, "file={} has {} locks, which is the limit", request.file,
                          old_count);
    }
    WriteLocks(operation, request.file, id, locks.value);
  }
  // A refusal is stored too, so that a delayed copy of the request cannot acquire the lock later.
  operation.Write(kSessions.GetKey(id), SessionRecord{request.sequence, reply});
  co_return reply;
}

Task<Result<EmptyReply>> RemoveLocks(Operation& operation, SessionId session, FileId file) {
  SF_CO_ASSIGN_OR_RETURN(auto locks, co_await operation.Read<LockList>(kLocks.GetKey(file)));
  std::erase_if(locks.value, [&](const FileLock& lock) { return lock.session == session; });
  WriteLocks(operation, file, session, locks.value);
  co_return EmptyReply();
}

}  // namespace

Task<Result<LockReply>> LockManager::SetLock(SetLockRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateLock(request.lock));
  if (request.sequence == 0) co_return MakeError(EINVAL, "lock sequence is 0");
  auto update =
      runner_.Run<LockReply>([&](Operation& operation) { return TryLock(operation, request); });
  Result<LockReply> reply = co_await update;
  if (request.lock.mode != LockMode::kExclusive) lock_changed_.NotifyAll();
  co_return reply;
}

Task<Result<LockReply>> LockManager::TestLock(TestLockRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateLock(request.lock));
  EventLoop& loop = runner_.loop();
  const TimePoint deadline = loop.Now() + kMaxWaitTime;
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const auto locks, co_await ReadValue<LockList>(
                                                 runner_.store(), kLocks.GetKey(request.file)));
    const LockReply reply{FindConflict(locks.value, request.lock)};
    if (!reply.conflict || !request.waits || loop.Now() >= deadline) co_return reply;
    co_await lock_changed_.WaitUntil(loop.Now() + AddJitter(loop, kPollInterval));
  }
}

Task<Status> LockManager::ReleaseLocks(SessionId session, FileId file) {
  auto update = runner_.Run<EmptyReply>(
      [&](Operation& operation) { return RemoveLocks(operation, session, file); });
  const Result<EmptyReply> reply = co_await update;
  lock_changed_.NotifyAll();
  co_return reply.status();
}

}  // namespace stripeflow::meta
