#pragma once

#include <memory>
#include <optional>

#include "meta/restore/etcd_progress_exchange.h"
#include "meta/restore/rollback_guard.h"

namespace stripeflow::meta {

// Marks each change as an EtcdChange, and asks etcd for its progress, since the reply to a
// transaction lacks it. Its results must pass a SampledStore before anyone sees them.
// Renewals of leases do not count as changes, so the servers of an idle cluster store nothing.
class EtcdProgressSampler final : public KeyValueStore {
 public:
  EtcdProgressSampler(EventLoop& loop, RollbackGuard& guard, KeyValueDatabase& database,
                      EtcdProgressExchange& exchange, std::uint64_t cluster_id);

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  // Succeeds once the announced progress includes `revision`.
  Task<Status> WaitForSample(Revision revision);
  // Succeeds once it includes the changes up to `revision`, which a result of `term` has shown.
  Task<Status> WaitForChanges(Revision revision, std::uint64_t term);
  // Counts the transactions that have found a new change of another service to be the last one.
  std::uint64_t foreign_change_count() const { return foreign_change_count_; }

 private:
  struct Observation {
    EtcdChange change;
    Stored<WitnessRecord> witnesses;  // From the transaction that has made or seen `change`.
  };

  Task<> SampleProgress();

  EventLoop& loop_;
  RollbackGuard& guard_;
  KeyValueDatabase& database_;
  EtcdProgressExchange& exchange_;
  const std::uint64_t cluster_id_;
  const std::uint64_t writer_id_;
  std::uint64_t term_ = 0;
  std::uint64_t generation_ = 0;
  Revision start_revision_ = 0;  // Of the guard, at the latest observation.
  Revision required_revision_ = 0;
  Revision sampled_revision_ = 0;
  std::uint64_t sampled_term_ = 0;
  std::shared_ptr<const Observation> latest_observation_;
  std::optional<Revision> announced_revision_;  // Of the last change that `exchange_` has got.
  bool is_latest_announced_ = false;
  EtcdChange last_foreign_change_;
  std::uint64_t foreign_change_count_ = 0;
  TimePoint deadline_;  // Of the latest WaitForSample.
  Condition sampled_;
  TaskScope worker_;
};

// A transaction succeeds only once the announced progress includes every change that its result can
// show; otherwise two members that both lack one could pass their startup check. `store` leads to
// `sampler`, and may merge transactions.
class SampledStore final : public KeyValueStore {
 public:
  SampledStore(KeyValueStore& store, EtcdProgressSampler& sampler)
      : store_(store), sampler_(sampler) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

 private:
  KeyValueStore& store_;
  EtcdProgressSampler& sampler_;
};

}  // namespace stripeflow::meta
