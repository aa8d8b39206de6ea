#pragma once

#include <map>

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Measures the absence of each failed-over disk on the monotonic clock. The services add what they
// have measured to ShardRecord::absence_ns, so a restart of all of them loses at most a minute.
class RebuildTimer {
 public:
  RebuildTimer(const Clock& clock, Duration rebuild_delay)
      : clock_(clock), rebuild_delay_(rebuild_delay) {}

  // Call it periodically while shard `id` has an acting owner. `skips_delay` makes it due at once.
  Task<Result<EmptyReply>> StartRebuildIfDue(Operation& operation, ServerId id, bool skips_delay);

 private:
  // When this service first read these values.
  struct Observation {
    Incarnation disk_incarnation = 0;
    std::int64_t absence_ns = -1;
    TimePoint time;
  };

  const Clock& clock_;
  const Duration rebuild_delay_;
  std::map<ServerId, Observation> observations_;
};

}  // namespace stripeflow::meta
