#pragma once

#include <optional>

#include "meta/placement/pool_limits.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

struct PoolMember {
  ServerId server = 0;
  PoolId pool = 0;
  SF_FIELDS(server, pool)
};

struct PoolPlan {
  std::vector<PoolMember> members;  // By server.
  std::vector<PoolSet> links;       // As ClusterView::pool_links.
  bool moves_servers = true;        // False if it only gives new servers their first pool.
};

// Returns the pools that should replace those of `view`, if any. Servers that may share a file in
// `view` also may in the plan.
std::optional<PoolPlan> PlanPools(const ClusterView& view, const PoolLimits& limits);

// The pools of the servers of `layout`.
PoolSet GetPools(const ClusterView& view, const Layout& layout);
// Links each pool of `first` with each pool of `second`. Returns whether `links` has changed.
bool LinkPools(PoolSet first, PoolSet second, std::vector<PoolSet>& links);
// Links each pool only with itself.
std::vector<PoolSet> MakeUnlinkedPools(std::size_t pool_count);

}  // namespace stripeflow::meta
