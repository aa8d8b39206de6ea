#pragma once

#include <map>

#include "protocol/log_position_messages.h"
#include "protocol/meta_membership_messages.h"
#include "store/store.h"

namespace stripeflow {

// The log positions of other servers that commit records have named. Each position is either in
// the answer to a server's query, or refused.
class PeerPositionTable {
 public:
  PeerPositionTable(const Store& store, ServerId server_id)
      : store_(store), server_id_(server_id) {}

  Result<PeerPositionReply> HandleQuery(const PeerPositionRequest& request);
  // Returns the `positions` of incarnations that a query or `view` shows to be superseded.
  std::vector<ServerPosition> ListFencedPositions(const std::vector<ServerPosition>& positions,
                                                  const ClusterView& view) const;
  // Call it right after ListFencedPositions. Returns the record that the caller must append, unless
  // the disk has all `positions`.
  std::optional<PutPeerPositions> AddPositions(std::vector<ServerPosition> positions);

 private:
  struct Entry {
    Incarnation queried_incarnation = 0;
    LogPosition received_position = 0;  // Its record may not have committed yet.
  };

  const Store& store_;
  const ServerId server_id_;
  std::map<ServerId, Entry> entries_;
};

}  // namespace stripeflow
