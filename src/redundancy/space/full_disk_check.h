#pragma once

#include "redundancy/reconciler/change_tracker.h"

namespace stripeflow {

// Tells a disk that is full of live data from one whose space is about to be freed, because a
// deletion has not arrived yet or overwritten data awaits a pass.
class FullDiskCheck {
 public:
  FullDiskCheck(RedundancyContext& context, ChangeTracker& tracker)
      : context_(context), tracker_(tracker) {}

  // See RedundancyManager::CheckDiskStaysFull.
  Status CheckDiskStaysFull(TimePoint start_time, TimePoint deadline);

 private:
  Task<Result<bool>> FindReclaimableSpace();

  RedundancyContext& context_;
  ChangeTracker& tracker_;
  // The start of the latest search that found no reclaimable space.
  TimePoint full_time_ = TimePoint::min();
  TaskScope search_;
};

}  // namespace stripeflow
