#include "redundancy/repair/repair_rounds.h"

#include <functional>
#include <memory>

#include "protocol/lost_domains.h"
#include "redundancy/layout_cache.h"

namespace stripeflow {

std::vector<LayoutFilter> ListRepairRounds(const ClusterView& view, ServerId server) {
  const std::vector<ServerId> lost_servers =
      ListLostServers(view, server, [](const ServerInfo& other) {
        return other.IsActing() ? other.HasAbsentDisk() : other.is_degraded || !other.is_live;
      });
  const std::size_t budget = GetLossBudget(view);
  std::vector<LayoutFilter> rounds;
  if (budget == 1 || CountLostDomains(view, lost_servers) < budget) {
    rounds.emplace_back([](const Layout&) { return true; });
    return rounds;
  }
  const auto is_critical = [lost_servers, budget,
                            first_view =
                                std::make_shared<const ClusterView>(view)](const Layout& layout) {
    std::vector<ServerId> servers = lost_servers;
    std::erase_if(servers, [&](ServerId id) { return !IsInServerSet(layout, id); });
    return CountLostDomains(*first_view, layout, servers) >= budget;
  };
  rounds.emplace_back(is_critical);
  rounds.emplace_back(std::not_fn(is_critical));
  return rounds;
}

}  // namespace stripeflow
