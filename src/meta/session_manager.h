#pragma once

#include <set>

#include "meta/directory_tree.h"
#include "meta/lease_tracker.h"
#include "meta/lock_manager.h"

namespace stripeflow::meta {

// Client sessions. A session ends in one transaction; any service then releases its locks and
// orphans, and last deletes its lease.
class SessionManager {
 public:
  SessionManager(OperationRunner& runner, const ClusterSettings& settings, DirectoryTree& tree,
                 LockManager& locks);

  Task<Result<OpenSessionReply>> Open(Operation& operation,
                                      const OpenSessionRequest& request) const;
  Task<Result<EmptyReply>> Close(CloseSessionRequest request);
  // Starts to end and clean up the sessions whose leases have expired.
  Task<Status> CheckLeases();

 private:
  // Does nothing if the session is open and its lease is not at `lease_revision`.
  Task<Status> EndSession(SessionId id, std::optional<Revision> lease_revision);
  // Calls `release` for each of the session's files in `table`, until there are none.
  Task<Status> ReleaseAll(const Table& table, SessionId id, Function<Task<Status>(FileId)> release);
  Task<Status> ReleaseOrphan(SessionId id, FileId file);

  OperationRunner& runner_;
  std::uint32_t lease_duration_ms_;
  DirectoryTree& tree_;
  LockManager& locks_;
  LeaseTracker tracker_;
  std::set<SessionId> ending_sessions_;
  TaskScope tasks_;
};

Task<Result<EmptyReply>> RenewSession(Operation& operation, const RenewSessionRequest& request);

}  // namespace stripeflow::meta
