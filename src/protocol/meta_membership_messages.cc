#include "protocol/meta_membership_messages.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace stripeflow {

bool ClusterView::MayShareFile(ServerId first, ServerId second) const {
  if (pool_links.empty()) return true;
  const PoolId first_pool = GetPool(first);
  const PoolId second_pool = GetPool(second);
  return first_pool >= pool_links.size() || second_pool >= pool_links.size() ||
         (pool_links[first_pool] & MakePoolSet(second_pool)) != 0;
}

ClusterView ClusterView::ApplyUpdate(ClusterView update) const {
  if (std::exchange(update.base_revision, 0) == 0) return update;
  const std::vector<ServerInfo> changed = std::exchange(update.servers, {});
  update.servers.reserve(std::max(servers.size(), changed.size()));
  std::ranges::set_union(changed, servers, std::back_inserter(update.servers), {}, &ServerInfo::id,
                         &ServerInfo::id);
  return update;
}

std::size_t ClusterView::CountDomains() const {
  std::vector<DomainId> domains;
  domains.reserve(servers.size());
  for (const ServerInfo& server : servers) {
    if (!server.shard.is_retired) domains.push_back(server.GetDomain());
  }
  std::ranges::sort(domains);
  return std::unique(domains.begin(), domains.end()) - domains.begin();
}

}  // namespace stripeflow
