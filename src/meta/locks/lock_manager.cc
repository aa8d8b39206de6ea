#include "meta/locks/lock_manager.h"

#include <algorithm>

#include "meta/locks/lock_pages.h"
#include "meta/locks/session_check.h"
#include "meta/namespace/migration_manager.h"

namespace stripeflow::meta {
namespace {

// Of each kind, so that the locks of users cannot stop appends.
constexpr std::ptrdiff_t kMaxLockCount = 16384;
// Below the delay after which a client sends its request to another service.
constexpr Duration kMaxWaitTime = 400ms;
constexpr Duration kPollInterval = 20ms;

void WriteSessionLocks(Operation& operation, FileId file, SessionId session,
                       const StoredLocks& stored) {
  WriteLocks(operation, file, stored);
  if (std::ranges::count(stored.locks, session, &FileLock::session) == 0) {
    operation.Delete(kLockedFiles.GetKey(session, file));
  } else {
    operation.Write(kLockedFiles.GetKey(session, file), Marker());
  }
}

// Buffers the change of the locks, unless it fails or has a conflict.
Result<LockReply> ChangeLocks(Operation& operation, SpaceLimiter& space,
                              const SetLockRequest& request, StoredLocks stored) {
  const FileLock& lock = request.lock;
  if (auto conflict = FindConflict(stored.locks, lock)) return LockReply{conflict};
  const LockList old_locks = stored.locks;
  ApplyLock(stored.locks, lock);
  SF_CHECK(!FindConflict(stored.locks, lock));  // I17
  const bool has_grown = stored.locks.size() > old_locks.size();
  if (has_grown && std::ranges::count(stored.locks, lock.kind, &FileLock::kind) > kMaxLockCount) {
    return MakeError(ENOBUFS, "the file has the maximum of {} locks", kMaxLockCount);
  }
  if (lock.kind != LockKind::kAppend && (lock.mode != LockMode::kUnlocked || has_grown)) {
    SF_RETURN_IF_ERROR(space.CheckFreeSpace(WriteClass::kChange, request.uid));
  }
  if (stored.locks == old_locks) return LockReply();
  WriteSessionLocks(operation, request.file, lock.session, stored);
  operation.Write(kLastMutationKey, Marker());
  const auto has_same_holder = [&](const FileLock& other) {
    return other.kind == lock.kind && HaveSameOwner(other, lock);
  };
  space.NoteLockCount(request.uid, request.file, lock,
                      std::ranges::count_if(stored.locks, has_same_holder));
  return LockReply();
}

// Returns the outcome.
Task<Result<SessionRecord>> TryLock(Operation& operation, SpaceLimiter& space,
                                    const SetLockRequest& request) {
  const SessionId id = request.lock.session;
  auto locks_task = ReadLocks(operation, request.file);
  locks_task.Start();
  auto migration_check = CheckNotMigrated(operation, {request.file});
  const bool acquires = request.lock.mode != LockMode::kUnlocked;
  if (acquires) migration_check.Start();
  SF_CO_ASSIGN_OR_RETURN(const auto session,
                         co_await operation.Read<SessionRecord>(kSessions.GetKey(id)));
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await locks_task);
  if (!session.exists()) co_return MakeSessionLostError(id);
  if (request.sequence == session.value.last_lock_sequence) co_return session.value;
  if (request.sequence < session.value.last_lock_sequence) {
    co_return MakeError(kPreconditionError, "lock sequence={} is outdated", request.sequence);
  }
  if (acquires) SF_CO_RETURN_IF_ERROR(co_await migration_check);
  const Result<LockReply> reply = ChangeLocks(operation, space, request, std::move(stored));
  if (reply.status().code() == kMetaUnavailableError) co_return reply.status();
  const SessionRecord outcome{request.sequence, reply.ok() ? *reply : LockReply(),
                              reply.status().code()};
  // A delayed copy of such an unlock changes nothing either, or follows a later sequence.
  if (reply.ok() && !acquires && !operation.transaction().has_writes()) {
    co_return outcome;
  }
  SF_CO_RETURN_IF_ERROR(space.CheckFreeSpace(WriteClass::kEssential));
  // A refusal is stored too, so that a delayed copy of the request cannot acquire the lock later.
  operation.Write(kSessions.GetKey(id), outcome);
  space.NoteWrites(operation.transaction());
  co_return outcome;
}

Task<Result<EmptyReply>> RemoveLocks(Operation& operation, SessionId session, FileId file) {
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await ReadLocks(operation, file));
  EraseLocks(stored.locks, [&](const FileLock& lock) { return lock.session == session; });
  WriteSessionLocks(operation, file, session, stored);
  co_return EmptyReply();
}

// Before its first lock on a file, a program such as SQLite takes a shared lock for proof that a
// live process has kept the file's mapped contents valid. The stores of a dead mount are lost.
bool NeedsLiveHolder(const LockList& locks, const FileLock& lock, const FileLock& conflict) {
  return conflict.mode == LockMode::kShared && conflict.session != lock.session &&
         std::ranges::none_of(locks,
                              [&](const FileLock& held) { return HaveSameOwner(held, lock); });
}

}  // namespace

Task<Result<LockReply>> LockManager::SetLock(SetLockRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateLock(request.lock));
  if (request.sequence == 0) co_return MakeError(EINVAL, "lock sequence is 0");
  auto update = runner_.Run<SessionRecord>(
      [&](Operation& operation) { return TryLock(operation, space_, request); });
  const Result<SessionRecord> outcome = co_await update;
  if (request.lock.mode != LockMode::kExclusive) lock_changed_.NotifyAll();
  SF_CO_RETURN_IF_ERROR(outcome);
  const int code = outcome->last_lock_error_code;
  if (code == 0) co_return outcome->last_lock_reply;
  co_return MakeError(code, "cannot add a lock to file={}: {}", request.file,
                      code == ENOSPC ? "the metadata store is full" : "it has too many");
}

Task<Result<TestLockReply>> LockManager::TestLock(TestLockRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateLock(request.lock));
  EventLoop& loop = runner_.loop();
  const TimePoint deadline = loop.Now() + kMaxWaitTime;
  for (bool is_first_read = true;; is_first_read = false) {
    Operation read(runner_.store(), /*is_retry=*/false);
    SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadLocks(read, request.file));
    TestLockReply reply{FindConflict(stored.locks, request.lock)};
    if (!reply.conflict) co_return reply;
    if (request.waits) {
      if (loop.Now() >= deadline) co_return reply;
    } else {
      if (!NeedsLiveHolder(stored.locks, request.lock, *reply.conflict)) co_return reply;
      SF_CO_ASSIGN_OR_RETURN(
          const bool is_alive,
          co_await PollProbe(runner_.store(), reply.conflict->session, request.probe));
      if (is_alive) co_return reply;
      if (!is_first_read && loop.Now() >= deadline) {
        reply.pending_probe = request.probe;
        co_return reply;
      }
    }
    co_await lock_changed_.WaitUntil(loop.Now() + AddJitter(loop, kPollInterval));
  }
}

Task<Status> LockManager::ReleaseLocks(SessionId session, FileId file) {
  auto update = runner_.Run<EmptyReply>(
      [&](Operation& operation) { return RemoveLocks(operation, session, file); });
  const Result<EmptyReply> reply = co_await update;
  space_.NoteReleasedLocks(session, file);
  lock_changed_.NotifyAll();
  co_return reply.status();
}

}  // namespace stripeflow::meta
