#pragma once

#include "redundancy/space/blocked_space_monitor.h"

namespace stripeflow {

// Tells a disk that is full of live data from one whose space is about to be freed, because a
// deletion has not arrived yet or overwritten data awaits a pass or an unavailable server.
class FullDiskCheck {
 public:
  FullDiskCheck(RedundancyContext& context, ChangeTracker& tracker)
      : context_(context), tracker_(tracker), blocked_space_(context, tracker) {}

  // See RedundancyManager::CheckDiskStaysFull.
  Status CheckDiskStaysFull(TimePoint start_time, TimePoint deadline);

 private:
  Task<Result<bool>> FindReclaimableSpace();

  RedundancyContext& context_;
  ChangeTracker& tracker_;
  BlockedSpaceMonitor blocked_space_;
  // The start of the latest search that found no reclaimable space.
  TimePoint full_time_ = TimePoint::min();
  TaskScope search_;
};

}  // namespace stripeflow
