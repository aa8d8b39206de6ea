#include "meta/placement/pool_records.h"

#include <bit>

namespace stripeflow::meta {

Status AddPools(const RangeResult& pools, const RangeResult& links, std::uint64_t generation,
                ClusterView& view) {
  SF_ASSIGN_OR_RETURN(const auto record, DecodeStored<PoolsRecord>(pools));
  if (!record.exists() || record.value.generation != generation) return {};
  SF_ASSIGN_OR_RETURN(auto stored_links, DecodeStored<std::vector<PoolSet>>(links));
  view.pool_links = std::move(stored_links.value);
  const std::vector<PoolMember>& members = record.value.members;
  for (ServerInfo& server : view.servers) {
    const auto member = std::ranges::lower_bound(members, server.id, {}, &PoolMember::server);
    server.pool = member != members.end() && member->server == server.id ? member->pool : kNoPool;
    if (server.pool != kNoPool && server.pool >= view.pool_links.size()) {
      return MakeError(EIO, "etcd key={}: pool={} exceeds pool_count={}", kPoolsKey, server.pool,
                       view.pool_links.size());
    }
  }
  return {};
}

void LinkPoolsOfFile(Operation& operation, const ClusterView& view, const Layout& layout) {
  const PoolSet pools = GetPools(view, layout);
  if (std::popcount(pools) <= 1) return;
  operation.Write(kWideFileKey, Marker());
  std::vector<PoolSet> links = view.pool_links;
  if (!LinkPools(pools, pools, links)) return;
  operation.Write(kPoolLinksKey, links);
  operation.Write(kMembershipKey, Marker());
}

Task<Status> MergePools(Operation& operation) {
  SF_CO_ASSIGN_OR_RETURN(const auto pools, co_await operation.Read<PoolsRecord>(kPoolsKey));
  if (!pools.exists()) co_return Status();
  operation.Delete(kPoolsKey);
  operation.Write(kMembershipKey, Marker());
  co_return Status();
}

}  // namespace stripeflow::meta
