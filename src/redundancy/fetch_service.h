#pragma once

#include <memory>

#include "redundancy/fragment_recovery.h"

namespace stripeflow {

// Serves single fragments and parity records to clients and peers, and reconstructs fragments as
// their holder. It answers while the disk is unproven: the data is immutable, and the caller
// verifies it against a descriptor from the home.
class FetchService {
 public:
  FetchService(RedundancyContext& context, FragmentRecovery& recovery);

 private:
  // Bounds the buffers of one kind of call, from its disk read until the socket has taken its
  // reply. A kind that waits for another server never shares permits with the kind that it waits
  // for.
  class ReplyBudget {
   public:
    ReplyBudget(EventLoop& loop, std::size_t permit_count);
    // The reference can outlive this object. EBUSY if `session` is not reading its replies.
    Task<Result<std::shared_ptr<void>>> Acquire(const Session& session, IoPriority priority);

   private:
    std::shared_ptr<Semaphore> foreground_permits_;
    std::shared_ptr<Semaphore> background_permits_;
  };

  Task<Result<EmptyReply>> HandleFetchFragment(CallContext& call, FetchFragmentRequest request);
  Task<Result<ParityGroup>> HandleFetchParity(CallContext& call, FetchParityRequest request);
  Task<Result<EmptyReply>> HandleReconstruct(CallContext& call, ReconstructRequest request);
  Task<Result<ByteVector>> ReconstructMember(FileId file, ParityGroup group, FragmentKey key,
                                             IoPriority priority);

  IoPriority GetDiskPriority(IoPriority priority, bool is_sequential) const;

  RedundancyContext& context_;
  FragmentRecovery& recovery_;
  ReplyBudget peer_read_budget_;
  ReplyBudget client_read_budget_;
  ReplyBudget recovery_budget_;
  ReplyBudget reconstruct_budget_;
};

}  // namespace stripeflow
