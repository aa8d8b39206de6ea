#include "meta/key_value/batching_store.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxWorkerCount = 2;
constexpr std::size_t kMaxBatchByteCount = 512 * kKiB;
// The members of a failed write up to this size run alone, which takes one round trip less.
constexpr std::size_t kMaxUnseparatedBatchSize = 8;
// So does a transaction after this many failed batches, since their cause may be in a lower store.
constexpr std::size_t kMaxFailedBatchCount = 3;

bool IsPureRead(const Transaction& transaction) {
  return transaction.comparisons.empty() && !transaction.has_writes();
}

bool IsMergeableWrite(const Transaction& transaction) {
  return transaction.reads.empty() &&
         std::ranges::all_of(transaction.deletions,
                             [](const KeyRange& range) { return range.end.empty(); });
}

std::size_t CountOperations(const Transaction& transaction) {
  return transaction.comparisons.size() + transaction.reads.size() + transaction.puts.size() +
         transaction.deletions.size();
}

std::size_t CountValueBytes(const Transaction& transaction) {
  std::size_t size = 0;
  for (const Put& put : transaction.puts) size += put.value.size();
  return size;
}

// Whether `comparison` holds after `write` if it held before. `write` is null for a deletion.
bool IsPreservedBy(const Comparison& comparison, const Put* write) {
  if (write == nullptr) return false;
  if (comparison.value) return write->keeps_value;
  return comparison.is_lower_bound || comparison.revision == Comparison::kAnyExisting;
}

// Builds one transaction with the effect of several in sequence. It refers to their elements.
class WriteMerger {
 public:
  // Returns false if the outcome of `transaction` depends on the writes that were added before.
  bool Add(const Transaction& transaction) {
    for (const Comparison& comparison : transaction.comparisons) {
      const auto written = writes_.find(comparison.key);
      if (written != writes_.end() && !IsPreservedBy(comparison, written->second)) return false;
    }
    comparisons_.insert(transaction.comparisons.begin(), transaction.comparisons.end());
    for (const Put& put : transaction.puts) {
      if (!put.keeps_value || !writes_.contains(put.key)) writes_[put.key] = &put;
    }
    for (const KeyRange& range : transaction.deletions) writes_[range.key] = nullptr;
    return true;
  }

  Transaction Build() const {
    Transaction merged;
    merged.comparisons.assign(comparisons_.begin(), comparisons_.end());
    for (const auto& [key, put] : writes_) {
      if (put != nullptr) {
        merged.puts.push_back(*put);
      } else {
        merged.deletions.push_back({std::string(key)});
      }
    }
    return merged;
  }

 private:
  std::set<std::reference_wrapper<const Comparison>, std::less<Comparison>> comparisons_;
  std::map<std::string_view, const Put*> writes_;  // Null for a deletion.
};

}  // namespace

Task<Result<TransactionResult>> BatchingStore::Execute(Transaction transaction) {
  if (!IsPureRead(transaction) && !IsMergeableWrite(transaction)) {
    return store_.Execute(std::move(transaction));
  }
  Queue& queue = !IsPureRead(transaction)        ? writes_
                 : transaction.has_range_reads() ? range_reads_
                                                 : key_reads_;
  const Promise<Result<TransactionResult>> result(loop_);
  queue.requests.push_back({std::move(transaction), result});
  if (queue.worker_count < kMaxWorkerCount) {
    tasks_.Spawn(DrainQueue(queue));
  } else if (max_queue_time_ && &queue != &range_reads_ && !queue.is_timed) {
    tasks_.Spawn(LimitQueueTime(queue));
  }
  return result.Wait();
}

Task<> BatchingStore::DrainQueue(Queue& queue) {
  ++queue.worker_count;
  while (true) {
    // Yields, so that the requests of this loop iteration join the batch.
    co_await SleepFor(loop_, Duration::zero());
    Batch batch = TakeBatch(queue);
    if (batch.empty()) break;
    co_await (this->*queue.execute_batch)(std::move(batch));
  }
  --queue.worker_count;
}

Task<> BatchingStore::LimitQueueTime(Queue& queue) {
  queue.is_timed = true;
  while (!queue.requests.empty()) {
    co_await SleepFor(loop_, max_queue_time_.value_or(Duration::zero()));
    Batch batch = TakeBatch(queue);
    if (!batch.empty()) tasks_.Spawn((this->*queue.execute_batch)(std::move(batch)));
  }
  queue.is_timed = false;
}

