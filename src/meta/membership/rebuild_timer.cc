#include "meta/membership/rebuild_timer.h"

#include "meta/membership/shard_moves.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kSaveInterval = 1min;
// A larger value is the Unix time of the failover, which release 0.4.0 stored.
constexpr Duration kMaxAbsence = std::chrono::years(30);

}  // namespace

Task<Result<EmptyReply>> RebuildTimer::StartRebuildIfDue(Operation& operation, ServerId id,
                                                         bool skips_delay) {
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
  ShardRecord& shard = stored.value;
  if (shard.state.acting_owner == kNoServer || shard.state.is_rebuild_due) co_return EmptyReply();
  const TimePoint now = clock_.Now();
  Observation& observation = observations_[id];
  if (observation.disk_incarnation != shard.disk_incarnation ||
      observation.absence_ns != shard.absence_ns) {
    observation = {shard.disk_incarnation, shard.absence_ns, now};
  }
  if (Duration(shard.absence_ns) > kMaxAbsence) shard.absence_ns = 0;
  const Duration unsaved_time = now - observation.time;
  shard.absence_ns += unsaved_time.count();
  if (skips_delay || shard.state.is_evacuating || Duration(shard.absence_ns) >= rebuild_delay_) {
    shard.state.is_rebuild_due = true;
    WriteShard(operation, id, shard);
  } else if (unsaved_time >= kSaveInterval) {
    operation.Write(kShards.GetKey(id), shard);  // The view does not change.
  }
  co_return EmptyReply();
}

}  // namespace stripeflow::meta
