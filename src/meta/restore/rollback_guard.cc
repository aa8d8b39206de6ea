#include "meta/restore/rollback_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "etcd/rollback_record.h"
#include "meta/namespace/file_id_floor.h"
#include "meta/restore/awaited_servers.h"
#include "meta/restore/generation.h"
#include "meta/restore/revision_mapper.h"
#include "meta/restore/skipped_files.h"

namespace stripeflow::meta {
namespace {

// Whether one of `renewed_ids` would know of an acknowledged change that etcd lacks.
bool AreRenewalsSufficient(const WitnessRecord& witnesses, std::set<std::uint64_t> renewed_ids,
                           const std::vector<KeyValue>& servers,
                           const std::vector<KeyValue>& shards) {
  WitnessStates states;
  bool has_server = false;
  bool has_silent_lease = false;
  for (const KeyValue& server : servers) {
    const Result<ServerRecord> record = DecodeValue<ServerRecord>(server);
    if (!record.ok()) return false;
    if (record->is_removed) continue;
    const std::uint64_t id = kServers.ParseId(server.key);
    has_server = true;
    has_silent_lease |= !record->is_expired && !renewed_ids.contains(id);
    if (record->is_degraded) states.stale_ids.insert(static_cast<ServerId>(id));
  }
  if (witnesses.members.empty()) return !has_server || (!has_silent_lease && !renewed_ids.empty());

  // An acting owner renews the lease without the disk.
  for (const KeyValue& shard : shards) {
    const Result<ShardRecord> record = DecodeValue<ShardRecord>(shard);
    if (!record.ok()) return false;
    if (record->state.acting_owner == kNoServer) continue;
    const auto id = static_cast<ServerId>(kShards.ParseId(shard.key));
    renewed_ids.erase(id);
    if (record->state.is_rebuilt) states.rebuilt_ids.insert(id);
  }
  for (const WitnessSet* members : {&witnesses.members, &witnesses.proposed_members}) {
    for (const ServerId id : *members) {
      if (!renewed_ids.contains(id)) states.silent_ids.insert(id);
    }
  }
  return !MayHideChange(witnesses.members, states) &&
         !MayHideChange(witnesses.proposed_members, states);
}

}  // namespace

RollbackGuard::RollbackGuard(EventLoop& loop, KeyValueStore& store, EtcdProgressExchange& exchange)
    : loop_(loop),
      store_(store),
      exchange_(exchange),
      marker_key_(kWriters.GetKey(loop.GenerateRandom())) {}

Task<Result<TransactionResult>> RollbackGuard::Execute(Transaction transaction) {
  if (is_rolled_back()) co_return MakeRollbackError();
  if (!has_polled_) co_return MakeError(kMetaUnavailableError, "etcd has not answered yet");
  const bool is_unconditional = transaction.comparisons.empty();
  // What another service has found stops this one at once.
  transaction.comparisons.push_back({kRollbackKey, record_revision_});
  transaction.comparisons.push_back(
      {kWriters.GetKey(last_change_.writer_id), last_change_.revision, /*is_lower_bound=*/true});
  if (start_revision_ > last_change_.revision)
    transaction.comparisons.push_back({marker_key_, start_revision_, /*is_lower_bound=*/true});
  const std::uint64_t term = term_;
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(std::move(transaction)));
  NoteResult(result);
  if (is_rolled_back()) co_return MakeRollbackError();
  if (result.term != term || (is_unconditional && !result.is_applied)) {
    co_return MakeError(kMetaUnavailableError,
                        "etcd at term={} must be checked for a rollback again", result.term);
  }
  co_return result;
}

