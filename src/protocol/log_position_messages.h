#pragma once

#include "net/frame.h"
#include "protocol/fragment.h"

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

struct PeerPositionReply {
  LogPosition position = 0;  // The highest of the requester that the peer has received.
  // These describe the peer's own disk.
  Incarnation disk_incarnation = 0;
  bool has_lost_records = false;
  SF_FIELDS(position, disk_incarnation, has_lost_records)
};

// From a server that has just registered. The receiver answers also while it is starting, and from
// then on refuses commit records that name an earlier incarnation of the requester.
struct PeerPositionRequest {
  static constexpr MessageType kType = 110;
  using Reply = PeerPositionReply;
  Dependency requester;
  SF_FIELDS(requester)
};

// From a new server to the first ones of its cluster, which would otherwise know of too few peers
// until their next heartbeat.
struct RefreshViewRequest {
  static constexpr MessageType kType = 111;
  using Reply = EmptyReply;
  SF_FIELDS()
};

}  // namespace stripeflow
