#pragma once

#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Counts the keys that etcd would visit for the reads, and those that it returns.
class CountingStore final : public KeyValueStore {
 public:
  explicit CountingStore(KeyValueStore& store) : store_(store) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(transaction));
    for (const RangeResult& range : result.ranges) {
      visited_count += range.total_count;
      returned_count += range.entries.size();
    }
    co_return result;
  }

  std::size_t visited_count = 0;
  std::size_t returned_count = 0;

 private:
  KeyValueStore& store_;
};

}  // namespace stripeflow::meta
