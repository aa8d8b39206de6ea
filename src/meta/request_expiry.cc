#include "meta/request_expiry.h"

namespace stripeflow::meta {

Task<Status> RequestExpiry::DeleteOldRequests() {
  Transaction read{.reads = {kRequests.GetRange(0, kMaxTransactionOperationCount / 2)}};
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(read));
    const RangeResult& page = result.ranges[0];
    Transaction deletion;
    for (const KeyValue& entry : page.entries) {
      if (entry.revision <= previous_revision_) deletion.deletions.push_back({entry.key});
    }
    if (deletion.has_writes()) SF_CO_RETURN_IF_ERROR(co_await store_.Execute(deletion));
    if (!page.has_more) {
      previous_revision_ = result.revision;
      co_return Status();
    }
    read.reads[0].key = GetNextKey(page.entries.back().key);
  }
}

}  // namespace stripeflow::meta
