#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Cluster-wide advisory locks.
class LockManager {
 public:
  LockManager(OperationRunner& runner, SpaceLimiter& space)
      : runner_(runner), space_(space), lock_changed_(runner.loop()) {}

  Task<Result<LockReply>> SetLock(SetLockRequest request);
  Task<Result<TestLockReply>> TestLock(TestLockRequest request);
  // Removes all locks of `session` on `file`.
  Task<Status> ReleaseLocks(SessionId session, FileId file);

 private:
  OperationRunner& runner_;
  SpaceLimiter& space_;
  // Only for changes through this service. Waiters poll for those through the others.
  Condition lock_changed_;
};

}  // namespace stripeflow::meta
