#pragma once

#include <map>
#include <set>

#include "protocol/pin_messages.h"
#include "redundancy/catch_up.h"
#include "redundancy/fragment_recovery.h"
#include "redundancy/fragment_window.h"
#include "redundancy/writer_fence.h"

namespace stripeflow {

// This server's side of the reconciler's passes, as a home and as a holder.
class PassService {
 public:
  PassService(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery);

  // Call right before appending a client's fragment. One that is resent after a restart of its home
  // is no longer fenced (see WindowFragment). Returns kRetryError while a pass is freeing it.
  Status AdmitFragment(FileId file, const FragmentKey& key);
  const WriterFence& writer_fence() const { return writer_fence_; }

 private:
  Task<Result<PinReply>> HandlePin(PinRequest request);
  Task<Result<Window>> HandleOpenWindow(OpenWindowRequest request);
  Task<Result<Window>> HandleExtendWindow(ExtendWindowRequest request);
  Task<Result<GroupPage>> HandleListGroups(ListGroupsRequest request);
  Task<Result<RestoreReply>> HandleRestore(RestoreRequest request);
  Task<Result<TrimReply>> HandleTrim(TrimRequest request);
  Task<Result<EmptyReply>> HandleBuildGroup(BuildGroupRequest request);
  Task<Result<EmptyReply>> HandleFree(FreeRequest request);

  Status CheckToken(const PassToken& token) const;
  Window MakeWindow(FileId file, LocalWindow local, Version version_floor) const;
  void PinVersion(FileId file, Version version);
  std::uint64_t GetSpareBytes() const;
  Task<Result<Fragment>> StoreTrimmedCopy(const PassToken& token, const TrimOrder& order);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  // The latest pass of recently reconciled files. A pass whose entry is evicted fails.
  std::map<FileId, Version> open_passes_;
  WriterFence writer_fence_;
  std::multiset<std::pair<FileId, FragmentKey>> freeing_keys_;  // Of earlier incarnations.
  Semaphore trim_permits_;
  Semaphore build_permits_;
};

}  // namespace stripeflow
