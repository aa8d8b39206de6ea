#pragma once

#include "meta/operation.h"

namespace stripeflow::meta {

// Cluster-wide advisory locks. A file's locks are one value in the store.
class LockManager {
 public:
  explicit LockManager(OperationRunner& runner) : runner_(runner), lock_changed_(runner.loop()) {}

  Task<Result<LockReply>> SetLock(SetLockRequest request);
  Task<Result<LockReply>> TestLock(TestLockRequest request);
  // Removes all locks of `session` on `file`.
  Task<Status> ReleaseLocks(SessionId session, FileId file);

 private:
  OperationRunner& runner_;
  // Only for changes through this service. Waiters poll for those through the others.
  Condition lock_changed_;
};

}  // namespace stripeflow::meta
