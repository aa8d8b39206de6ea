#include "meta/membership/marker_tracker.h"

namespace stripeflow::meta {
namespace {

void AddMarkerReads(Transaction& transaction) {
  transaction.reads.insert(transaction.reads.end(), {{kMembershipKey}, {kLastEventKey}});
}

MarkerRevisions TakeMarkers(TransactionResult& result) {
  const auto take_revision = [&result] {
    const Revision revision = DecodeStored<Marker>(result.ranges.back())->revision;
    result.ranges.pop_back();
    return revision;
  };
  const Revision event_revision = take_revision();
  return {take_revision(), event_revision};
}

bool WritesKey(const Transaction& transaction, std::string_view key) {
  return std::ranges::find(transaction.puts, key, &Put::key) != transaction.puts.end();
}

}  // namespace

Task<Result<TransactionResult>> MarkerTracker::Execute(Transaction transaction) {
  if (transaction.puts.empty()) co_return co_await store_.Execute(std::move(transaction));
  const bool changes_view = WritesKey(transaction, kMembershipKey);
  const bool adds_event = WritesKey(transaction, kLastEventKey);
  AddMarkerReads(transaction);
  Result<TransactionResult> result = co_await store_.Execute(std::move(transaction));
  if (!result.ok() || !result->is_applied) co_return result;
  revision_ = result->revision;
  markers_ = TakeMarkers(*result);
  // The reads of a transaction precede its writes.
  if (changes_view) markers_.view_revision = revision_;
  if (adds_event) markers_.event_revision = revision_;
  co_return result;
}

Task<Result<MarkerRevisions>> MarkerTracker::ReadMarkers(Revision commit_revision) {
  if (revision_ >= commit_revision) co_return markers_;
  Transaction read;
  AddMarkerReads(read);
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(std::move(read)));
  co_return TakeMarkers(result);
}

}  // namespace stripeflow::meta
