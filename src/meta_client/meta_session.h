#pragma once

#include <optional>

#include "meta_client/meta_client.h"

namespace stripeflow {

// A client session, which owns locks and orphans and ends when its process stops renewing it. It
// is opened on first use. After it is lost, the next use opens a new one with another id.
class MetaSession {
 public:
  // `client` must outlive this object.
  explicit MetaSession(MetaClient& client);

  // Returns the id of the current session, for `orphan_session`.
  Task<Result<SessionId>> Open(TimePoint deadline);
  // Releases all locks and orphans. Without this call they are released when the lease expires.
  Task<Status> Close(TimePoint deadline);

  // The time until which the locks of `session` are certainly held. In the past if it is lost.
  TimePoint GetExpiry(SessionId session) const;
  // Returns a future expiry, after waiting for a renewal if necessary. kSessionLostError if the
  // session is lost.
  Task<Result<TimePoint>> WaitUntilValid(SessionId session, TimePoint deadline);

  // Locks or unlocks a range and returns the session that did; `lock.session` is ignored. Returns
  // EAGAIN on a conflict. Once sent, the request is repeated until it has an answer, even if the
  // task is cancelled or returns ETIMEDOUT, and later requests are applied after it.
  Task<Result<SessionId>> SetLock(FileId file, FileLock lock, TimePoint deadline,
                                  std::uint32_t uid = 0);
  // F_GETLK: returns a lock that conflicts with `lock`, if any.
  Task<Result<std::optional<FileLock>>> TestLock(FileId file, FileLock lock, TimePoint deadline);
  // Returns once `lock` had no conflict. It acquires nothing, so it can be cancelled at any time.
  // A blocking lock alternates SetLock and this call.
  Task<Status> WaitForLock(FileId file, FileLock lock, TimePoint deadline);

 private:
  Task<> RenewUntilLost(SessionId session);
  Task<Result<SessionId>> SendLock(FileId file, FileLock lock, std::uint32_t uid);
  void MarkLost(SessionId session);

  MetaClient& client_;
  EventLoop& loop_;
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
