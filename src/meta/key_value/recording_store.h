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
  void Remember(const std::string& key, RangeResult value);

  KeyValueStore& store_;
  std::unordered_map<std::string, RangeResult> values_;
};

}  // namespace stripeflow::meta
