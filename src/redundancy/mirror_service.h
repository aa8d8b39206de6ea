#pragma once

#include "protocol/confirmation_messages.h"
#include "redundancy/change_tracker.h"

namespace stripeflow {

// A holder's side of ReadProtector.
class MirrorService {
 public:
  MirrorService(RedundancyContext& context, ChangeTracker& tracker);

 private:
  Task<Result<EmptyReply>> HandleFindGroup(FindGroupRequest request);
  Task<Result<EmptyReply>> HandleMirror(MirrorRequest request);

  RedundancyContext& context_;
  ChangeTracker& tracker_;
  Semaphore permits_;
};

}  // namespace stripeflow