Task<Status> RollbackGuard::Poll() {
  // A renewal that was sent before a change lacks it, but may be repeated in an old etcd.
  const EtcdChange& reported_change = exchange_.last_change();
  const EtcdChange change = reported_change.generation == generation_
                                ? std::max(last_change_, reported_change)
                                : last_change_;
  Transaction read{
      .reads = {{kRollbackKey}, {kWriters.GetKey(change.writer_id)}, {kRestoreKey}, {marker_key_}}};
  const bool reads_leases = !is_confirmed_ || !is_confirmed_by_majority_;
  if (reads_leases) {
    read.reads.insert(read.reads.end(), {kServerLeases.GetRange(),
                                         kServers.GetRange(),
                                         kShards.GetRange(),
                                         {kFileIdFloorKey},
                                         {kNextFileIdKey},
                                         {kWitnessesKey}});
  }
  const std::vector<EtcdChange> server_changes = exchange_.ListUncheckedChanges(generation_);
  for (const EtcdChange& reported : server_changes)
    read.reads.push_back({kWriters.GetKey(reported.writer_id)});
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(std::move(read)));
  SF_CO_ASSIGN_OR_RETURN(const auto stored, DecodeStored<RollbackRecord>(result.ranges[0]));
  SF_CO_ASSIGN_OR_RETURN(const auto writer, DecodeStored<Marker>(result.ranges[1]));
  SF_CO_ASSIGN_OR_RETURN(const auto restore, DecodeStored<RestoreRecord>(result.ranges[2]));
  SF_CO_ASSIGN_OR_RETURN(const auto marker, DecodeStored<Marker>(result.ranges[3]));
  NoteResult(result);
  if (marker.revision < start_revision_) WithdrawConfirmation();
  if (stored.value.generation > generation_) {
    SF_CO_RETURN_IF_ERROR(co_await StartGeneration(stored.value.generation));
    co_return co_await Poll();
  }
  if (stored.value.generation < generation_) {
    NoteRollback(fmt::format("its generation={} is below generation={}, which a metadata service "
                             "has seen",
                             stored.value.generation, generation_),
                 {{kRollbackKey, stored.revision}});
  }
  SF_CO_RETURN_IF_ERROR(
      CheckServerChanges(server_changes, std::span(result.ranges).last(server_changes.size())));
  if (change.generation == generation_ && writer.revision < change.revision) {
    NoteRollback(
        fmt::format("it lacks the change at revision={}, which a metadata service has seen",
                    change.revision),
        {{kWriters.GetKey(change.writer_id), writer.revision}});
  }
  const bool is_published = !stored.value.description.empty();
  if (is_published) evidence_ = {{kRollbackKey, stored.revision}};
  if (!evidence_.empty()) {
    WithdrawConfirmation();
    Transaction write{.comparisons = evidence_};
    SF_CO_ASSIGN_OR_RETURN(const bool has_evidence, co_await AnnounceRollback(write.comparisons));
    if (has_evidence && !is_published) {
      const RollbackRecord record{stored.value.generation, rollback_description_,
                                  loop_.GetUnixTimeNs()};
      write.comparisons.push_back({kRollbackKey, stored.revision});
      write.puts.push_back({kRollbackKey, EncodeValue(record)});
      co_return (co_await store_.Execute(write)).status();
    }
    evidence_.clear();
    if (!has_evidence) co_return Status();
  }
  rollback_description_ = stored.value.description;
  record_revision_ = stored.revision;
  has_polled_ = true;
  is_restore_pending_ = restore.value.is_pending;
  if (is_rolled_back() || is_restore_pending_) {
    WithdrawConfirmation();
    co_return Status();
  }
  if (start_revision_ == 0) co_await WriteStartMarker();
  if (reads_leases && start_revision_ != 0) {
    Revision floor_revision = 0;
    for (const KeyValue& next_id : result.ranges[8].entries)
      floor_revision = next_id.creation_revision;
    for (const KeyValue& floor : result.ranges[7].entries) floor_revision = floor.revision;
    SF_CO_ASSIGN_OR_RETURN(const auto witnesses, DecodeStored<WitnessRecord>(result.ranges[9]));
    CountRenewals(witnesses.value, result.ranges[4].entries, result.ranges[5].entries,
                  result.ranges[6].entries, floor_revision);
  }
  co_return Status();
}

