#pragma once

#include <set>

#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Reads a long range in pages. etcd visits every key of a range whatever its limit, so open-ended
// pages would take quadratic time. This class remembers prefixes that hold at least a page of keys,
// and ends each read with the longest one that applies (journal/listings.md).
class RangePager {
 public:
  // As a read of `range`, which has an end and a limit, but not atomic and without `total_count`.
  // The revision is that of the last read.
  Task<Result<TransactionResult>> ReadPage(KeyValueStore& store, KeyRange range);

 private:
  static constexpr std::size_t kMaxPrefixCount = 4096;

  // Returns the longest known prefix of `key`, which may be empty.
  std::string FindPrefix(std::string_view key) const;
  void AddPrefix(std::string prefix);

  std::set<std::string, std::less<>> prefixes_;
};

}  // namespace stripeflow::meta
