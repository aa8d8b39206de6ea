#include "simulator/memory_store.h"

#include <algorithm>
#include <set>

#include "base/async.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxRequestSize = 8 * kMiB;  // etcd's `--max-request-bytes`.

bool ContainsKey(const KeyRange& range, const std::string& key) {
  return range.end.empty() ? key == range.key : key >= range.key && key < range.end;
}

std::uint64_t GetStoredSize(const KeyValue& entry) { return entry.key.size() + entry.value.size(); }

Status ValidateTransaction(const Transaction& transaction) {
  const std::size_t operation_count =
      std::max(transaction.comparisons.size(),
               transaction.reads.size() + transaction.puts.size() + transaction.deletions.size());
  if (operation_count > kMaxEtcdOperationCount) {
    return MakeError(EINVAL, "operation_count={} exceeds {}", operation_count,
                     kMaxEtcdOperationCount);
  }
  std::size_t value_size = 0;
  for (const Put& put : transaction.puts) value_size += put.value.size();
  if (value_size > kMaxRequestSize)
    return MakeError(EINVAL, "value_size={} exceeds {}", value_size, kMaxRequestSize);
  std::set<std::string_view> keys;
  for (const Put& put : transaction.puts) {
    const bool is_deleted = std::ranges::any_of(
        transaction.deletions, [&](const KeyRange& range) { return ContainsKey(range, put.key); });
    if (is_deleted || !keys.insert(put.key).second) {
      return MakeError(EINVAL, "key={} is written twice in one transaction", put.key);
    }
  }
  return {};
}

}  // namespace

Result<TransactionResult> MemoryDatabase::Apply(const Transaction& transaction) {
  SF_RETURN_IF_ERROR(ValidateTransaction(transaction));
  TransactionResult result{.revision = revision_, .term = term_};
  for (const Comparison& comparison : transaction.comparisons) {
    if (!IsSatisfied(comparison)) return result;
  }
  for (const Put& put : transaction.puts) {
    if (put.keeps_value && !entries_.contains(put.key))
      return MakeError(EINVAL, "key={} has no value to keep", put.key);
  }
  for (const KeyRange& range : transaction.reads) {
    RangeResult& output = result.ranges.emplace_back();
    auto [position, end] = FindRange(range);
    output.total_count = std::distance(position, end);
    for (; position != end && (range.limit == 0 || output.entries.size() < range.limit);
         ++position) {
      output.entries.push_back(position->second);
    }
    output.has_more = position != end;
  }
  const std::size_t old_count = entries_.size();
  for (const KeyRange& range : transaction.deletions) EraseRange(range);
  if (entries_.size() != old_count || !transaction.puts.empty()) ++revision_;
  for (const Put& put : transaction.puts) {
    const auto found = entries_.find(put.key);
    const Revision creation_revision =
        found != entries_.end() ? found->second.creation_revision : revision_;
    const std::string value = put.keeps_value ? found->second.value : put.value;
    EraseRange({put.key});
    live_bytes_ +=
        GetStoredSize(entries_[put.key] = {put.key, value, revision_, creation_revision});
  }
  result.is_applied = true;
  result.revision = revision_;
  return result;
}

std::pair<MemoryDatabase::EntryMap::iterator, MemoryDatabase::EntryMap::iterator>
MemoryDatabase::FindRange(const KeyRange& range) {
  if (range.end.empty()) return entries_.equal_range(range.key);
  return {entries_.lower_bound(range.key), entries_.lower_bound(std::max(range.key, range.end))};
}

void MemoryDatabase::EraseRange(const KeyRange& range) {
  for (auto [position, end] = FindRange(range); position != end;
       position = entries_.erase(position)) {
    live_bytes_ -= GetStoredSize(position->second);
    dead_bytes_ += GetStoredSize(position->second);
  }
}

// It does not call Comparison::IsSatisfiedBy, so that the simulation can find an error in that.
bool MemoryDatabase::IsSatisfied(const Comparison& comparison) const {
  const auto found = entries_.find(comparison.key);
  const bool exists = found != entries_.end();
  if (comparison.value) return exists && found->second.value == *comparison.value;
  if (comparison.revision == Comparison::kAnyExisting) return exists;
  const Revision revision = exists ? found->second.revision : 0;
  return comparison.is_lower_bound ? revision >= comparison.revision
                                   : revision == comparison.revision;
}

Task<Result<TransactionResult>> MemoryStore::Execute(Transaction transaction) {
  co_await SleepFor(loop_, Duration::zero());
  co_return database_.Apply(transaction);
}

}  // namespace stripeflow
