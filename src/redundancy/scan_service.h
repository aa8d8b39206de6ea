#pragma once

#include "protocol/peer_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Answers the catch-up scans of peers.
class ScanService {
 public:
  explicit ScanService(RedundancyContext& context);

 private:
  Task<Result<ScanReply>> HandleScan(CallContext& call, ScanRequest request);

  RedundancyContext& context_;
  Semaphore permits_;
};

}  // namespace stripeflow
