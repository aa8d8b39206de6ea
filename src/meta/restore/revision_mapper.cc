#include "meta/restore/revision_mapper.h"

#include <limits>

#include "meta/schema.h"

namespace stripeflow::meta {

Task<Result<TransactionResult>> RevisionMapper::Execute(Transaction transaction) {
  for (Comparison& comparison : transaction.comparisons) {
    const Revision unmapped = UnmapRevision(comparison.revision);
    const bool can_hold = comparison.is_lower_bound || MapRevision(unmapped) == comparison.revision;
    comparison.revision = can_hold ? unmapped : std::numeric_limits<Revision>::max();
  }
  transaction.reads.push_back(kRevisionFloors.GetRange());
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result,
                         co_await database_.Execute(std::move(transaction)));
  if (result.is_applied) {
    floors_.clear();
    for (const KeyValue& entry : result.ranges.back().entries) {
      floors_.push_back(
          {entry.creation_revision, static_cast<Revision>(kRevisionFloors.ParseId(entry.key))});
    }
    result.ranges.pop_back();
  }
  result.revision = MapRevision(result.revision);
  for (RangeResult& range : result.ranges) {
    for (KeyValue& entry : range.entries) {
      entry.revision = MapRevision(entry.revision);
      entry.creation_revision = MapRevision(entry.creation_revision);
    }
  }
  co_return result;
}

Task<Result<DatabaseStatus>> RevisionMapper::GetStatus() {
  Result<DatabaseStatus> status = co_await database_.GetStatus();
  if (status.ok()) status->revision = MapRevision(status->revision);
  co_return status;
}

Revision RevisionMapper::MapRevision(Revision database_revision) const {
  Revision revision = database_revision;
  for (const Floor& floor : floors_) {
    if (database_revision < floor.database_revision) continue;
    revision = std::max(revision, floor.revision + (database_revision - floor.database_revision));
  }
  return revision;
}

Revision RevisionMapper::UnmapRevision(Revision revision) const {
  Revision unmapped = revision;
  for (const Floor& floor : floors_) {
    if (floor.revision <= floor.database_revision) continue;
    const Revision distance = std::max(revision, floor.revision) - floor.revision;
    unmapped = std::min(unmapped, floor.database_revision + distance);
  }
  return unmapped;
}

}  // namespace stripeflow::meta
