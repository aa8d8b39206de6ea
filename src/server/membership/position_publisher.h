#pragma once

#include "meta_client/channel_table.h"
#include "protocol/log_position_messages.h"
#include "server/membership/membership.h"
#include "server/membership/position_replicator.h"

namespace stripeflow {

// While it exists, the store commits a batch only once its position is durable outside the disk: in
// etcd or, while the metadata service does not answer, on its PositionPeers. A disk that is
// rolled back is therefore either found stale, or lacks nothing that was ever visible (I11).
// Without parity, the commit also waits for a PositionReplicator.
class PositionPublisher {
 public:
  PositionPublisher(MetaClient& meta, Network& network, Store& store, const Membership& membership,
                    const ServerOptions& options, Incarnation incarnation);
  // The server must have stopped answering.
  ~PositionPublisher() { store_.SetFlushHandler(nullptr); }

  // Whether flushed batches wait for their publication.
  bool is_pending() const { return GetCommitPosition() < flushed_position_; }
  void NoteViewChange();

 private:
  Task<> PublishInEtcd();
  // After a delay, confirms each position once enough peers of each of `lists` have stored it.
  Task<> PublishOnPeers(std::array<std::vector<PositionPeer>, 2> lists);
  Task<> SendToPeer(PositionPeer peer, LogPosition position);
  void ConfirmPosition(LogPosition position);
  LogPosition GetCommitPosition() const;

  MetaClient& meta_;
  EventLoop& loop_;
  Store& store_;
  const Membership& membership_;
  const ServerId server_id_;
  const Incarnation incarnation_;
  const Duration call_timeout_;
  Duration last_latency_{};  // Of a call to the metadata service.
  LogPosition flushed_position_ = 0;
  LogPosition confirmed_position_ = 0;
  Condition changed_;
  ChannelTable channels_;
  std::optional<PositionReplicator> replicator_;
  TaskScope tasks_;
};

}  // namespace stripeflow
