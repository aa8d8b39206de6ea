#pragma once

#include "protocol/shard_messages.h"
#include "redundancy/context.h"
#include "redundancy/failover/copy_pacing.h"
#include "redundancy/space/reserve_keeper.h"

namespace stripeflow {

// Lists what `store` knows of the fragments of another home: the members of its groups, and its
// copies. Fills in `entries`, `max_span` and `next`.
Task<Result<ShardListing>> ListForeignFragments(RedundancyContext& context,
                                                const ShardQuery& query);

// Answers the acting owners of other shards.
class ShardService {
 public:
  // `on_copy` runs after a copy has committed.
  ShardService(RedundancyContext& context, ReserveKeeper& reserve,
               Function<void(FileId, const FragmentKey&)> on_copy);

 private:
  Task<Result<ListShardReply>> HandleList(ListShardRequest request);
  Task<Result<ShardListing>> AnswerQuery(const ShardQuery& query);
  Task<Result<StoreCopyReply>> HandleStoreCopy(StoreCopyRequest request);
  Task<Result<EmptyReply>> HandleMergeState(MergeStateRequest request);
  Task<Result<ReachabilityReply>> HandleReachability(ReachabilityRequest request);

  RedundancyContext& context_;
  DiskShareMeter disk_share_{context_};
  ReserveKeeper& reserve_;
  Function<void(FileId, const FragmentKey&)> on_copy_;
  // The first listing after a fence waits for the appends that were accepted before it.
  std::uint64_t drained_fence_count_ = 0;
  Semaphore copy_permits_;
};

}  // namespace stripeflow