BatchingStore::Batch BatchingStore::TakeBatch(Queue& queue) {
  Batch batch;
  std::size_t request_count = 0;
  std::size_t operation_count = 0;
  std::size_t byte_count = 0;
  std::set<std::string> single_keys;
  for (; !queue.requests.empty(); queue.requests.pop_front()) {
    const Transaction& transaction = queue.requests.front().transaction;
    // Thousands of clients may read the same key, which costs etcd no more than one of them.
    const bool is_repeated_read = &queue == &key_reads_ && transaction.reads.size() == 1 &&
                                  !single_keys.insert(transaction.reads[0].key).second;
    if (!is_repeated_read) {
      operation_count += CountOperations(transaction);
      byte_count += CountValueBytes(transaction);
      const bool is_full = ++request_count > kMaxBatchSize ||
                           operation_count > kMaxTransactionOperationCount ||
                           byte_count > kMaxBatchByteCount;
      if (is_full && !batch.empty()) break;
    }
    batch.push_back(std::move(queue.requests.front()));
  }
  return batch;
}

Task<> BatchingStore::ExecuteReads(Batch batch) {
  Transaction merged;
  const auto get_identity = [](const KeyRange& range) {
    return std::tuple<std::string_view, std::string_view, std::uint32_t>(range.key, range.end,
                                                                         range.limit);
  };
  std::map<decltype(get_identity({})), std::size_t> indexes;
  for (const Request& request : batch) {
    for (const KeyRange& range : request.transaction.reads) {
      if (indexes.try_emplace(get_identity(range), merged.reads.size()).second)
        merged.reads.push_back(range);
    }
  }
  const auto [lowest, highest] = std::ranges::minmax_element(
      batch, {}, [](const Request& request) { return request.transaction.min_revision; });
  if (lowest->transaction.min_revision != 0)
    merged.min_revision = highest->transaction.min_revision;
  const Result<TransactionResult> result = co_await store_.Execute(std::move(merged));
  for (const Request& request : batch) {
    if (!result.ok()) {
      request.result.Set(result.status());
      continue;
    }
    TransactionResult share{result->is_applied, result->revision, {}, result->term};
    for (const KeyRange& range : request.transaction.reads) {
      share.ranges.push_back(result->ranges[indexes[get_identity(range)]]);
    }
    request.result.Set(std::move(share));
  }
}

Task<> BatchingStore::ExecuteWrites(Batch batch) {
  WriteMerger merger;
  std::vector<bool> is_merged;
  for (const Request& request : batch) is_merged.push_back(merger.Add(request.transaction));
  const Result<TransactionResult> result = co_await store_.Execute(merger.Build());
  const bool is_cause_unknown = result.ok() && !result->is_applied &&
                                std::count(is_merged.begin(), is_merged.end(), true) > 1;
  Batch failed_batch;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (!is_merged[index]) {
      batch[index].result.Set(TransactionResult());
    } else if (is_cause_unknown) {
      failed_batch.push_back(std::move(batch[index]));
    } else {
      batch[index].result.Set(result);
    }
  }
  if (failed_batch.size() > kMaxUnseparatedBatchSize)
    co_return co_await SeparateConflicts(std::move(failed_batch));
  for (Request& request : failed_batch) tasks_.Spawn(ExecuteAlone(std::move(request)));
}

// A transaction whose comparison fails at this read would not have been applied then.
Task<> BatchingStore::SeparateConflicts(Batch batch) {
  Transaction read;
  std::map<std::string, std::size_t> indexes;
  for (const Request& request : batch) {
    for (const Comparison& comparison : request.transaction.comparisons) {
      if (indexes.try_emplace(comparison.key, read.reads.size()).second)
        read.reads.push_back({comparison.key});
    }
  }
  const Result<TransactionResult> result = co_await store_.Execute(std::move(read));
  const auto is_satisfied = [&](const Comparison& comparison) {
    const std::vector<KeyValue>& entries = result->ranges[indexes.at(comparison.key)].entries;
    return comparison.IsSatisfiedBy(entries.empty() ? nullptr : entries.data());
  };
  std::size_t queued_count = 0;
  for (Request& request : batch) {
    if (!result.ok()) {
      request.result.Set(result.status());
    } else if (!std::ranges::all_of(request.transaction.comparisons, is_satisfied)) {
      request.result.Set(TransactionResult());
    } else if (++request.failed_batch_count == kMaxFailedBatchCount) {
      tasks_.Spawn(ExecuteAlone(std::move(request)));
    } else {
      writes_.requests.insert(writes_.requests.begin() + queued_count++, std::move(request));
    }
  }
}

Task<> BatchingStore::ExecuteAlone(Request request) {
  Result<TransactionResult> result = co_await store_.Execute(std::move(request.transaction));
  request.result.Set(std::move(result));
}

}  // namespace stripeflow::meta
