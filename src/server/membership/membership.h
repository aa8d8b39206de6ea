#pragma once

#include "meta_client/meta_client.h"
#include "server/events/file_event_applier.h"
#include "server/membership/lease.h"
#include "server/membership/snapshot_keeper.h"
#include "server/membership/witness_recorder.h"
#include "server/server_options.h"
#include "store/store.h"

namespace stripeflow {

// One incarnation's standing with the metadata service: its lease, its published progress and its
// view of the other servers.
class Membership {
 public:
  // `on_view` runs for each newer view, before the lease that came with it is usable. An acting
  // owner has no `snapshots`.
  Membership(MetaClient& meta, Store& store, FileEventApplier& events, SnapshotKeeper* snapshots,
             const ServerOptions& options, const RegisterReply& registration,
             Function<void(const ClusterView&)> on_view);

  Lease& lease() { return lease_; }
  const Lease& lease() const { return lease_; }
  const ClusterView& view() const { return view_; }
  // The highest log position that a heartbeat has published.
  LogPosition heartbeat_position() const { return heartbeat_position_; }
  // Whether the heartbeat after the last successful one has had no reply in the usual time.
  bool is_heartbeat_overdue() const { return is_heartbeat_overdue_; }
  Task<> WaitUntilHeartbeatIsOverdue();

  // Sends heartbeats until one succeeds. Fails only if this incarnation is superseded.
  Task<Status> RenewLease();
  // Renews the lease periodically, and returns the error that ends this incarnation.
  Task<Status> KeepLease();
  // Call it before the first answer. It ends the state in which a rebuilt shard needs no disk, and
  // fails like RenewLease.
  Task<Status> StartUsingDisk();
  Task<Status> FinishRepair();
  // Stores the evidence of the last changes to etcd, if it answers. Call it before Store::Close.
  Task<> RefreshWitness();
  // Publishes the end of the log. Call it after Store::Close.
  Task<Status> ShutDown(bool is_unfit);

 private:
  Task<Status> SendHeartbeat(bool is_recovered);
  // Returns false, without extending the lease, if a concurrent heartbeat has replaced the view
  // that the update in `reply` refers to.
  bool ApplyReply(HeartbeatReply reply, TimePoint send_time);
  // While replies are late, it keeps the rate of the renewals at one for each `interval`.
  Task<> ExtendLeaseWhileLate(Duration interval);
  Task<> SendExtension();
  HeartbeatRequest MakeHeartbeat(bool is_recovered) const;
  ServerProgress GetProgress() const;

  MetaClient& meta_;
  EventLoop& loop_;
  Store& store_;
  FileEventApplier& events_;
  SnapshotKeeper* const snapshots_;
  const ServerId server_id_;
  const Incarnation incarnation_;
  const LogPosition
      disk_position_;  // The last that the disk had published before this incarnation.
  const bool is_disk_stale_;
  ClusterView view_;
  Function<void(const ClusterView&)> on_view_;
  Lease lease_;
  LogPosition heartbeat_position_ = 0;
  bool is_heartbeat_overdue_ = false;
  Condition became_overdue_{loop_};
  Timer overdue_timer_{loop_};
  WitnessRecorder witness_;
  bool uses_disk_ = false;  // See HeartbeatRequest.
};

}  // namespace stripeflow
