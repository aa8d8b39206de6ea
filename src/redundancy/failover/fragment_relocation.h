#pragma once

#include "protocol/shard_messages.h"
#include "redundancy/context.h"
#include "redundancy/failover/copy_pacing.h"
#include "redundancy/reconciler/window_plan.h"
#include "redundancy/weighted_semaphore.h"

// Stores the fragments of a shard that has an acting owner, or a full disk, at delegates.
namespace stripeflow {

// The probability of each server is proportional to its free space, so that they fill up together.
ServerId ChooseByFreeSpace(EventLoop& loop, const std::vector<ServerId>& servers,
                           const std::map<ServerId, std::uint64_t>& spare_bytes);

// Proposes a delegate among `candidates` for each of `keys`. It prefers one that has spare
// bytes and leaves the fragment's group in distinct failure domains, so that the group need not be
// replaced.
std::vector<RelocationOrder> ChooseDelegates(EventLoop& loop, const WindowState& state,
                                             const std::vector<ServerId>& candidates,
                                             std::span<const FragmentKey> keys);

// The home's side.
class RelocationService {
 public:
  explicit RelocationService(RedundancyContext& context);

 private:
  Task<Result<RelocateReply>> HandleRelocate(RelocateRequest request);
  Task<Result<Relocation>> RelocateFragment(FileId file, RelocationOrder order);
  // A home with a disk moves only what is at a delegate.
  Status CheckMovable(FileId file, const std::optional<StoredFragment>& stored) const;
  Task<Status> VerifyCopy(FileId file, const FragmentEntry& entry);
  Task<Status> StoreCopy(FileId file, const Fragment& fragment, ServerId delegate);
  std::size_t GetCopyLimit() const;

  RedundancyContext& context_;
  Semaphore verification_permits_;
  CopyWindow window_{context_.peers};
  WeightedSemaphore copy_permits_;
  std::size_t order_count_ = 0;  // Of the unfinished calls.
  Duration copy_duration_{};     // A moving average.
};

}  // namespace stripeflow
