#include "meta/membership/lease_renewal.h"

namespace stripeflow::meta {
namespace {

void AddLeaseExtension(Transaction& transaction, const std::string& key, Revision min_revision) {
  transaction.comparisons.push_back(
      {key, std::max<Revision>(min_revision, 1), /*is_lower_bound=*/true});
  transaction.puts.push_back({.key = key, .keeps_value = true});
}

}  // namespace

void WriteLease(Operation& operation, ServerId id, const Stored<ServerProgress>& stored,
                const ServerProgress& progress) {
  const std::string key = kServerLeases.GetKey(id);
  std::string stored_value = EncodeValue(stored.value);
  if (!stored.exists()) {
    operation.Watch(key, 0);
  } else if (EncodeValue(progress) == stored_value) {
    return AddLeaseExtension(operation.transaction(), key, stored.revision);
  } else {
    std::vector<Comparison>& comparisons = operation.transaction().comparisons;
    comparisons.push_back({key, stored.revision, /*is_lower_bound=*/true});
    comparisons.push_back({.key = key, .value = std::move(stored_value)});
  }
  operation.Write(key, progress);
}

Task<Result<std::optional<HeartbeatReply>>> TryExtendLease(KeyValueStore& store,
                                                           const ViewCache& views,
                                                           const RollbackGuard& guard,
                                                           const HeartbeatRequest& request) {
  std::optional<HeartbeatReply> reply;
  const EtcdWitness& witness = request.witness;
  const EtcdChange& change = witness.last_change;
  const std::uint64_t generation = guard.generation();
  const Revision record_revision =
      views.FindLiveRecordRevision(request.server, request.incarnation);
  if (EncodeValue(request.progress) != EncodeValue(ServerProgress()) || request.is_recovered ||
      request.uses_disk || record_revision == 0 || witness.generation != generation ||
      change.generation > generation || !guard.CheckConfirmed().ok()) {
    co_return reply;
  }
  Transaction write;
  write.comparisons.push_back({kServers.GetKey(request.server), record_revision});
  write.comparisons.push_back({kLastEventKey, witness.event_revision, /*is_lower_bound=*/true});
  if (change.generation == generation) {
    write.comparisons.push_back(
        {kWriters.GetKey(change.writer_id), change.revision, /*is_lower_bound=*/true});
  }
  AddLeaseExtension(write, kServerLeases.GetKey(request.server), witness.lease_revision);
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store.Execute(std::move(write)));
  if (result.is_applied && guard.generation() == generation)
    reply = HeartbeatReply{.generation = generation, .lease_revision = result.revision};
  co_return reply;
}

}  // namespace stripeflow::meta
