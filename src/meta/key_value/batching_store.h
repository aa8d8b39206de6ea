#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/async.h"
#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Merges concurrent transactions, because etcd's cost is mostly per request. Reads are merged with
// reads and writes with writes, while earlier batches are in flight, so an idle store adds no
// delay. A transaction that compares a key that its batch already writes is not applied.
class BatchingStore final : public KeyValueStore {
 public:
  // At most this many transactions share a revision.
  static constexpr std::size_t kMaxBatchSize = 256;

  // With `max_queue_time`, a write or a read of keys waits no longer than that for the batches in
  // flight. Each of the two kinds then starts at most one further batch in that time.
  BatchingStore(EventLoop& loop, KeyValueStore& store,
                std::optional<Duration> max_queue_time = std::nullopt)
      : loop_(loop), store_(store), max_queue_time_(max_queue_time) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

 private:
  struct Request {
    Transaction transaction;
    Promise<Result<TransactionResult>> result;
    std::size_t failed_batch_count = 0;
  };
  using Batch = std::vector<Request>;
  struct Queue {
    Task<> (BatchingStore::*execute_batch)(Batch);
    std::deque<Request> requests;
    std::size_t worker_count = 0;
    bool is_timed = false;  // LimitQueueTime is running.
  };

  Task<> DrainQueue(Queue& queue);
  Task<> LimitQueueTime(Queue& queue);
  Batch TakeBatch(Queue& queue);
  Task<> ExecuteReads(Batch batch);
  Task<> ExecuteWrites(Batch batch);
  // For the members of a merged write that was not applied.
  Task<> SeparateConflicts(Batch batch);
  Task<> ExecuteAlone(Request request);

  EventLoop& loop_;
  KeyValueStore& store_;
  const std::optional<Duration> max_queue_time_;
  Queue key_reads_{&BatchingStore::ExecuteReads};
  // They take two round trips and may be long, so lookups do not wait for them.
  Queue range_reads_{&BatchingStore::ExecuteReads};
  Queue writes_{&BatchingStore::ExecuteWrites};
  TaskScope tasks_;
};

}  // namespace stripeflow::meta
