#pragma once

#include "redundancy/reconciler/window_pass.h"

namespace stripeflow {

// Runs the passes that coordinators hand to this server.
class PassWorker {
 public:
  // Called if the pass of a repair has kept a group that a later pass can free. No caller of a
  // repair has a job that would repeat it.
  using DeferralHandler = Function<void(FileId)>;

  PassWorker(RedundancyContext& context, DeferralHandler on_deferral);

 private:
  Task<Result<PassOutcome>> HandleRunPass(RunPassRequest request);
  // These continue a pass that has collected its window.
  Task<Result<PassOutcome>> Reconcile(WindowPass& pass, const ReconcileRequest& request);

  RedundancyContext& context_;
  DeferralHandler on_deferral_;
  Semaphore permits_;
};

}  // namespace stripeflow
