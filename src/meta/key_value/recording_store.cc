#include "meta/key_value/recording_store.h"

#include <algorithm>

namespace stripeflow::meta {
namespace {

// Enough for the lookups that 4,000 ranks make between a lookup and its mutation.
constexpr std::size_t kMaxByteCount = 8 * kMiB;
constexpr std::size_t kValueOverheadBytes = 192;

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
  for (const KeyRange& deletion : transaction.deletions) Forget(deletion.key);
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
  const auto is_known = [this](const std::string& key) { return Find(key) != nullptr; };
  if (operation.is_retry() || !std::ranges::all_of(keys, is_known)) return false;
  for (const std::string& key : keys) {
    const RangeResult& value = *Find(key);
    operation.Watch(key, value.entries.empty() ? 0 : value.entries[0].revision);
    operation.store().Assume(key, value);
  }
  Forget(keys[0]);
  return true;
}

const RangeResult* RecordingStore::Find(const std::string& key) const {
  for (const ValueMap* values : {&values_, &older_values_}) {
    const auto found = values->find(key);
    if (found != values->end()) return &found->second;
  }
  return nullptr;
}

void RecordingStore::Remember(const std::string& key, const RangeResult& value) {
  if (byte_count_ >= kMaxByteCount) {
    older_values_.clear();
    older_values_.swap(values_);
    byte_count_ = 0;
  }
  const auto [remembered, is_new] = values_.try_emplace(key);
  if (!is_new && remembered->second.entries == value.entries) return;
  remembered->second = value;
  byte_count_ += kValueOverheadBytes + 2 * key.size();
  for (const KeyValue& entry : value.entries) byte_count_ += entry.value.size();
}

void RecordingStore::Forget(const std::string& key) {
  values_.erase(key);
  older_values_.erase(key);
}

}  // namespace stripeflow::meta
