#pragma once

#include <deque>

#include "base/async.h"
#include "meta/key_value/batching_store.h"

namespace stripeflow::meta {

// Bounds the operations of users that run at once, and starts the others in their order of arrival.
//
// etcd applies all transactions in one sequence, so each renewal of a lease waits for the
// operations in progress. While it compacts, it applies only for 10 ms between two flushes of its
// database. On a slow disk, the limit therefore falls with etcd's speed, before the renewals are
// late. It stays high enough that the calls of a checkpoint do not time out, unless the leases are
// already in danger. A busy or distant etcd with a fast disk has no such stalls, and keeps the full
// limit for longer.
class OperationLimiter {
 public:
  // Enough to fill the batches in flight. Further operations would wait in the store's queues, and
  // delay the maintenance.
  static constexpr std::size_t kMaxOperationCount = 4 * BatchingStore::kMaxBatchSize;

  OperationLimiter(EventLoop& loop, const KeyValueDatabase& database)
      : loop_(loop), database_(database) {}

  std::size_t limit() const { return limit_; }
  // Call EndOperation afterwards. Cancel it only together with all other operations.
  Task<> BeginOperation();
  void EndOperation();
  // Takes the latency of a small transaction.
  void AdaptLimit(Duration latency);

 private:
  struct Waiter {
    TimePoint arrival_time;
    Promise<bool> is_started;
  };

  // The number of operations that must run at once for all waiters to start in time.
  std::size_t EstimateRequiredCount() const;
  void StartWaiters();

  EventLoop& loop_;
  const KeyValueDatabase& database_;
  Duration latency_{};  // A moving average.
  std::size_t limit_ = kMaxOperationCount;
  std::size_t running_count_ = 0;
  std::deque<Waiter> waiters_;
};

}  // namespace stripeflow::meta
