#pragma once

#include "protocol/purge_messages.h"
#include "redundancy/pass_service.h"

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
  PurgeService(RedundancyContext& context, PassService& passes);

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
};

}  // namespace stripeflow
