#pragma once

#include "server/membership/membership.h"
#include "server/membership/position_replicator.h"

namespace stripeflow {

// Makes the log position durable outside the disk on demand: in etcd, or in other failure domains.
// The commit records of writes do that for themselves. Whatever else tells another process of the
// disk's records waits for it, so a disk that is rolled back is either found stale, or lacks
// nothing that anyone relies on (I11).
class PositionPublisher {
 public:
  // The first heartbeat publishes the position at the construction.
  PositionPublisher(MetaClient& meta, Network& network, const Store& store,
                    const Membership& membership, const ServerOptions& options,
                    Incarnation incarnation);

  // Waits until the store's position at the start is published, or returns kRetryError.
  Task<Status> WaitUntilPublished(TimePoint deadline);
  // The same for the acknowledgement of a write. With parity it needs etcd, because a start can do
  // without the peers that share no file with this server.
  Task<Status> WaitUntilWriteIsPublished(TimePoint deadline);
  void NoteViewChange() { replicator_.NoteViewChange(); }

 private:
  Task<Status> Publish(bool needs_etcd, TimePoint deadline);
  Task<> PublishInEtcd();
  LogPosition GetEtcdProgress() const;
  LogPosition GetPublishedPosition(bool needs_etcd) const;

  MetaClient& meta_;
  EventLoop& loop_;
  const Store& store_;
  const Membership& membership_;
  const ServerId server_id_;
  const Incarnation incarnation_;
  // Without parity, only a peer's record outlasts the rollback of both the disk and etcd.
  const bool needs_peer_;
  bool is_etcd_overdue_ = false;
  LogPosition requested_position_;
  LogPosition etcd_position_;
  Condition changed_;
  PositionReplicator replicator_;
  TaskScope tasks_;
};

}  // namespace stripeflow
