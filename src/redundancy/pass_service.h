#pragma once

#include <map>

#include "redundancy/catch_up.h"
#include "redundancy/fragment_recovery.h"

namespace stripeflow {

// This server's side of the reconciler's passes, as a home and as a holder.
class PassService {
 public:
  PassService(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery);

 private:
  Task<Result<Window>> HandleOpenWindow(OpenWindowRequest request);
  Task<Result<GroupPage>> HandleListGroups(ListGroupsRequest request);
  Task<Result<RestoreReply>> HandleRestore(RestoreRequest request);
  Task<Result<TrimReply>> HandleTrim(TrimRequest request);
  Task<Result<EmptyReply>> HandleBuildGroup(BuildGroupRequest request);
  Task<Result<EmptyReply>> HandleFree(FreeRequest request);

  Status CheckToken(const PassToken& token) const;
  Task<Result<Fragment>> StoreTrimmedCopy(const PassToken& token, const TrimOrder& order);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  // The latest pass of recently reconciled files. A pass whose entry is evicted fails.
  std::map<FileId, Version> open_passes_;
  Semaphore trim_permits_;
  Semaphore build_permits_;
};

}  // namespace stripeflow
