#pragma once

#include "meta/etcd_position_exchange.h"
#include "meta/rollback_guard.h"

namespace stripeflow::meta {

// Asks etcd for its log position after each change, since the reply to a transaction lacks it.
// A change succeeds only once the announced position includes it; otherwise two members that both
// lack it could pass their startup check.
// Renewals of leases do not count as changes, so the servers of an idle cluster store nothing.
class EtcdPositionSampler final : public KeyValueStore {
 public:
  EtcdPositionSampler(EventLoop& loop, RollbackGuard& guard, KeyValueDatabase& database,
                      EtcdPositionExchange& exchange, std::uint64_t cluster_id);

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

 private:
  Task<Status> WaitForSample(Revision revision);
  Task<> SampleAfterChanges();

  EventLoop& loop_;
  RollbackGuard& guard_;
  KeyValueDatabase& database_;
  EtcdPositionExchange& exchange_;
  const std::uint64_t cluster_id_;
  std::uint64_t term_ = 0;
  std::uint64_t generation_ = 0;
  Revision change_revision_ = 0;
  Revision sampled_revision_ = 0;
  TimePoint change_time_;
  Condition changed_;
  Condition sampled_;
  TaskScope worker_;
};

}  // namespace stripeflow::meta
