#pragma once

#include "redundancy/peers/reply_budget.h"
#include "redundancy/repair/fragment_recovery.h"

namespace stripeflow {

// Serves single fragments and parity records to clients and peers, and reconstructs fragments as
// their holder. It answers during the catch-up: the data is immutable, and the caller
// verifies it against a descriptor from the home.
class FetchService {
 public:
  FetchService(RedundancyContext& context, FragmentRecovery& recovery);

 private:
  Task<Result<EmptyReply>> HandleFetchFragment(CallContext& call, FetchFragmentRequest request);
  // A group does not name the delegate of a member that was rebuilt. Returns `error` if there is
  // none.
  Task<Result<SharedBytes>> FetchFromDelegate(const FetchFragmentRequest& request, Status error);
  Task<Result<ParityGroup>> HandleFetchParity(CallContext& call, FetchParityRequest request);
  Task<Result<EmptyReply>> HandleReconstruct(CallContext& call, ReconstructRequest request);
  Task<Result<ByteVector>> ReconstructMember(FileId file, ParityGroup group, FragmentKey key,
                                             IoPriority priority);

  // Returns the verified parity `id`, which has `member`, from whichever server holds it.
  Task<Result<ByteVector>> FetchRow(FileId file, GroupId id, const Fragment& member,
                                    IoPriority priority);
  IoPriority GetDiskPriority(IoPriority priority, bool is_sequential) const;

  RedundancyContext& context_;
  FragmentRecovery& recovery_;
  // A kind of call that waits for another server never shares permits with the kind it waits for.
  ReplyBudget read_budget_;
  ReplyBudget parity_budget_;
  ReplyBudget recovery_budget_;
  ReplyBudget reconstruct_budget_;
  ReplyBudget forward_budget_;
};

}  // namespace stripeflow
