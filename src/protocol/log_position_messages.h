#pragma once

#include "net/frame.h"
#include "protocol/file_state.h"

// The records of a disk's log position outside that disk. They distinguish a rollback from a crash.
namespace stripeflow {

inline constexpr std::size_t kMaxPositionPeerCount = 7;

// How many of `peer_count` PositionPeers may lack a position. A start needs one answer more.
inline std::size_t GetSkippablePeerCount(std::size_t peer_count) { return peer_count >= 5 ? 1 : 0; }

struct PositionPeer {
  ServerId server = 0;
  Incarnation incarnation = 0;
  std::uint64_t disk_id = 0;  // Set by the metadata service.
  SF_FIELDS(server, incarnation, disk_id)
  bool operator==(const PositionPeer&) const = default;
};

struct PublishPositionReply {
  Revision revision = 0;
  // A peer has registered again, so its disk is unknown and the earlier PositionPeers stay.
  bool has_outdated_peer = false;
  SF_FIELDS(revision, has_outdated_peer)
};

// To the metadata service. The server's next registration is stale if its log ends before
// `position`. kSupersededError if `incarnation` is not the latest.
struct PublishPositionRequest {
  static constexpr MessageType kType = 183;
  using Reply = PublishPositionReply;
  ServerId server = 0;
  Incarnation incarnation = 0;
  LogPosition position = 0;
  // From the reply to this incarnation's previous request, or 0. It saves a read from etcd.
  Revision previous_revision = 0;
  // Unless it is 0, `peers` replace the server's PositionPeers of an earlier view.
  Revision view_revision = 0;
  std::vector<PositionPeer> peers;
  SF_FIELDS(server, incarnation, position, previous_revision, view_revision, peers)
};

// The disks that have the positions of a server which are acknowledged and not in etcd.
struct PositionPeers {
  Revision view_revision = 0;
  std::vector<PositionPeer> peers;
  SF_FIELDS(view_revision, peers)
};

// To the metadata service.
struct GetPositionPeersRequest {
  static constexpr MessageType kType = 184;
  using Reply = PositionPeers;
  ServerId server = 0;
  SF_FIELDS(server)
};

struct PeerPositionReply {
  LogPosition position = 0;  // The highest that the peer has received for the disk.
  // Of the peer's own disk.
  std::uint64_t disk_id = 0;
  Incarnation disk_incarnation = 0;
  SF_FIELDS(position, disk_id, disk_incarnation)
};

// To another storage server, which replies once `position` is durable there. 0 only queries.
struct PeerPositionRequest {
  static constexpr MessageType kType = 110;
  using Reply = PeerPositionReply;
  std::uint64_t disk_id = 0;
  LogPosition position = 0;
  SF_FIELDS(disk_id, position)
};

// From a new server to the first ones of its cluster, which would otherwise know of too few peers
// until their next heartbeat.
struct RefreshViewRequest {
  static constexpr MessageType kType = 111;
  using Reply = EmptyReply;
  SF_FIELDS()
};

}  // namespace stripeflow
