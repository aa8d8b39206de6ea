#pragma once

#include <map>

#include "protocol/peer_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// With more servers than a default file has stripes, a scan after a crash leaves out the files that
// exclude the requester.
inline constexpr std::size_t kMaxOwnLookupServerCount = 64;

// Asks `peer` for a ScanReply without files. Needs a PendingRepair.
Task<Result<ScanReply>> FetchScanSummary(RedundancyContext& context, ServerId peer,
                                         Duration timeout);

// Answers the catch-up scans of peers.
class ScanService {
 public:
  explicit ScanService(RedundancyContext& context);

 private:
  Task<Result<ScanReply>> HandleScan(CallContext& call, ScanRequest request);
  // See ScanReply.
  Version GetForeignVersionLimit(const Dependency& requester);

  RedundancyContext& context_;
  std::map<ServerId, Incarnation> initial_incarnations_;  // In the view at this server's start.
  Semaphore permits_;
};

}  // namespace stripeflow
