#pragma once

#include <map>
#include <string>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"

namespace stripeflow {

// The contents of an etcd cluster, in memory.
class MemoryDatabase {
 public:
  // EINVAL for a transaction that etcd would refuse.
  Result<TransactionResult> Apply(const Transaction& transaction);

 private:
  using EntryMap = std::map<std::string, KeyValue>;
  std::pair<EntryMap::iterator, EntryMap::iterator> FindRange(const KeyRange& range);
  bool IsSatisfied(const Comparison& comparison) const;

  EntryMap entries_;
  Revision revision_ = 1;
};

// One service's access to a MemoryDatabase, which must outlive it. To inject delays and failures,
// implement KeyValueStore over MemoryDatabase::Apply instead.
class MemoryStore final : public KeyValueStore {
 public:
  MemoryStore(EventLoop& loop, MemoryDatabase& database) : loop_(loop), database_(database) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

 private:
  EventLoop& loop_;
  MemoryDatabase& database_;
};

}  // namespace stripeflow
