#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Whether `range` has keys of the files, entries, directory times or orphans.
bool IsNamespaceRange(const KeyRange& range);

// The current values of namespace keys, for as long as every write of them is reported to it.
class NamespaceCache {
 public:
  // Returns nullopt if a value is unknown or is being written.
  std::optional<std::vector<RangeResult>> Find(const std::vector<KeyRange>& reads) const;

  // Each write is between these two calls. `revision` is nullopt if it is not known to be applied.
  void BeginWrite(const Transaction& transaction);
  void EndWrite(const Transaction& transaction, std::optional<Revision> revision);

  // Has no effect if values were evicted since the read began, at `eviction_count`.
  void AddReadResult(const std::vector<KeyRange>& reads, const TransactionResult& result,
                     std::uint64_t eviction_count);
  std::uint64_t eviction_count() const { return eviction_count_; }
  void Clear();

 private:
  struct Entry {
    RangeResult value;
    Revision store_revision = 0;  // At which the key had this value.
  };

  void Store(const std::string& key, RangeResult value, Revision store_revision);

  std::unordered_map<std::string, Entry> entries_;
  std::unordered_map<std::string, std::size_t> pending_write_counts_;
  std::size_t byte_count_ = 0;
  std::uint64_t eviction_count_ = 0;
};

}  // namespace stripeflow::meta