Status RollbackGuard::CheckServerChanges(const std::vector<EtcdChange>& changes,
                                         std::span<const RangeResult> writer_ranges) {
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const EtcdChange& change = changes[index];
    SF_ASSIGN_OR_RETURN(const auto writer, DecodeStored<Marker>(writer_ranges[index]));
    if (writer.revision >= change.revision) {
      exchange_.MarkChecked(change);
    } else if (change.generation == generation_) {
      NoteRollback(fmt::format("it lacks the change at revision={}, which a server has seen",
                               change.revision),
                   {{kWriters.GetKey(change.writer_id), writer.revision}});
    }
  }
  return {};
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
  std::vector<KeyRange> keys = {{lease_key},        {server_key},  {kLastEventKey},
                                {kLastMutationKey}, {kRestoreKey}, {kNextFileIdKey}};
  const EtcdChange& change = witness.last_change;
  const std::string writer_key = kWriters.GetKey(change.writer_id);
  keys.push_back({writer_key});
  SF_CO_RETURN_IF_ERROR(co_await snapshot.Prefetch(std::move(keys)));
  SF_CO_ASSIGN_OR_RETURN(const auto restore,
                         co_await ReadValue<RestoreRecord>(snapshot, kRestoreKey));
  // The server's report raises the generation.
  if (restore.value.is_pending && std::max(witness.generation, change.generation) > generation_)
    co_return MakePendingRestoreError();
  SF_CO_ASSIGN_OR_RETURN(const auto writer, co_await ReadValue<Marker>(snapshot, writer_key));
  if (change.generation >= generation_ && writer.revision < change.revision) {
    NoteRollback(fmt::format("it lacks the change at revision={}, but server={} has seen it",
                             change.revision, server),
                 {{writer_key, writer.revision}});
    co_return MakeRollbackError();
  }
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
                           witness.ToString()),
               {{lease_key, lease.revision}, {kLastEventKey, event.revision}});
  co_return MakeRollbackError();
}

bool RollbackGuard::NoteChange(const EtcdChange& change) {
  if (!is_confirmed_ || is_rolled_back() || change.generation != generation_) return false;
  last_change_ = std::max(last_change_, change);
  return true;
}

