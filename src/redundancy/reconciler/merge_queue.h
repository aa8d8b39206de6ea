#pragma once

#include <map>

#include "redundancy/context.h"

namespace stripeflow {

// The regions whose narrow groups a pass could merge. That reads much data and only saves parity,
// so it waits until the clients have long been idle or the disk is filling up.
class MergeQueue {
 public:
  // In quiet periods.
  static constexpr int kIdlePeriodCount = 60;

  explicit MergeQueue(RedundancyContext& context);

  // A full queue drops the region, which the sweep after the next start finds again.
  void AddRegion(FileId file, std::uint64_t region);
  // Whether a region that is added now would not wait.
  bool IsDue() const;

 private:
  Task<> Run();
  Task<Status> MergeRegion(FileId file, std::uint64_t region, TimePoint change_time);

  RedundancyContext& context_;
  const TimePoint start_time_;
  std::map<std::pair<FileId, std::uint64_t>, TimePoint> change_times_;
  TaskScope tasks_;
};

}  // namespace stripeflow
