#pragma once

#include <map>
#include <string>
#include <vector>

#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Saves the round trips of one operation, by reading the keys that it is likely to need at once.
// Reads of single keys are answered from that snapshot until a transaction needs anything else, so
// no read sees an earlier state than the read before it.
class SnapshotStore final : public KeyValueStore {
 public:
  explicit SnapshotStore(KeyValueStore& store) : store_(store) {}

  Task<Status> Prefetch(std::vector<KeyRange> keys);
  // Adds `value` to the snapshot without reading it. The caller must verify it.
  void Assume(const std::string& key, const RangeResult& value) { snapshot_[key] = value; }
  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  // Returns what a read of `key` would get from the snapshot, or null.
  const RangeResult* FindInSnapshot(const std::string& key) const;
  // Returns what an earlier read of `key` alone has found, or null.
  const KeyValue* FindReadEntry(const std::string& key) const;

 private:
  void EndSnapshot();
  Task<Result<TransactionResult>> ReadKey(Transaction read);

  KeyValueStore& store_;
  Revision revision_ = 0;
  std::map<std::string, RangeResult> snapshot_;
  std::map<std::string, RangeResult> earlier_reads_;
};

}  // namespace stripeflow::meta
