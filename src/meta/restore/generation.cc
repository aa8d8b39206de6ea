#include "meta/restore/generation.h"

#include "etcd/rollback_record.h"

namespace stripeflow::meta {
namespace {

// GetMinPermissionVersion would overflow above it.
constexpr std::uint64_t kMaxGeneration = std::uint64_t{1} << 54;
// Exceeds the revisions and the file ids that a history issues beyond a backup: 2^28 blocks of ids.
constexpr std::uint64_t kGenerationGap = std::uint64_t{1} << 42;

}  // namespace

std::uint64_t ChooseGeneration(std::uint64_t base, std::uint64_t random_value) {
  return base + kGenerationGap + static_cast<std::uint32_t>(random_value);
}

Task<Status> WriteGeneration(Operation& operation, std::uint64_t generation,
                             std::int64_t rollback_time_ns) {
  SF_CO_ASSIGN_OR_RETURN(const auto earlier, co_await operation.Read<RestoreRecord>(kRestoreKey));
  operation.Write(kRollbackKey, RollbackRecord{generation, "", rollback_time_ns});
  operation.Write(kRevisionFloors.GetKey(generation), Marker());
  operation.Write(kRestoreKey, RestoreRecord{.generation = generation,
                                             .is_pending = true,
                                             .retained_ids = earlier.value.retained_ids});
  operation.Write(kMembershipKey, Marker());
  co_return Status();
}

Task<Status> RaiseGenerationAbove(Operation& operation, std::uint64_t generation,
                                  EtcdWitness witness) {
  const std::uint64_t reported = std::max(witness.generation, witness.last_change.generation);
  // An equal one shows a rollback of etcd to the time of this restore, which the guard reports.
  if (reported == generation) co_return Status();
  if (reported >= kMaxGeneration - 2 * kGenerationGap)
    co_return MakeError(EINVAL, "generation={} has no successor", reported);
  if (reported + kGenerationGap <= generation) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<RollbackRecord>(kRollbackKey));
  co_return co_await WriteGeneration(operation, ChooseGeneration(reported, generation),
                                     stored.value.unix_time_ns);
}

}  // namespace stripeflow::meta
