#pragma once

#include <map>
#include <set>

#include "meta/locks/lock_manager.h"
#include "meta/membership/lease_tracker.h"
#include "meta/namespace/directory_tree.h"

namespace stripeflow::meta {

// Client sessions. A session ends in one transaction; any service then releases its locks. Its
// process may only be paused or cut off, so its orphans and its lease stay until it is closed.
class SessionManager {
 public:
  // A session counts as closed once it has not been renewed for this long.
  static constexpr Duration kOrphanRetention = std::chrono::hours(24);

  SessionManager(OperationRunner& runner, const ClusterSettings& settings, DirectoryTree& tree,
                 LockManager& locks);

  Task<Result<OpenSessionReply>> Open(Operation& operation,
                                      const OpenSessionRequest& request) const;
  Task<Result<EmptyReply>> Close(CloseSessionRequest request);
  // Starts to end and clean up the sessions whose leases have expired.
  Task<Status> CheckLeases();
  Task<Result<SilentSessionList>> ListSilent(ListSilentSessionsRequest request) const;

 private:
  struct RetainedSession {
    ProcessIdentity owner;
    TimePoint check_time;  // When it was last found to have orphans.
  };

  // Does nothing if the session is open and its lease is not at `lease_revision`.
  Task<Status> EndSession(SessionId id, std::optional<Revision> lease_revision,
                          bool deletes_orphans);
  // Calls `release` for each of the session's files in `table`, until there are none.
  Task<Status> ReleaseAll(const Table& table, SessionId id, Function<Task<Status>(FileId)> release);
  Task<Status> ReleaseOrphan(SessionId id, FileId file);

  OperationRunner& runner_;
  std::uint32_t lease_duration_ms_;
  DirectoryTree& tree_;
  LockManager& locks_;
  LeaseTracker tracker_;
  std::set<SessionId> ending_sessions_;
  std::map<SessionId, RetainedSession> retained_sessions_;
  std::map<SessionId, ProcessIdentity> silent_sessions_;  // As of the last CheckLeases.
  TaskScope tasks_;
};

Task<Result<RenewSessionReply>> RenewSession(Operation& operation,
                                             const RenewSessionRequest& request);

}  // namespace stripeflow::meta
