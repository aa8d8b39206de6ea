#pragma once

#include "protocol/confirmation_messages.h"
#include "redundancy/reconciler/change_tracker.h"
#include "redundancy/reconciler/pass_service.h"
#include "redundancy/reconciler/start_versions.h"

namespace stripeflow {

// A holder's side of ReadProtector and FragmentRevoker.
class MirrorService {
 public:
  MirrorService(RedundancyContext& context, PassService& passes, ChangeTracker& tracker);

 private:
  Task<Result<FindGroupReply>> HandleFindGroup(FindGroupRequest request);
  Task<Result<EmptyReply>> HandleFreeRow(FreeRowRequest request);
  Task<Result<EmptyReply>> HandleMirror(MirrorRequest request);

  RedundancyContext& context_;
  PassService& passes_;
  ChangeTracker& tracker_;
  std::uint64_t fence_count_ = 0;  // Of the FindGroupRequests with `fences_groups`.
  StartVersions start_versions_{context_};
  Semaphore permits_;
};

}  // namespace stripeflow
