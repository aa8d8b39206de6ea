#include "meta/namespace/request_expiry.h"

namespace stripeflow::meta {

Task<Status> RequestExpiry::ExpireNextSlice() {
  for (; !samples_.empty() && clock_.Now() - samples_.front().time >= kMinRetentionTime;
       samples_.pop_front()) {
    expired_revision_ = samples_.front().revision;
  }
  constexpr std::uint64_t kSliceIdCount = UINT64_MAX / kSliceCount + 1;
  // Most pages only show that a client has no expired outcome.
  constexpr std::uint32_t kFirstPageKeyCount = 256;
  KeyRange slice = kRequests.GetRange(next_slice_index_ * kSliceIdCount, kFirstPageKeyCount);
  next_slice_index_ = (next_slice_index_ + 1) % kSliceCount;
  if (next_slice_index_ != 0) slice.end = kRequests.GetKey(next_slice_index_ * kSliceIdCount);
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await pager_.ReadPage(store_, slice));
    const RangeResult& page = result.ranges[0];
    SF_CO_ASSIGN_OR_RETURN(const auto epoch, co_await ReadValue<Marker>(store_, kRequestEpochKey));
    Transaction deletion;
    for (const KeyValue& entry : page.entries) {
      if (entry.revision > expired_revision_) continue;
      deletion.deletions.push_back({entry.key});
      // Unlike an outcome, a fence may be rewritten meanwhile.
      if (kRequests.ParseId(entry.key, 1) >= kFirstSequenceFenceId) {
        deletion.comparisons.push_back({entry.key, entry.revision});
      }
      if (entry.revision > epoch.revision)
        deletion.puts = {{kRequestEpochKey, EncodeValue(Marker())}};
    }
    if (deletion.has_writes()) SF_CO_RETURN_IF_ERROR(co_await store_.Execute(deletion));
    slice.limit = deletion.has_writes() ? kMaxTransactionOperationCount / 2 : kFirstPageKeyCount;
    // A client's outcomes are in the order of their age, so a page without an expired one ends its
    // part of this step.
    if (page.has_more && !deletion.has_writes()) {
      slice.key = kRequests.GetChildRange(kRequests.ParseId(page.entries.back().key)).end;
    } else if (page.has_more) {
      slice.key = GetNextKey(page.entries.back().key);
    } else {
      samples_.push_back({clock_.Now(), result.revision});
      co_return Status();
    }
  }
}

Task<Result<RequestEpochReply>> GetRequestEpoch(Operation& operation,
                                                const GetRequestEpochRequest& /*request*/) {
  SF_CO_ASSIGN_OR_RETURN(const auto epoch, co_await operation.Read<Marker>(kRequestEpochKey));
  co_return RequestEpochReply{epoch.revision};
}

}  // namespace stripeflow::meta
