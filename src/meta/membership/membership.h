#pragma once

#include <map>

#include "meta/events/event_log.h"
#include "meta/membership/crash_loop_tracker.h"
#include "meta/membership/guarantees.h"
#include "meta/membership/lease_tracker.h"
#include "meta/membership/marker_tracker.h"
#include "meta/membership/rebuild_timer.h"
#include "meta/membership/view_cache.h"
#include "meta/restore/rollback_guard.h"

namespace stripeflow::meta {

// The leases and states of the storage servers.
class Membership {
 public:
  // The writes of `runner` must pass through `markers`.
  Membership(OperationRunner& runner, MarkerTracker& markers, ViewCache& views, EventLog& events,
             RollbackGuard& guard, Network& network, const Credentials& credentials,
             Duration rebuild_delay);

  Task<Result<RegisterReply>> Register(RegisterRequest request);
  // `connection_id` identifies the connection on which the request arrived.
  Task<Result<HeartbeatReply>> HandleHeartbeat(std::uint64_t connection_id,
                                               HeartbeatRequest request);
  // A server whose last heartbeat used this connection has probably died, so it stops being live.
  Task<Status> HandleDisconnect(std::uint64_t connection_id);
  Task<Result<ProgressBarrierReply>> CreateProgressBarrier(ServerId requester);
  // Marks silent servers as not live, and later as expired, and starts the rebuilds that are due.
  Task<Status> CheckLeases();

 private:
  struct Renewal {
    ServerId server = 0;
    Revision revision = 0;
  };
  struct Connection {
    Renewal last_renewal;
    std::size_t heartbeat_count = 0;  // In progress.
  };

  Task<Result<RegisterReply>> TryRegister(Operation& operation, const RegisterRequest& request);
  // kMetaUnavailableError while CrashLoopTracker delays the return of the disk.
  Task<Status> CheckMayReturn(Operation& operation, const RegisterRequest& request);
  Task<Result<HeartbeatReply>> TryHeartbeat(Operation& operation, const HeartbeatRequest& request);
  Task<Result<HeartbeatReply>> CommitHeartbeat(std::uint64_t connection_id,
                                               const HeartbeatRequest& request);
  // Heartbeats that start together share their transactions.
  Task<> WaitForHeartbeatRound();
  // Returns those of the `silent` leases that no guarantor extends any more.
  Task<std::vector<Renewal>> RevokeShortLeases(const ClusterView& view,
                                               std::vector<Renewal> silent);
  Task<Status> StartRebuild(ServerId id);
  // Does nothing if the server has renewed its lease since `renewal`.
  Task<Status> MarkDown(Renewal renewal, bool is_expired);

  OperationRunner& runner_;
  MarkerTracker& markers_;
  ViewCache& views_;
  EventLog& events_;
  RollbackGuard& guard_;
  GuaranteeRevoker revoker_;
  RebuildTimer rebuild_timer_;
  CrashLoopTracker crash_loops_;
  LeaseTracker tracker_;
  TimePoint round_time_;  // Of the latest round of heartbeats, which may be in the future.
  std::map<std::uint64_t, Connection> connections_;  // By id.
};

Task<Result<EmptyReply>> ShutDownServer(Operation& operation, const ShutDownRequest& request);
Task<Result<EmptyReply>> SetDraining(ViewCache& views, Operation& operation,
                                     const SetDrainingRequest& request);
Task<Result<EmptyReply>> ReportSpace(Operation& operation, const ReportSpaceRequest& request);
Task<Result<EmptyReply>> RemoveServer(Operation& operation, const RemoveServerRequest& request);

}  // namespace stripeflow::meta
