#pragma once

#include "base/function.h"

namespace stripeflow {

// Runs blocking work off an event loop. Jobs run concurrently and finish in any order. Destruction
// waits for the running jobs, drops the others and runs no further `on_done`.
class Executor {
 public:
  virtual ~Executor() = default;

  // Runs `work`, then `on_done` from the loop; neither inside the call. Both are destroyed on the
  // loop, after `work` has returned.
  virtual void Run(Callback work, Callback on_done) = 0;
};

}  // namespace stripeflow
