#pragma once

#include "redundancy/space/peer_space.h"

namespace stripeflow {

// Maintains this server's ServerInfo::is_short_of_space and capacity_bytes.
class SpaceReporter {
 public:
  SpaceReporter(RedundancyContext& context, PeerSpace& peer_space);

 private:
  Task<> Run();
  // Sends a report if the view lacks the shortage or the capacity.
  Task<> ReportChanges(const ServerInfo& self, bool is_short_of_space);

  RedundancyContext& context_;
  PeerSpace& peer_space_;
  TaskScope tasks_;
};

}  // namespace stripeflow
