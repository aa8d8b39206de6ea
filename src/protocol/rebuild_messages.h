#pragma once

#include "protocol/peer_messages.h"

namespace stripeflow {

// Has an acting owner start the rebuild of its shard before the end of the rebuild delay.
struct StartRebuildRequest {
  static constexpr MessageType kType = 117;
  using Reply = EmptyReply;
  Incarnation incarnation = 0;  // Of the acting owner. Any other one ignores the request.
  SF_FIELDS(incarnation)
};

}  // namespace stripeflow
