#pragma once

#include "protocol/purge_messages.h"
#include "redundancy/reconciler/pass_service.h"

// Frees what a truncate hides without moving descriptors: each server finds the dead records in its
// own index. Only the members of groups that also have live members are exchanged, and stay for the
// ordinary passes. See specs/truncate_purge.pml.
namespace stripeflow {

// The coordinator's side. It ends every other pass over the file.
Task<Status> PurgeTruncated(RedundancyContext& context, const Layout& layout,
                            const PurgeRequest& request);

// Each server's side, as a holder and as a home.
class PurgeService {
 public:
  // Whether a writer has sent the group again so recently that its members may still be pinned.
  using ResentPredicate = Function<bool(FileId, const ParityGroup&)>;

  PurgeService(RedundancyContext& context, PassService& passes, ResentPredicate is_recently_resent);

 private:
  Task<Result<PurgeGroupsReply>> HandlePurgeGroups(PurgeGroupsRequest request);
  Task<Result<PurgeFragmentsReply>> HandlePurgeFragments(PurgeFragmentsRequest request);
  // These free one page, and advance `reply`.
  Task<Status> PurgeGroupPage(const PassToken& token, const FileState& state,
                              PurgeGroupsReply& reply);
  Task<Status> PurgeFragmentPage(const PurgeFragmentsRequest& request, const FileState& state,
                                 PurgeFragmentsReply& reply);

  RedundancyContext& context_;
  PassService& passes_;
  ResentPredicate is_recently_resent_;
};

}  // namespace stripeflow
