#include "meta/rollback_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "etcd/rollback_record.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kRaiseConcurrency = 32;
constexpr Duration kRaiseTimeout = 500ms;

}  // namespace

Task<Result<TransactionResult>> RollbackGuard::Execute(Transaction transaction) {
  if (is_rolled_back()) co_return MakeRollbackError();
  if (!has_polled_) co_return MakeError(kMetaUnavailableError, "etcd has not answered yet");
  const bool is_unconditional = transaction.comparisons.empty();
  const bool is_mutation = std::ranges::count(transaction.puts, kLastMutationKey, &Put::key) > 0;
  // What another service has found stops this one at once.
  transaction.comparisons.push_back({kRollbackKey, record_revision_});
  const Revision min_revision = mutation_revision_;
  const std::uint64_t term = term_;
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(std::move(transaction)));
  NoteResult(result);
  CheckRevision(result.revision, min_revision);
  if (is_rolled_back()) co_return MakeRollbackError();
  if (result.term != term || (is_unconditional && !result.is_applied)) {
    co_return MakeError(kMetaUnavailableError,
                        "etcd at term={} must be checked for a rollback again", result.term);
  }
  if (is_mutation && result.is_applied) {
    mutation_revision_ = std::max(mutation_revision_, result.revision);
  }
  co_return result;
}

Task<Status> RollbackGuard::Poll() {
  Transaction read{.reads = {{kRollbackKey}, {kLastMutationKey}, {kRestoreKey}}};
  const bool reads_leases = !is_confirmed_;
  if (reads_leases) read.reads.push_back(kServerLeases.GetRange());
  const Revision min_revision = mutation_revision_;
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(std::move(read)));
  SF_CO_ASSIGN_OR_RETURN(const auto stored, DecodeStored<RollbackRecord>(result.ranges[0]));
  SF_CO_ASSIGN_OR_RETURN(const auto mutation, DecodeStored<Marker>(result.ranges[1]));
  SF_CO_ASSIGN_OR_RETURN(const auto restore, DecodeStored<RestoreRecord>(result.ranges[2]));
  NoteResult(result);
  if (stored.value.generation > generation_) {
    SF_CO_RETURN_IF_ERROR(co_await StartGeneration(stored.value.generation));
    co_return co_await Poll();
  }
  if (stored.value.generation < generation_) {
    NoteRollback(
        fmt::format("its generation={} is below generation={}, which a metadata service "
                    "has seen",
                    stored.value.generation, generation_));
  }
  CheckRevision(mutation.revision, min_revision);
  if (has_unpublished_rollback_ && stored.value.description.empty()) {
    const RollbackRecord record{stored.value.generation, rollback_description_,
                                loop_.GetUnixTimeNs()};
    const Transaction write{.comparisons = {{kRollbackKey, stored.revision}},
                            .puts = {{kRollbackKey, EncodeValue(record)}}};
    co_return (co_await store_.Execute(write)).status();
  }
  has_unpublished_rollback_ = false;
  rollback_description_ = stored.value.description;
  record_revision_ = stored.revision;
  has_polled_ = true;
  is_restore_pending_ = restore.value.is_pending;
  if (is_rolled_back() || is_restore_pending_) {
    WithdrawConfirmation();
    co_return Status();
  }
  mutation_revision_ = std::max(mutation_revision_, mutation.revision);
  if (reads_leases) CountRenewals(result.ranges[3].entries, result.revision);
  co_return Status();
}

Status RollbackGuard::CheckConfirmed() const {
  if (is_rolled_back()) return MakeRollbackError();
  if (is_confirmed_) return {};
  if (is_restore_pending_) return MakePendingRestoreError();
  return MakeError(kMetaUnavailableError,
                   "waiting for storage servers to confirm that etcd at revision={} is current",
                   start_revision_);
}

Task<Status> RollbackGuard::CheckWitness(SnapshotStore& snapshot, ServerId server,
                                         EtcdWitness witness) {
  const std::string lease_key = kServerLeases.GetKey(server);
  const std::string server_key = kServers.GetKey(server);
  std::vector<KeyRange> keys = {
      {lease_key}, {server_key}, {kLastEventKey}, {kLastMutationKey}, {kRestoreKey}};
  SF_CO_RETURN_IF_ERROR(co_await snapshot.Prefetch(std::move(keys)));
  if (witness.generation < generation_) {
    co_return co_await RaiseRevision(std::max(witness.lease_revision, witness.event_revision));
  }
  SF_CO_ASSIGN_OR_RETURN(const auto record, co_await ReadValue<ServerRecord>(snapshot, server_key));
  SF_CO_ASSIGN_OR_RETURN(const auto lease, co_await ReadValue<ServerProgress>(snapshot, lease_key));
  SF_CO_ASSIGN_OR_RETURN(const auto event, co_await ReadValue<Marker>(snapshot, kLastEventKey));
  // Only this server's own calls raise the revision of its lease, so other writes hide nothing.
  const EtcdWitness stored{generation_, lease.revision, event.revision};
  if (record.value.is_removed ||
      (witness.generation == stored.generation && witness.lease_revision <= stored.lease_revision &&
       witness.event_revision <= stored.event_revision)) {
    co_return Status();
  }
  NoteRollback(fmt::format("it has {}, but server={} has seen {}", stored.ToString(), server,
                           witness.ToString()));
  co_return MakeRollbackError();
}

