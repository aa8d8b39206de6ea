#pragma once

#include <span>
#include <string>

#include "meta/key_value/operation.h"
#include "meta/restore/etcd_progress_exchange.h"

namespace stripeflow::meta {

inline Status MakePendingRestoreError() {
  return {kMetaUnavailableError,
          "etcd was restored, and waits for the old leases to expire and for the storage servers "
          "to start"};
}

// Stops the service while etcd lacks changes that it has acknowledged, as after its members came
// back with old disks.
//
// Each service remembers the last change that it has seen, and each storage server stores an
// EtcdWitness. The first service to find etcd behind one of them writes a RollbackRecord. All
// transactions then fail, on every service, until the current disks are back or AcceptRestore
// starts a new generation.
class RollbackGuard final : public KeyValueStore {
 public:
  static constexpr Duration kPollInterval = 250ms;

  // `store` must not merge transactions.
  RollbackGuard(EventLoop& loop, KeyValueStore& store, EtcdProgressExchange& exchange);

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  // Exchanges findings with the other services. Transactions fail until its first success.
  Task<Status> Poll();

  bool is_rolled_back() const { return !rollback_description_.empty(); }
  // One service may not have seen the lost changes. So after its start and after each election,
  // this fails until enough witnesses have renewed their leases, and thereby passed CheckWitness.
  Status CheckConfirmed() const;
  // A few servers can pass CheckConfirmed. This holds once most servers with a disk have renewed.
  bool is_confirmed_by_majority() const { return is_confirmed_by_majority_; }
  // Must precede each write of the lease of `server`. It prefetches that server's keys into
  // `snapshot`.
  Task<Status> CheckWitness(SnapshotStore& snapshot, ServerId server, EtcdWitness witness);
  // Later transactions need an etcd that has `change`. Returns false, without an effect, while etcd
  // is not confirmed, because the change may then belong to a history that will be discarded.
  bool NoteChange(const EtcdChange& change);
  // Changes whenever etcd may have another history. 0 until the next Poll.
  Revision start_revision() const { return start_revision_; }
  std::uint64_t generation() const { return generation_; }
  bool is_restore_pending() const { return is_restore_pending_; }
  // RestoreManager does the rest.
  Task<Result<EmptyReply>> AcceptRestore(bool keeps_staged_replacements = false);
  // Lets revisions increase across an accepted restore, so that no cache or server skips a change.
  Task<Status> RaiseRevision(Revision target_revision);

 private:
  void NoteResult(const TransactionResult& result);
  // Notes a rollback if etcd lacks one of `changes`. `writer_ranges` has the key of each writer.
  Status CheckServerChanges(const std::vector<EtcdChange>& changes,
                            std::span<const RangeResult> writer_ranges);
  void WithdrawConfirmation();
  // Sets `start_revision_`, unless the write fails.
  Task<> WriteStartMarker();
  Status MakeRollbackError() const;
  void NoteRollback(std::string description, std::vector<Comparison> evidence);
  // Returns false, without an effect, if `evidence` does not hold in the etcd that serves now.
  Task<Result<bool>> AnnounceRollback(std::vector<Comparison> evidence);
  Task<Status> StartGeneration(std::uint64_t generation);
  // `floor_revision` is that of the last rise of the floor of the file ids, or of the first id.
  void CountRenewals(const WitnessRecord& witnesses, const std::vector<KeyValue>& leases,
                     const std::vector<KeyValue>& servers, const std::vector<KeyValue>& shards,
                     Revision floor_revision);

  EventLoop& loop_;
  KeyValueStore& store_;
  EtcdProgressExchange& exchange_;
  // Old members can elect a leader in the term that the current ones have reached. This key, which
  // only this process writes, then tells the two histories apart.
  const std::string marker_key_;
  std::uint64_t generation_ = 0;
  std::uint64_t term_ = 0;
  bool has_polled_ = false;
  bool is_restore_pending_ = false;
  Revision max_revision_ = 0;
  EtcdChange last_change_;
  Revision record_revision_ = 0;  // Of kRollbackKey.
  std::string rollback_description_;
  // The reads that have shown a rollback. The current disks may return before it is published.
  std::vector<Comparison> evidence_;
  // Of the write of `marker_key_` since the confirmation was withdrawn, or 0.
  Revision start_revision_ = 0;
  bool is_confirmed_ = false;
  bool is_confirmed_by_majority_ = false;
};

}  // namespace stripeflow::meta
