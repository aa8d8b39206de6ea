#include "meta/namespace/namespace_cache.h"

#include <array>

#include "meta/schema.h"

namespace stripeflow::meta {
namespace {

constexpr std::array kNamespaceTables = {kFiles, kEntries, kDirectoryTimes, kOrphans};
constexpr std::size_t kMaxByteCount = 32 * kMiB;
constexpr std::size_t kEntryOverheadBytes = 256;

bool IsNamespaceKey(const std::string& key) {
  return std::ranges::any_of(kNamespaceTables,
                             [&](const Table& table) { return key.starts_with(table.prefix); });
}

// `visit` gets each namespace key that `transaction` writes, and its value or null.
template <typename Visitor>
void VisitWrites(const Transaction& transaction, Visitor visit) {
  for (const Put& put : transaction.puts) {
    if (IsNamespaceKey(put.key)) visit(put.key, &put.value);
  }
  for (const KeyRange& deletion : transaction.deletions) {
    if (!IsNamespaceRange(deletion)) continue;
    SF_CHECK(deletion.end.empty());
    visit(deletion.key, nullptr);
  }
}

}  // namespace

// No range spans two tables.
bool IsNamespaceRange(const KeyRange& range) { return IsNamespaceKey(range.key); }

std::optional<std::vector<RangeResult>> NamespaceCache::Find(
    const std::vector<KeyRange>& reads) const {
  std::vector<RangeResult> values;
  for (const KeyRange& read : reads) {
    const auto entry = entries_.find(read.key);
    if (!read.end.empty() || entry == entries_.end() || pending_write_counts_.contains(read.key)) {
      return std::nullopt;
    }
    values.push_back(entry->second.value);
  }
  return values;
}

void NamespaceCache::BeginWrite(const Transaction& transaction) {
  VisitWrites(transaction,
              [this](const std::string& key, const std::string*) { ++pending_write_counts_[key]; });
}

void NamespaceCache::EndWrite(const Transaction& transaction, std::optional<Revision> revision) {
  VisitWrites(transaction, [&](const std::string& key, const std::string* value) {
    const auto pending = pending_write_counts_.find(key);
    if (revision) {
      RangeResult written;
      if (value != nullptr) written = {.entries = {{key, *value, *revision}}, .total_count = 1};
      Store(key, std::move(written), *revision);
    }
    if (--pending->second == 0) pending_write_counts_.erase(pending);
  });
}

void NamespaceCache::AddReadResult(const std::vector<KeyRange>& reads,
                                   const TransactionResult& result, std::uint64_t eviction_count) {
  for (std::size_t index = 0; index < reads.size() && eviction_count == eviction_count_; ++index) {
    if (reads[index].end.empty() && IsNamespaceKey(reads[index].key)) {
      Store(reads[index].key, result.ranges[index], result.revision);
    }
  }
}

void NamespaceCache::Clear() {
  entries_.clear();
  byte_count_ = 0;
  ++eviction_count_;
}

// Replies arrive in any order, so a key that is being written keeps its entry.
void NamespaceCache::Store(const std::string& key, RangeResult value, Revision store_revision) {
  byte_count_ += kEntryOverheadBytes + 2 * key.size();
  for (const KeyValue& stored : value.entries) byte_count_ += stored.value.size();
  Entry& entry = entries_[key];
  if (store_revision >= entry.store_revision) entry = {std::move(value), store_revision};
  if (byte_count_ < kMaxByteCount) return;
  std::erase_if(entries_,
                [this](const auto& other) { return !pending_write_counts_.contains(other.first); });
  byte_count_ = 0;
  ++eviction_count_;
}

}  // namespace stripeflow::meta
