#include "protocol/meta_membership_messages.h"

#include <set>

namespace stripeflow {

std::size_t ClusterView::CountDomains() const {
  std::set<DomainId> domains;
  for (const ServerInfo& server : servers) {
    if (!server.shard.is_retired) domains.insert(server.GetDomain());
  }
  return domains.size();
}

}  // namespace stripeflow
