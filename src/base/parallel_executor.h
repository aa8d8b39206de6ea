#pragma once

#include <cstddef>

#include "base/function.h"

namespace stripeflow {

// Spreads the copies and checksums of one event loop over several threads (fork-join). The loop
// waits meanwhile, so its logic needs no locks. This base class has only the calling thread.
class ParallelExecutor {
 public:
  virtual ~ParallelExecutor() = default;

  // Whether Run uses other threads now, so that gathering work for it pays.
  virtual bool IsActive() { return false; }
  // Calls `run(0)` to `run(count - 1)` in any order, and returns when all have returned.
  virtual void Run(std::size_t count, const Function<void(std::size_t)>& run) {
    for (std::size_t index = 0; index < count; ++index) run(index);
  }
};

}  // namespace stripeflow
