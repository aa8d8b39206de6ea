#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Remembers the file records, directory entries, orphans, sessions and membership marker that were
// last read or written. A mutation that follows a lookup can then skip its own read.
class RecordingStore final : public KeyValueStore {
 public:
  explicit RecordingStore(KeyValueStore& store) : store_(store) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

  // Makes `operation` read the remembered values of `keys`, and watch them all. The operation must
  // commit every outcome, and keep its watches. Returns false, without an effect, for a retry or if
  // a key is not remembered. The first key is forgotten, so an outdated value is used only once.
  bool Speculate(Operation& operation, const std::vector<std::string>& keys);

 private:
  using ValueMap = std::unordered_map<std::string, RangeResult>;

  const RangeResult* Find(const std::string& key) const;
  void Remember(const std::string& key, const RangeResult& value);
  void Forget(const std::string& key);

  KeyValueStore& store_;
  // When `values_` is full, it replaces `older_values_`.
  ValueMap values_;
  ValueMap older_values_;
  std::size_t byte_count_ = 0;  // Of all that was added to `values_`.
};

}  // namespace stripeflow::meta