Task<Result<EmptyReply>> RollbackGuard::AcceptRestore() {
  OperationRunner runner(loop_, store_);
  auto accept = runner.Run<EmptyReply>([this](Operation& operation) -> Task<Result<EmptyReply>> {
    SF_CO_ASSIGN_OR_RETURN(const auto stored,
                           co_await operation.Read<RollbackRecord>(kRollbackKey));
    // The clock orders it after the generations that the backup lacks.
    const std::int64_t now_ns = loop_.GetUnixTimeNs();
    const std::uint64_t generation = std::max(static_cast<std::uint64_t>(now_ns / 1000),
                                              std::max(stored.value.generation, generation_) + 1);
    operation.Write(kRollbackKey, RollbackRecord{generation, "", now_ns});
    SF_CO_ASSIGN_OR_RETURN(const auto earlier, co_await operation.Read<RestoreRecord>(kRestoreKey));
    operation.Write(kRestoreKey, RestoreRecord{.generation = generation,
                                               .is_pending = true,
                                               .retained_ids = earlier.value.retained_ids});
    operation.transaction().deletions.push_back(kRestoreReports.GetRange());
    operation.Write(kMembershipKey, Marker());
    co_return EmptyReply();
  });
  co_return co_await accept;
}

// A member that comes back with an old disk can take effect only through an election.
void RollbackGuard::NoteResult(const TransactionResult& result) {
  max_revision_ = std::max(max_revision_, result.revision);
  if (std::exchange(term_, result.term) != result.term) WithdrawConfirmation();
}

void RollbackGuard::WithdrawConfirmation() {
  is_confirmed_ = false;
  start_revision_ = 0;
  first_renewal_time_.reset();
}

void RollbackGuard::CheckRevision(Revision revision, Revision min_revision) {
  if (revision >= min_revision) return;
  NoteRollback(
      fmt::format("its revision={} is below revision={}, which a metadata service has seen",
                  revision, min_revision));
}

Status RollbackGuard::MakeRollbackError() const {
  return MakeError(kMetaUnavailableError,
                   "etcd was rolled back: {}. Bring back its current disks, or after a deliberate "
                   "restore run \"stripeflow etcd accept-restore\"",
                   rollback_description_);
}

void RollbackGuard::NoteRollback(std::string description) {
  has_unpublished_rollback_ = true;
  if (is_rolled_back()) return;
  rollback_description_ = std::move(description);
  spdlog::error("{}", MakeRollbackError().message());
}

Task<Status> RollbackGuard::StartGeneration(std::uint64_t generation) {
  WithdrawConfirmation();
  if (has_polled_) SF_CO_RETURN_IF_ERROR(co_await RaiseRevision(max_revision_));
  generation_ = generation;
  has_unpublished_rollback_ = false;
  mutation_revision_ = 0;
  co_return Status();
}

// A server with an old or empty disk confirms an old etcd, so a few servers count only after the
// others have had the time to object.
void RollbackGuard::CountRenewals(const std::vector<KeyValue>& leases, Revision revision) {
  if (start_revision_ == 0) start_revision_ = revision;
  const auto renewed_count = static_cast<std::size_t>(std::ranges::count_if(
      leases, [this](const KeyValue& lease) { return lease.revision > start_revision_; }));
  if (renewed_count > 0 && !first_renewal_time_) first_renewal_time_ = loop_.Now();
  is_confirmed_ = 2 * renewed_count >= leases.size() ||
                  (first_renewal_time_ && loop_.Now() - *first_renewal_time_ > lease_duration_);
}

// etcd 3.4.23 has no call that sets its revision, and each transaction adds one.
Task<Status> RollbackGuard::RaiseRevision(Revision target_revision) {
  const TimePoint deadline = loop_.Now() + kRaiseTimeout;
  const Transaction write{
      .puts = {{kMembershipKey, EncodeValue(Marker())}, {kLastEventKey, EncodeValue(Marker())}}};
  while (true) {
    std::vector<Task<Result<TransactionResult>>> writes;
    while (writes.size() < kRaiseConcurrency) writes.push_back(store_.Execute(write));
    const auto results = co_await WhenAll(std::move(writes));
    SF_CO_RETURN_IF_ERROR(results.back());
    if (results.back()->revision > target_revision) co_return Status();
    if (loop_.Now() > deadline) {
      co_return MakeError(kMetaUnavailableError,
                          "etcd was restored from a backup; its revision={} is being raised to {}",
                          results.back()->revision, target_revision);
    }
  }
}

}  // namespace stripeflow::meta
