#pragma once

#include <map>

#include "meta_client/channel_table.h"
#include "server/membership/membership.h"

namespace stripeflow {

// Stores this server's log position in other failure domains, as a commit record without marks.
class PositionReplicator {
 public:
  // Positions up to `initial_position` need no copy. `on_progress` runs when a position has risen.
  PositionReplicator(EventLoop& loop, Network& network, const Membership& membership,
                     const ServerOptions& options, LogPosition initial_position,
                     Callback on_progress);

  void RequestPosition(LogPosition position);
  void NoteViewChange();
  // With this server's own, as many domains have it as have a commit record.
  LogPosition replicated_position() const { return replicated_position_; }
  // Another domain has it. With only one other domain it also rises while that is silent, so that
  // one domain blocks no other.
  LogPosition single_copy_position() const { return single_copy_position_; }

 private:
  struct Peer {
    ServerId id = 0;
    DomainId domain = 0;
  };

  Task<> ReplicatePositions();
  // Sends the requested position to the first peers that are not overdue. Returns when the next
  // request becomes overdue.
  TimePoint StartRequests();
  Task<> SendToPeer(Peer peer);
  Task<Status> StorePosition(ServerId peer, LogPosition position);
  void RecordCopy(DomainId domain, LogPosition position);

  EventLoop& loop_;
  const Membership& membership_;
  const ServerId server_id_;
  const std::size_t copy_count_;
  Callback on_progress_;
  LogPosition requested_position_;
  LogPosition replicated_position_;
  LogPosition single_copy_position_;
  std::vector<Peer> peers_;  // The live ones of other domains, in the order of preference.
  std::size_t peer_domain_count_ = 0;
  std::map<DomainId, LogPosition> stored_positions_;
  std::map<ServerId, TimePoint> send_times_;  // Of the unanswered requests.
  Condition changed_;
  ChannelTable channels_;
  TaskScope tasks_;
};

}  // namespace stripeflow
