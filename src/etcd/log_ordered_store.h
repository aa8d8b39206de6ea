#pragma once

#include "etcd/key_value_store.h"

namespace stripeflow {

// Makes the reads of `store` linearizable.
//
// etcd 3.4.23 answers a transaction without writes from one member's copy, after a leadership check
// that a paused and deposed leader can pass (etcd-io/etcd#20418). Only a transaction with a write
// goes through the replicated log. So each read here either contains a write that changes nothing,
// or is checked against the revision of such a write.
class LogOrderedStore final : public KeyValueStore {
 public:
  // etcd applies that many reads in about the time that a second request takes of its processor.
  static constexpr std::size_t kMaxLoggedReadCount = 256;

  explicit LogOrderedStore(KeyValueStore& store) : store_(store) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

 private:
  Task<Result<TransactionResult>> ReadAfterBarrier(Transaction transaction);

  KeyValueStore& store_;
};

}  // namespace stripeflow
