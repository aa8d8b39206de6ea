#include "meta_client/meta_session.h"

namespace stripeflow {

MetaSession::MetaSession(MetaClient& client, ProcessIdentity owner,
                         std::function<bool()> may_answer_probe)
    : client_(client),
      loop_(client.loop()),
      owner_(std::move(owner)),
      may_answer_probe_(std::move(may_answer_probe)),
      open_mutex_(loop_, 1),
      lock_mutex_(loop_, 1),
      lease_changed_(loop_) {}

Task<Result<SessionId>> MetaSession::Open(TimePoint deadline) {
  const Semaphore::Permit permit = co_await open_mutex_.Acquire();
  if (session_ != 0) {
    const Result<TimePoint> expiry = co_await WaitUntilValid(session_, deadline);
    if (expiry.ok()) co_return session_;
    if (expiry.status().code() != kSessionLostError) co_return expiry.status();
  }
  OpenSessionRequest request{.owner = owner_};
  loop_.FillSecureRandom(std::as_writable_bytes(std::span(&request.session, 1)));
  request.session |= 1;
  const TimePoint send_time = loop_.Now();
  SF_CO_ASSIGN_OR_RETURN(const OpenSessionReply reply, co_await client_.Call(request, deadline));
  session_ = request.session;
  lease_duration_ = std::chrono::milliseconds(reply.lease_duration_ms);
  expiry_ = send_time + lease_duration_;
  renewed_sessions_.insert(session_);
  tasks_.Spawn(RenewUntilClosed(session_));
  co_return session_;
}

Task<Status> MetaSession::Close(TimePoint deadline) {
  MarkLost(session_);
  closing_sessions_.merge(renewed_sessions_);
  while (!closing_sessions_.empty()) {
    const CloseSessionRequest request{.session = *closing_sessions_.begin()};
    SF_CO_RETURN_IF_ERROR(co_await client_.Call(request, deadline));
    closing_sessions_.erase(request.session);
  }
  co_return Status();
}

TimePoint MetaSession::GetExpiry(SessionId session) const {
  return session != 0 && session == session_ ? expiry_ : TimePoint::min();
}

Task<Result<TimePoint>> MetaSession::WaitUntilValid(SessionId session, TimePoint deadline) {
  while (session != 0 && session == session_) {
    if (loop_.Now() < expiry_) co_return expiry_;
    const bool is_notified = co_await lease_changed_.WaitUntil(deadline);
    if (!is_notified) co_return MakeError(ETIMEDOUT, "renewal of session={:x} timed out", session);
  }
  co_return MakeSessionLostError(session);
}

Task<Result<SessionId>> MetaSession::SetLock(FileId file, FileLock lock, TimePoint deadline,
                                             std::uint32_t uid) {
  if (lock.mode == LockMode::kUnlocked && session_ == 0) co_return session_;
  SF_CO_ASSIGN_OR_RETURN(lock.session, co_await Open(deadline));
  const Promise<Result<SessionId>> promise(loop_);
  tasks_.Spawn(SendLock(file, lock, uid),
               [promise](Result<SessionId> result) { promise.Set(std::move(result)); });
  std::optional<Result<SessionId>> result = co_await promise.WaitUntil(deadline);
  if (!result) co_return MakeError(ETIMEDOUT, "lock request for file={} timed out", file);
  co_return std::move(*result);
}

Task<Result<SessionId>> MetaSession::SendLock(FileId file, FileLock lock, std::uint32_t uid) {
  const Semaphore::Permit permit = co_await lock_mutex_.Acquire();
  const SetLockRequest request{
      .file = file, .lock = lock, .sequence = ++last_sequence_, .uid = uid};
  while (session_ == lock.session) {
    const Result<LockReply> reply = co_await client_.Call(request, loop_.Now() + lease_duration_);
    if (reply.status().code() == ETIMEDOUT) continue;
    if (reply.status().code() == kSessionLostError) MarkLost(lock.session);
    if (!reply.ok()) co_return reply.status();
    if (!reply->conflict) co_return lock.session;
    co_return MakeError(EAGAIN, "file={} is locked by pid={}", file, reply->conflict->pid);
  }
  co_return MakeSessionLostError(lock.session);
}

Task<Result<std::optional<FileLock>>> MetaSession::TestLock(FileId file, FileLock lock,
                                                            TimePoint deadline) {
  const Duration timeout = deadline - loop_.Now();
  TestLockRequest request{.file = file, .lock = lock};
  while (true) {
    request.lock.session = session_;
    SF_CO_ASSIGN_OR_RETURN(const TestLockReply reply, co_await client_.Call(request, deadline));
    // A lock of a session that was opened after the request may belong to the same owner.
    const bool is_outdated = reply.conflict && session_ != request.lock.session;
    if (!reply.pending_probe && !is_outdated) co_return reply.conflict;
    request.probe = reply.pending_probe.value_or(request.probe);
    if (deadline != TimePoint::max()) deadline = loop_.Now() + timeout;
  }
}

Task<Status> MetaSession::WaitForLock(FileId file, FileLock lock, TimePoint deadline) {
  while (true) {
    lock.session = session_;
    const TestLockRequest request{.file = file, .lock = lock, .waits = true};
    SF_CO_ASSIGN_OR_RETURN(const TestLockReply reply, co_await client_.Call(request, deadline));
    if (!reply.conflict) co_return Status();
  }
}

Task<> MetaSession::RenewUntilClosed(SessionId session) {
  RenewSessionRequest request{.session = session};
  bool has_new_probe = false;
  TimePoint send_time = loop_.Now();
  // A restore of etcd can bring a deleted session back, with its orphans.
  for (bool is_deleted = false; renewed_sessions_.contains(session);) {
    if (!has_new_probe) {
      const Duration interval =
          is_deleted ? lease_duration_ / 2 : std::min(2 * kHeartbeatInterval, lease_duration_ / 4);
      co_await SleepUntil(loop_, send_time + interval);
    }
    send_time = loop_.Now();
    const Result<RenewSessionReply> reply =
        co_await client_.Call(request, send_time + lease_duration_);
    has_new_probe = reply.ok() && reply->probe_revision > request.answered_probe_revision &&
                    (!may_answer_probe_ || may_answer_probe_());
    if (has_new_probe) request.answered_probe_revision = reply->probe_revision;
    is_deleted = reply.status().code() == kSessionLostError;
    if (is_deleted || (reply.ok() && reply->has_lost_locks)) MarkLost(session);
    if (reply.ok() && session_ == session) {
      expiry_ = send_time + lease_duration_;
      lease_changed_.NotifyAll();
    }
  }
}

void MetaSession::MarkLost(SessionId session) {
  if (session_ != session) return;
  session_ = 0;
  lease_changed_.NotifyAll();
}

}  // namespace stripeflow
