#include "etcd/log_ordered_store.h"

#include "protocol/meta_types.h"

namespace stripeflow {

Task<Result<TransactionResult>> LogOrderedStore::Execute(Transaction transaction) {
  if (transaction.has_writes()) return store_.Execute(std::move(transaction));
  // Every member executes a logged transaction and delays all writes meanwhile. The time of a range
  // read grows with the keys in the range, whatever its limit, so it stays out of the log.
  if (transaction.has_range_reads() || transaction.reads.size() > kMaxLoggedReadCount)
    return ReadAfterBarrier(std::move(transaction));
  transaction.deletions.push_back({kAbsentKey});
  return store_.Execute(std::move(transaction));
}

Task<Result<TransactionResult>> LogOrderedStore::ReadAfterBarrier(Transaction transaction) {
  const Transaction barrier{.deletions = {{kAbsentKey}}};
  if (transaction.min_revision != 0) {
    Result<TransactionResult> result = co_await store_.Execute(transaction);
    if (!result.ok() || result->revision >= transaction.min_revision) co_return result;
  }
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult logged, co_await store_.Execute(barrier));
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(std::move(transaction)));
  if (result.revision >= logged.revision) co_return result;
  co_return MakeError(kMetaUnavailableError,
                      "etcd returned a stale read: revision={} is below the committed revision={}",
                      result.revision, logged.revision);
}

}  // namespace stripeflow
