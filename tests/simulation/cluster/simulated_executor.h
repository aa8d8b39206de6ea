#pragma once

#include "base/event_loop.h"
#include "base/parallel_executor.h"

namespace stripeflow::simulation {

// Stands in for a client's helper threads, which come and go at any time.
class SimulatedExecutor final : public ParallelExecutor {
 public:
  SimulatedExecutor(EventLoop& loop, bool has_helpers) : loop_(loop), has_helpers_(has_helpers) {}

  bool IsActive() override { return has_helpers_ && loop_.GenerateRandom() % 8 != 0; }

 private:
  EventLoop& loop_;
  const bool has_helpers_;
};

}  // namespace stripeflow::simulation
