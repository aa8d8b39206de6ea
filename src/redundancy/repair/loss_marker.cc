#include "redundancy/repair/loss_marker.h"

#include "protocol/shard_messages.h"
#include "redundancy/store_access.h"
#include "redundancy/unconfirmed_writes/mark_copies.h"

namespace stripeflow {
namespace {

Task<Status> CopyLossMark(RedundancyContext& context, const UpdateFile& record) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context.layouts.GetLayout(record.file));
  if (layout->redundancy != Redundancy::kParity) co_return Status();
  co_return co_await SendToOtherDomains(context, record.file, *layout, record.update);
}

}  // namespace

Task<Status> MarkLostFragment(RedundancyContext& context, FileId file, FragmentKey key) {
  SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context.store.GetFileState(file));
  UpdateFile record{file};
  record.update.loss_marks.push_back({key.home, key.version, key.offset, key.offset});
  if (key.version < state.GetDamageVersion(key.home) || !state.Merge(record.update)) {
    co_return Status();
  }
  // The store of an acting owner is only a cache, so it must not get ahead of the copy.
  if (context.IsActing()) {
    SF_CO_RETURN_IF_ERROR(co_await CopyLossMark(context, record));
    co_return co_await AppendRecord(context, record);
  }
  const Status status = co_await AppendRecord(context, record);
  SF_CO_RETURN_IF_ERROR(co_await CopyLossMark(context, record));
  co_return status;
}

}  // namespace stripeflow
