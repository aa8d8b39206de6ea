#pragma once

#include "protocol/relay_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Makes calls for peers that cannot connect to each other. See PeerRouter.
class RelayService {
 public:
  explicit RelayService(RedundancyContext& context);

 private:
  Task<Result<RelayReply>> HandleRelay(CallContext& call, RelayRequest request);

  RedundancyContext& context_;
};

}  // namespace stripeflow
