#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// Reports this server's free space, from which its ServerInfo::placement_weight is computed.
class FreeSpaceReporter {
 public:
  explicit FreeSpaceReporter(RedundancyContext& context);

 private:
  Task<> Run();

  RedundancyContext& context_;
  TaskScope tasks_;
};

}  // namespace stripeflow
