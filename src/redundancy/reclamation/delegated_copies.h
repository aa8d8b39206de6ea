#pragma once

#include "protocol/peer_messages.h"
#include "redundancy/catch_up/catch_up.h"

namespace stripeflow {

// Frees the fragments that a delegate holds for other homes, once the homes allow it (I15).
class DelegatedCopies {
 public:
  DelegatedCopies(RedundancyContext& context, CatchUp& catch_up);

  // As a delegate: asks the homes about every copy in `file`, and returns whether any remains.
  // `is_rewritten` tells whether a client has sent this server a copy since the call began.
  Task<Result<bool>> ReleaseCopies(FileId file, Function<bool()> is_rewritten);

 private:
  Task<Result<KeyList>> HandleRelease(ReleaseRequest request);
  Task<Result<EmptyReply>> HandleFreeCopies(FreeCopiesRequest request);
  Task<Status> FreeCopies(FileId file, const std::vector<FragmentKey>& keys);

  RedundancyContext& context_;
  CatchUp& catch_up_;
};

}  // namespace stripeflow
