#pragma once

#include "protocol/shard_messages.h"
#include "redundancy/context.h"
#include "redundancy/window_plan.h"

// Stores the fragments of a shard that has an acting owner at delegates.
namespace stripeflow {

// Proposes a delegate among `candidates` for each of `keys`. It prefers one that leaves the
// fragment's group in distinct failure domains, so that the group need not be replaced.
std::vector<RelocationOrder> ChooseDelegates(EventLoop& loop, const WindowState& state,
                                             const std::vector<ServerId>& candidates,
                                             std::span<const FragmentKey> keys);

// The acting owner's side.
class RelocationService {
 public:
  explicit RelocationService(RedundancyContext& context);

 private:
  Task<Result<RelocateReply>> HandleRelocate(RelocateRequest request);
  Task<Result<Relocation>> RelocateFragment(FileId file, RelocationOrder order);

  RedundancyContext& context_;
  Semaphore permits_;
};

}  // namespace stripeflow
