#include "redundancy/failover/rebuilt_disks.h"

#include <algorithm>

#include "redundancy/reconciler/window_plan.h"

namespace stripeflow {

bool HasRebuiltDeadDisk(const ClusterView& view, const Layout& layout) {
  return std::ranges::any_of(layout.servers, [&](ServerId id) {
    const ServerInfo* server = view.FindServer(id);
    return server != nullptr && server->shard.is_rebuilt && !server->shard.is_retired;
  });
}

Task<Result<bool>> HasPlaceholder(Store& store, FileId file) {
  for (GroupId cursor = 0; cursor < kPlaceholderIdLimit;) {
    SF_CO_ASSIGN_OR_RETURN(const auto groups, co_await store.ListGroups(file, cursor, 1));
    if (groups.empty() || groups.front().group.id >= kPlaceholderIdLimit) break;
    if (IsPlaceholder(groups.front().group)) co_return true;
    cursor = groups.front().group.id + 1;
  }
  co_return false;
}

}  // namespace stripeflow
