#pragma once

#include "redundancy/window_pass.h"

namespace stripeflow {

// Runs the passes that coordinators hand to this server.
class PassWorker {
 public:
  explicit PassWorker(RedundancyContext& context);

 private:
  Task<Result<PassOutcome>> HandleRunPass(RunPassRequest request);
  // These continue a pass that has collected its window.
  Task<Result<PassOutcome>> Reconcile(WindowPass& pass, const ReconcileRequest& request) const;

  RedundancyContext& context_;
  Semaphore permits_;
};

}  // namespace stripeflow