Task<Result<EmptyReply>> RollbackGuard::AcceptRestore(bool keeps_staged_replacements) {
  OperationRunner runner(loop_, store_);
  auto accept = runner.Run<EmptyReply>([&](Operation& operation) -> Task<Result<EmptyReply>> {
    SF_CO_ASSIGN_OR_RETURN(const auto stored,
                           co_await operation.Read<RollbackRecord>(kRollbackKey));
    if (keeps_staged_replacements && (is_rolled_back() || !stored.value.description.empty())) {
      co_return MakeRollbackError();
    }
    SF_CO_ASSIGN_OR_RETURN(const auto next_id, co_await operation.Read<FileId>(kNextFileIdKey));
    // The reports raise it above the generations that the backup lacks. The clock is a further
    // bound,
    // because the ids and permission versions of release 0.4.0 followed it.
    const std::int64_t now_ns = loop_.GetUnixTimeNs();
    const std::uint64_t base = std::max({static_cast<std::uint64_t>(now_ns / 1000), next_id.value,
                                         stored.value.generation, generation_});
    const std::uint64_t generation = ChooseGeneration(base, loop_.GenerateRandom());
    // Staged replacements discard no history, so an etcd member that is down has not diverged.
    const std::int64_t rollback_time_ns =
        keeps_staged_replacements ? stored.value.unix_time_ns : now_ns;
    SF_CO_RETURN_IF_ERROR(co_await WriteGeneration(operation, generation, rollback_time_ns));
    // The servers that the backup names may have left.
    operation.Write(kWitnessesKey, WitnessRecord());
    operation.transaction().deletions.push_back(kRestoreReports.GetRange());
    if (keeps_staged_replacements) {
      SF_CO_RETURN_IF_ERROR(co_await MarkRestoreLossless(operation, generation));
    } else {
      operation.transaction().deletions.push_back(kStagedReplacements.GetRange());
      operation.Delete(kUnlistedCopiesKey);
    }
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
  is_confirmed_ = is_confirmed_by_majority_ = false;
  start_revision_ = 0;
}

// A full etcd refuses it, like the renewals, and the service must still start.
Task<> RollbackGuard::WriteStartMarker() {
  const std::uint64_t term = term_;
  const Transaction write{.puts = {{marker_key_, EncodeValue(Marker())}}};
  const Result<TransactionResult> result = co_await store_.Execute(write);
  if (!result.ok()) co_return;
  NoteResult(*result);
  if (result->term == term) start_revision_ = result->revision;
}

Status RollbackGuard::MakeRollbackError() const {
  return MakeError(kMetaUnavailableError,
                   "etcd was rolled back: {}. Bring back its current disks, or after a deliberate "
                   "restore run \"stripeflow etcd accept-restore\"",
                   rollback_description_);
}

void RollbackGuard::NoteRollback(std::string description, std::vector<Comparison> evidence) {
  evidence_ = std::move(evidence);
  if (is_rolled_back()) return;
  rollback_description_ = std::move(description);
  spdlog::error("{}", MakeRollbackError().message());
}

Task<Result<bool>> RollbackGuard::AnnounceRollback(std::vector<Comparison> evidence) {
  const Result<RaftEntryId> entry = co_await exchange_.GetDistinctEntry();
  const Transaction check{.comparisons = std::move(evidence)};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(check));
  // The next poll repeats it, so a missing `entry` need not delay the record.
  if (result.is_applied && entry.ok()) exchange_.AnnounceRollback(*entry);
  co_return result.is_applied;
}

Task<Status> RollbackGuard::StartGeneration(std::uint64_t generation) {
  WithdrawConfirmation();
  if (has_polled_) SF_CO_RETURN_IF_ERROR(co_await RaiseRevision(max_revision_));
  generation_ = generation;
  evidence_.clear();
  last_change_ = {};
  co_return Status();
}

void RollbackGuard::CountRenewals(const WitnessRecord& witnesses,
                                  const std::vector<KeyValue>& leases,
                                  const std::vector<KeyValue>& servers,
                                  const std::vector<KeyValue>& shards, Revision floor_revision) {
  std::set<std::uint64_t> renewed_ids;
  for (const KeyValue& lease : leases) {
    if (lease.revision > start_revision_) renewed_ids.insert(kServerLeases.ParseId(lease.key));
  }
  is_confirmed_ |= AreRenewalsSufficient(witnesses, renewed_ids, servers, shards);

  std::set<std::uint64_t> disk_server_ids;
  for (const KeyValue& lease : leases) disk_server_ids.insert(kServerLeases.ParseId(lease.key));
  for (const KeyValue& shard : shards) {
    const Result<ShardRecord> record = DecodeValue<ShardRecord>(shard);
    // The disk of a rebuilt server that is returning has seen no recent change either.
    if (record.ok() && (record->state.acting_owner != kNoServer || record->state.is_rebuilt))
      disk_server_ids.erase(kShards.ParseId(shard.key));
  }
  // Any number of new servers and empty disks can join a rolled-back etcd, and they know nothing of
  // its lost history. The floor is not written in one, so the servers up to that write do.
  std::set<std::uint64_t> original_server_ids;
  for (const KeyValue& server : servers) {
    const std::uint64_t id = kServers.ParseId(server.key);
    if (server.creation_revision > start_revision_) disk_server_ids.erase(id);
    if (server.creation_revision > floor_revision || !disk_server_ids.contains(id)) continue;
    const Result<ServerRecord> record = DecodeValue<ServerRecord>(server);
    if (!record.ok() || !record->is_degraded) original_server_ids.insert(id);
  }
  const auto count_renewals = [&](const std::set<std::uint64_t>& ids) -> std::size_t {
    return std::ranges::count_if(ids, [&](std::uint64_t id) { return renewed_ids.contains(id); });
  };
  is_confirmed_by_majority_ |=
      (disk_server_ids.empty() || 2 * count_renewals(disk_server_ids) > disk_server_ids.size()) &&
      2 * count_renewals(original_server_ids) >= original_server_ids.size();
}

Task<Status> RollbackGuard::RaiseRevision(Revision target_revision) {
  if (target_revision >= RevisionMapper::kMaxFloor) {
    co_return MakeError(EINVAL, "revision={} is not below {}", target_revision,
                        RevisionMapper::kMaxFloor);
  }
  Transaction write{
      .puts = {{kMembershipKey, EncodeValue(Marker())}, {kLastEventKey, EncodeValue(Marker())}}};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(write));
  if (result.revision > target_revision) co_return Status();
  // No report to the restore has shown the history of `target_revision`.
  write.puts.push_back({kRevisionFloors.GetKey(target_revision + 1), EncodeValue(Marker())});
  co_return (co_await store_.Execute(write)).status();
}

}  // namespace stripeflow::meta
