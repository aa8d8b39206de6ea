#pragma once

#include "redundancy/scrub/scrubber.h"

namespace stripeflow {

// After a start, scrubs the files that have data in a zeroed or outdated range of the log.
class ReplacedSegmentRepair {
 public:
  ReplacedSegmentRepair(RedundancyContext& context, Scrubber& scrubber);

  bool is_running() const { return task_.size() != 0; }

 private:
  TaskScope task_;
};

}  // namespace stripeflow
