#pragma once

#include <map>
#include <set>

#include "protocol/pin_messages.h"
#include "redundancy/catch_up/catch_up.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/reconciler/writer_fence.h"
#include "redundancy/repair/fragment_recovery.h"
#include "redundancy/unconfirmed_writes/regrouped_fragments.h"
#include "redundancy/unconfirmed_writes/regrouped_versions.h"
#include "redundancy/unconfirmed_writes/unconfirmed_fragments.h"

namespace stripeflow {

// This server's side of the reconciler's passes, as a home and as a holder.
class PassService {
 public:
  // Called after a pass has freed records at these offsets.
  using FreeHandler = Function<void(FileId, Extent)>;
  // Called for each trimmed copy, which may still have dead bytes.
  using CopyHandler = Function<void(FileId, const FragmentKey&)>;

  PassService(RedundancyContext& context, CatchUp& catch_up, const LateScan& late_scan,
              FragmentRecovery& recovery, UnconfirmedFragments& unconfirmed,
              WriterFence& writer_fence, FreeHandler on_free, CopyHandler on_copy);

  // Call right before appending a client's fragment. One that is resent after a restart of its home
  // is no longer fenced (see WindowFragment). Returns kRetryError while a pass is freeing it.
  Status AdmitFragment(FileId file, const FragmentKey& key);
  RegroupedFragments& regrouped_fragments() { return regrouped_fragments_; }
  WriterFence& writer_fence() { return writer_fence_; }

  // Refuses the further requests of the open passes that overlap `scope`.
  void EndPasses(FileId file, Extent scope);
  // Checks `token`, and refuses the groups that rely on incarnations before its dependencies.
  Status RaiseFences(const PassToken& token);
  // Appends before its first suspension. It keeps the fragments that were pinned after the pass was
  // opened, and then returns kFencedError.
  Task<Status> FreeRecords(FreeRequest request);

 private:
  struct OpenPass {
    std::uint64_t id = 0;
    Extent scope;
  };

  Task<Result<PinReply>> HandlePin(PinRequest request);
  Task<Result<Window>> HandleOpenWindow(OpenWindowRequest request);
  Task<Result<Window>> HandleExtendWindow(ExtendWindowRequest request);
  Task<Result<GroupPage>> HandleListGroups(ListGroupsRequest request);
  Task<Result<RepairFragmentsReply>> HandleRepair(RepairFragmentsRequest request);
  Task<Result<TrimReply>> HandleTrim(TrimRequest request);
  Task<Result<EmptyReply>> HandleBuildGroup(BuildGroupRequest request);
  Task<Result<EmptyReply>> HandleFree(FreeRequest request);

  Task<Status> ApplyTruncates(FileId file, Revision min_revision);
  void AddOpenPass(const PassToken& token, Extent scope);
  Status CheckToken(const PassToken& token) const;
  Task<Status> MarkAbsentGroups(const PassToken& token, LocalWindow& window);
  Version GetAbsenceVersion(std::uint64_t absence_id);
  Window MakeWindow(const PassToken& token, LocalWindow local, Version version_floor);
  Task<Result<Fragment>> StoreTrimmedCopy(const PassToken& token, const TrimOrder& order);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  const LateScan& late_scan_;
  FragmentRecovery& recovery_;
  UnconfirmedFragments& unconfirmed_;
  FreeHandler on_free_;
  CopyHandler on_copy_;
  // The latest passes of recently reconciled files, by the end of their disjoint scopes. A pass
  // whose entry is evicted fails.
  std::map<std::pair<FileId, std::uint64_t>, OpenPass> open_passes_;
  // By file and id: WriterFence::pin_count when the pass was opened.
  std::map<std::pair<FileId, std::uint64_t>, std::uint64_t> open_pass_ids_;
  RegroupedVersions regrouped_versions_;
  RegroupedFragments regrouped_fragments_;
  std::map<std::uint64_t, Version> absence_versions_;  // By PassToken::absence_id.
  // A rebuild has opened a pass here, unless it ended before this incarnation began.
  Version last_absence_version_ = context_.GetFirstVersion();
  WriterFence& writer_fence_;
  std::multiset<std::pair<FileId, FragmentKey>> freeing_keys_;  // Of earlier incarnations.
  Semaphore trim_permits_;
  Semaphore build_permits_;
};

}  // namespace stripeflow
