#pragma once

#include "protocol/confirmation_messages.h"
#include "redundancy/change_tracker.h"
#include "redundancy/pass_service.h"

namespace stripeflow {

// A holder's side of ReadProtector and FragmentRevoker.
class MirrorService {
 public:
  MirrorService(RedundancyContext& context, PassService& passes, ChangeTracker& tracker);

 private:
  Task<Result<FindGroupReply>> HandleFindGroup(FindGroupRequest request);
  Task<Result<EmptyReply>> HandleMirror(MirrorRequest request);

  RedundancyContext& context_;
  PassService& passes_;
  ChangeTracker& tracker_;
  std::uint64_t fence_count_ = 0;  // Of the FindGroupRequests with `fences_groups`.
  Semaphore permits_;
};

}  // namespace stripeflow
