#include "meta/placement/placement_changes.h"

namespace stripeflow::meta {
namespace {

// Reads and watches the revision of the latest change of the view that is no placement change.
Task<Result<Revision>> ReadMemberChangeRevision(Operation& operation) {
  const KeyRange range{kMembershipKey};
  SF_CO_ASSIGN_OR_RETURN(const RangeResult result, co_await ReadRange(operation.store(), range));
  const KeyValue entry = result.entries.empty() ? KeyValue() : result.entries[0];
  operation.Watch(kMembershipKey, entry.revision);
  if (entry.value.empty()) co_return entry.revision;
  co_return DecodeValue<Revision>(entry);
}

}  // namespace

Task<Status> WritePlacementChange(Operation& operation) {
  SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await ReadMemberChangeRevision(operation));
  operation.Write(kMembershipKey, revision);
  co_return Status();
}

Task<Result<bool>> CheckOnlyPlacementChanged(Operation& operation, Revision view_revision) {
  SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await ReadMemberChangeRevision(operation));
  co_return revision <= view_revision;
}

}  // namespace stripeflow::meta
