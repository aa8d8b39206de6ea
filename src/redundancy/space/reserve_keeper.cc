#include "redundancy/space/reserve_keeper.h"

#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

// A lost domain is rebuilt within its pool. Returns nullopt if that is the whole cluster.
std::optional<ClusterView> RestrictToPool(const ClusterView& view, PoolId pool) {
  if (view.pool_links.empty() || pool == kNoPool) return std::nullopt;
  ClusterView pool_view = view;
  std::erase_if(pool_view.servers,
                [pool](const ServerInfo& server) { return server.pool != pool; });
  return pool_view;
}

}  // namespace

ReserveKeeper::ReserveKeeper(RedundancyContext& context)
    : context_(context), copied_bytes_(context.store.GetVariable(Variable::kRebuildCopiedBytes)) {
  if (context.IsActing()) return;
  UpdateLimit();
  tasks_.Spawn(SaveProgress());
}

void ReserveKeeper::UpdateLimit() {
  const ClusterView& cluster_view = context_.peers.view();
  if (std::exchange(view_revision_, cluster_view.revision) != cluster_view.revision)
    pool_view_ = RestrictToPool(cluster_view, cluster_view.GetPool(context_.server_id()));
  const ClusterView& view = pool_view_ ? *pool_view_ : cluster_view;
  const StoreStatistics space = context_.store.GetStatistics();
  min_used_bytes_ = std::min(min_used_bytes_, space.used_bytes);
  if (std::ranges::none_of(view.servers, &ServerInfo::HasAbsentDisk)) {
    copied_bytes_ = 0;
    min_used_bytes_ = UINT64_MAX;
  }
  const double capacity = space.capacity_bytes + space.withheld_bytes + 1;
  const double fraction =
      GetClientFraction(view, context_.options.reserve_policy, copied_bytes_ / capacity,
                        min_used_bytes_ / capacity, capacity);
  // The copies of a shard that has returned stay until the end of its repair.
  const bool has_copies = std::ranges::any_of(view.servers, [this](const ServerInfo& server) {
    return server.shard.has_returned && server.id != context_.server_id();
  });
  client_fraction_ = has_copies ? std::max(client_fraction_, fraction) : fraction;
  context_.store.SetClientFraction(client_fraction_);
}

void ReserveKeeper::NoteCopy(const Fragment& fragment) {
  const ServerInfo* home = context_.peers.view().FindServer(fragment.home);
  if (home == nullptr || !home->HasAbsentDisk()) return;
  copied_bytes_ += fragment.GetSize();
  UpdateLimit();
}

Task<> ReserveKeeper::SaveProgress() {
  while (true) {
    co_await SleepFor(context_.loop, kHeartbeatInterval);
    if (min_used_bytes_ != UINT64_MAX) UpdateLimit();
    if (copied_bytes_ == context_.store.GetVariable(Variable::kRebuildCopiedBytes)) continue;
    const Record record = SetVariable{Variable::kRebuildCopiedBytes, copied_bytes_};
    // After a failure, the next round tries again.
    std::ignore = co_await AppendRecord(context_, record);
  }
}

}  // namespace stripeflow
