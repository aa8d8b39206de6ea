#pragma once

#include <map>

#include "net/channel.h"
#include "server/membership/membership.h"

namespace stripeflow {

// Stores each log position on the disk of a server in another domain. Without parity, that is the
// only record of a write that outlasts the rollback of both its disk and etcd (docs/restore.md).
class PositionReplicator {
 public:
  // `on_progress` runs when replicated_position has risen.
  PositionReplicator(EventLoop& loop, Network& network, const Store& store,
                     const Membership& membership, const ServerOptions& options,
                     Callback on_progress);

  void NoteFlush(LogPosition position);
  void NoteViewChange();
  // It also rises if no peer can store the position, so that one domain blocks no other.
  LogPosition replicated_position() const { return replicated_position_; }

 private:
  Task<> ReplicatePositions();
  Task<> ReplicatePosition(LogPosition position);
  Task<> SendToPeer(ServerId peer);
  Task<Status> StorePosition(ServerId peer, LogPosition position);
  void RaisePosition(LogPosition position);

  EventLoop& loop_;
  Network& network_;
  const SecretKey cluster_key_;
  const Membership& membership_;
  const ServerId server_id_;
  const std::uint64_t disk_id_;
  Callback on_progress_;
  LogPosition flushed_position_;
  LogPosition replicated_position_;
  std::vector<ServerId> peers_;  // The live ones of other domains, the preferred one first.
  std::size_t peer_domain_count_ = 0;
  std::map<ServerId, TimePoint> send_times_;  // Of the unanswered requests.
  Condition changed_;
  // Without a server id, which would refuse a peer that is starting and waits for this server.
  std::map<ServerId, std::unique_ptr<Channel>> channels_;
  TaskScope tasks_;
};

}  // namespace stripeflow
