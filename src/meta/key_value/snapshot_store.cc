#include "meta/key_value/snapshot_store.h"

namespace stripeflow::meta {
namespace {

bool IsReadOfOneKey(const Transaction& transaction) {
  return transaction.comparisons.empty() && !transaction.has_writes() &&
         transaction.reads.size() == 1 && transaction.reads[0].end.empty();
}

Task<Result<TransactionResult>> ReturnRange(Revision revision, RangeResult range) {
  TransactionResult result{true, revision};
  result.ranges.push_back(std::move(range));
  co_return result;
}

}  // namespace

Task<Status> SnapshotStore::Prefetch(std::vector<KeyRange> keys) {
  EndSnapshot();
  if (keys.empty()) co_return Status();
  Transaction read{.reads = keys};
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(std::move(read)));
  revision_ = result.revision;
  for (std::size_t index = 0; index < keys.size(); ++index)
    snapshot_.emplace(std::move(keys[index].key), std::move(result.ranges[index]));
  co_return Status();
}

Task<Result<TransactionResult>> SnapshotStore::Execute(Transaction transaction) {
  if (IsReadOfOneKey(transaction)) {
    if (const RangeResult* found = FindInSnapshot(transaction.reads[0].key))
      return ReturnRange(revision_, *found);
  }
  EndSnapshot();
  if (IsReadOfOneKey(transaction)) return ReadKey(std::move(transaction));
  return store_.Execute(std::move(transaction));
}

const RangeResult* SnapshotStore::FindInSnapshot(const std::string& key) const {
  const auto found = snapshot_.find(key);
  return found != snapshot_.end() ? &found->second : nullptr;
}

const KeyValue* SnapshotStore::FindReadEntry(const std::string& key) const {
  for (const auto* reads : {&snapshot_, &earlier_reads_}) {
    const auto found = reads->find(key);
    if (found != reads->end() && !found->second.entries.empty())
      return found->second.entries.data();
  }
  return nullptr;
}

void SnapshotStore::EndSnapshot() {
  earlier_reads_.merge(snapshot_);
  snapshot_.clear();
}

Task<Result<TransactionResult>> SnapshotStore::ReadKey(Transaction read) {
  Result<TransactionResult> result = co_await store_.Execute(read);
  if (result.ok()) earlier_reads_[read.reads[0].key] = result->ranges[0];
  co_return result;
}

}  // namespace stripeflow::meta
