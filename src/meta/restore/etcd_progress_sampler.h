#pragma once

#include "meta/restore/etcd_progress_exchange.h"
#include "meta/restore/rollback_guard.h"

namespace stripeflow::meta {

// Marks each change as an EtcdChange, and asks etcd for its progress, since the reply to a
// transaction lacks it. A transaction succeeds only once the announced progress includes every
// change that it can have seen; otherwise two members that both lack one could pass their startup
// check.
// Renewals of leases do not count as changes, so the servers of an idle cluster store nothing.
class EtcdProgressSampler final : public KeyValueStore {
 public:
  EtcdProgressSampler(EventLoop& loop, RollbackGuard& guard, KeyValueDatabase& database,
                      EtcdProgressExchange& exchange, std::uint64_t cluster_id);

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  // Succeeds once the announced progress includes `revision`.
  Task<Status> WaitForSample(Revision revision);

 private:
  Task<> SampleProgress();

  EventLoop& loop_;
  RollbackGuard& guard_;
  KeyValueDatabase& database_;
  EtcdProgressExchange& exchange_;
  const std::uint64_t cluster_id_;
  const std::uint64_t writer_id_;
  std::uint64_t term_ = 0;
  std::uint64_t generation_ = 0;
  Revision required_revision_ = 0;
  Revision sampled_revision_ = 0;
  TimePoint deadline_;  // Of the latest WaitForSample.
  Condition sampled_;
  TaskScope worker_;
};

}  // namespace stripeflow::meta
