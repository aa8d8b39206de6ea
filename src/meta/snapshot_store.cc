#include "meta/snapshot_store.h"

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
  snapshot_.clear();
  if (keys.empty()) co_return Status();
  const Transaction read{.reads = std::move(keys)};
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(read));
  revision_ = result.revision;
  for (std::size_t index = 0; index < read.reads.size(); ++index) {
    snapshot_[read.reads[index].key] = std::move(result.ranges[index]);
  }
  co_return Status();
}

Task<Result<TransactionResult>> SnapshotStore::Execute(Transaction transaction) {
  if (IsReadOfOneKey(transaction)) {
    const auto found = snapshot_.find(transaction.reads[0].key);
    if (found != snapshot_.end()) return ReturnRange(revision_, found->second);
  }
  snapshot_.clear();
  return store_.Execute(std::move(transaction));
}

}  // namespace stripeflow::meta
