#pragma once

#include "protocol/peer_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Answers the catch-up scans of peers, and maintains Variable::kStablePosition, which limits the
// scan after an unclean shutdown to recently written files. A record of this server before that
// position belongs to a write whose other records are all before their servers' published
// positions.
class ScanService {
 public:
  explicit ScanService(RedundancyContext& context);

 private:
  Task<Result<ScanReply>> HandleScan(ScanRequest request);
  Task<> AdvanceStablePosition();
  Task<bool> AreAllServersCurrent();

  RedundancyContext& context_;
  Semaphore permits_;
  TaskScope tasks_;
};

}  // namespace stripeflow
