#pragma once

#include <functional>
#include <optional>
#include <set>

#include "meta_client/meta_client.h"

namespace stripeflow {

// A client session, which owns locks and orphans. It is opened on first use, and loses its
// locks when its process stops renewing it. The next use then opens a new one with another id, and
// the lost one is renewed until Close, since it may have orphans.
class MetaSession {
 public:
  // `client` must outlive this object.
  // The session answers no SessionProbe while `may_answer_probe`, if set, returns false.
  explicit MetaSession(MetaClient& client, ProcessIdentity owner = {},
                       std::function<bool()> may_answer_probe = nullptr);

  // Returns the id of the current session, for `orphan_session`.
  Task<Result<SessionId>> Open(TimePoint deadline);
  // Releases all locks and orphans, also those of lost sessions. It may be repeated after a
  // failure.
  Task<Status> Close(TimePoint deadline);

  // The time until which the locks of `session` are certainly held. In the past if it is lost.
  TimePoint GetExpiry(SessionId session) const;
  // Returns a future expiry, after waiting for a renewal if necessary. kSessionLostError if the
  // session is lost.
  Task<Result<TimePoint>> WaitUntilValid(SessionId session, TimePoint deadline);
  // Call it when a request of `session` has returned kSessionLostError.
  void MarkLost(SessionId session);

  // Locks or unlocks a range and returns the session that did; `lock.session` is ignored. Returns
  // EAGAIN on a conflict. Once sent, the request is repeated until it has an answer, even if the
  // task is cancelled or returns ETIMEDOUT, and later requests are applied after it.
  Task<Result<SessionId>> SetLock(FileId file, FileLock lock, TimePoint deadline,
                                  std::uint32_t uid = 0);
  // F_GETLK: returns a lock that conflicts with `lock`, if any. For a shared lock, it may wait
  // until the holder answers a SessionProbe or its lease expires, even beyond `deadline`.
  Task<Result<std::optional<FileLock>>> TestLock(FileId file, FileLock lock, TimePoint deadline);
  // Returns once `lock` had no conflict. It acquires nothing, so it can be cancelled at any time.
  // A blocking lock alternates SetLock and this call.
  Task<Status> WaitForLock(FileId file, FileLock lock, TimePoint deadline);

 private:
  Task<> RenewUntilClosed(SessionId session);
  Task<Result<SessionId>> SendLock(FileId file, FileLock lock, std::uint32_t uid);

  MetaClient& client_;
  EventLoop& loop_;
  ProcessIdentity owner_;
  std::function<bool()> may_answer_probe_;
  std::set<SessionId> renewed_sessions_;
  std::set<SessionId> closing_sessions_;
  SessionId session_ = 0;
  Duration lease_duration_{};
  TimePoint expiry_;
  std::uint64_t last_sequence_ = 0;
  Semaphore open_mutex_;
  Semaphore lock_mutex_;
  Condition lease_changed_;
  TaskScope tasks_;
};

}  // namespace stripeflow
