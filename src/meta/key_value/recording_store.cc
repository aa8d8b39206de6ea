#include "meta/key_value/recording_store.h"

#include <algorithm>

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxValueCount = 4096;

bool IsRemembered(const std::string& key) {
  return key.starts_with(kFiles.prefix) || key.starts_with(kEntries.prefix) ||
         key.starts_with(kOrphans.prefix) || key.starts_with(kSessions.prefix) ||
         key == kMembershipKey;
}

}  // namespace

Task<Result<TransactionResult>> RecordingStore::Execute(Transaction transaction) {
  const std::vector<KeyRange> reads = transaction.reads;
  std::vector<Put> puts;
  for (const Put& put : transaction.puts) {
    if (IsRemembered(put.key)) puts.push_back(put);
  }
  for (const KeyRange& deletion : transaction.deletions) values_.erase(deletion.key);
  Result<TransactionResult> result = co_await store_.Execute(std::move(transaction));
  if (!result.ok() || !result->is_applied) co_return result;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    const KeyRange& read = reads[index];
    if (read.end.empty() && IsRemembered(read.key)) Remember(read.key, result->ranges[index]);
  }
  for (const Put& put : puts)
    Remember(put.key, {.entries = {{put.key, put.value, result->revision}}});
  co_return result;
}

bool RecordingStore::Speculate(Operation& operation, const std::vector<std::string>& keys) {
  const auto is_known = [this](const std::string& key) { return values_.contains(key); };
  if (operation.is_retry() || !std::ranges::all_of(keys, is_known)) return false;
  for (const std::string& key : keys) {
    const RangeResult& value = values_[key];
    operation.Watch(key, value.entries.empty() ? 0 : value.entries[0].revision);
    operation.store().Assume(key, value);
  }
  values_.erase(keys[0]);
  return true;
}

void RecordingStore::Remember(const std::string& key, RangeResult value) {
  if (values_.size() == kMaxValueCount) values_.clear();
  values_[key] = std::move(value);
}

}  // namespace stripeflow::meta
