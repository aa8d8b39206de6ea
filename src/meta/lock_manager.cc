#include "meta/lock_manager.h"

#include <algorithm>

#include "meta/lock_pages.h"
#include "meta/migration_manager.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxLockCount = 16384;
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

Task<Result<LockReply>> TryLock(Operation& operation, SpaceLimiter& space,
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
  if (request.sequence == session.value.last_lock_sequence) co_return session.value.last_lock_reply;
  if (request.sequence < session.value.last_lock_sequence) {
    co_return MakeError(kPreconditionError, "lock sequence={} is outdated", request.sequence);
  }
  if (acquires) SF_CO_RETURN_IF_ERROR(co_await migration_check);
  const LockReply reply{FindConflict(stored.locks, request.lock)};
  const std::size_t old_count = stored.locks.size();
  if (!reply.conflict) {
    ApplyLock(stored.locks, request.lock);
    SF_CHECK(!FindConflict(stored.locks, request.lock));  // I17
    if (stored.locks.size() > std::max(old_count, kMaxLockCount)) {
      co_return MakeError(ENOBUFS, "file={} has {} locks, which is the limit", request.file,
                          old_count);
    }
    WriteSessionLocks(operation, request.file, id, stored);
  }
  if (request.lock.mode != LockMode::kUnlocked || stored.locks.size() > old_count) {
    SF_CO_RETURN_IF_ERROR(space.CheckRoom(WriteClass::kChange));
  }
  // A refusal is stored too, so that a delayed copy of the request cannot acquire the lock later.
  operation.Write(kSessions.GetKey(id), SessionRecord{request.sequence, reply});
  if (!reply.conflict) operation.Write(kLastMutationKey, Marker());
  space.NoteWrites(operation.transaction());
  co_return reply;
}

Task<Result<EmptyReply>> RemoveLocks(Operation& operation, SessionId session, FileId file) {
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await ReadLocks(operation, file));
  EraseLocks(stored.locks, [&](const FileLock& lock) { return lock.session == session; });
  WriteSessionLocks(operation, file, session, stored);
  co_return EmptyReply();
}

}  // namespace

Task<Result<LockReply>> LockManager::SetLock(SetLockRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateLock(request.lock));
  if (request.sequence == 0) co_return MakeError(EINVAL, "lock sequence is 0");
  auto update = runner_.Run<LockReply>(
      [&](Operation& operation) { return TryLock(operation, space_, request); });
  Result<LockReply> reply = co_await update;
  if (request.lock.mode != LockMode::kExclusive) lock_changed_.NotifyAll();
  co_return reply;
}

Task<Result<LockReply>> LockManager::TestLock(TestLockRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateLock(request.lock));
  EventLoop& loop = runner_.loop();
  const TimePoint deadline = loop.Now() + kMaxWaitTime;
  while (true) {
    Operation read(runner_.store(), /*is_retry=*/false);
    SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadLocks(read, request.file));
    const LockReply reply{FindConflict(stored.locks, request.lock)};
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
