#pragma once

#include "net/frame.h"
#include "protocol/file_state.h"

// The records of a disk's log position outside that disk. They distinguish a rollback from a crash.
namespace stripeflow {

struct PublishPositionReply {
  Revision revision = 0;
  SF_FIELDS(revision)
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
  SF_FIELDS(server, incarnation, position, previous_revision)
};

// A server sends its positions to this many peers while the metadata service does not answer.
inline constexpr std::size_t kPositionPeerCount = 3;

struct PeerPositionReply {
  LogPosition position = 0;  // The highest that the peer has received for the disk.
  SF_FIELDS(position)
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
