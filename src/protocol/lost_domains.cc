#include "protocol/lost_domains.h"

#include <algorithm>
#include <array>

#include "protocol/placement.h"

namespace stripeflow {
namespace {

std::size_t CountDistinctIds(std::vector<ServerId> ids) {
  std::ranges::sort(ids);
  return std::unique(ids.begin(), ids.end()) - ids.begin();
}

}  // namespace

std::size_t GetLossBudget(const ClusterView& view) { return view.settings.parity_count; }

std::size_t CountLostDomains(const ClusterView& view, std::span<const ServerId> servers) {
  std::vector<DomainId> domains(servers.begin(), servers.end());
  if (view.are_domains_protected) {
    for (DomainId& domain : domains) domain = view.GetDomain(domain);
  }
  return CountDistinctIds(std::move(domains));
}

std::size_t CountLostDomains(const ClusterView& view, const Layout& layout,
                             std::span<const ServerId> servers) {
  if (servers.size() > 1 && HasTooFewDomains(view, layout))
    return CountDistinctIds({servers.begin(), servers.end()});
  return CountLostDomains(view, servers);
}

std::size_t CountLostDomainsInAnyFile(const ClusterView& view, std::span<const ServerId> servers) {
  std::vector<ServerId> single_domain_servers;
  for (const ServerId id : servers) {
    const ServerInfo* server = view.FindServer(id);
    if (server != nullptr && server->has_single_domain_file) single_domain_servers.push_back(id);
  }
  return std::max(CountLostDomains(view, servers),
                  CountDistinctIds(std::move(single_domain_servers)));
}

bool IsLossCovered(const ClusterView& view, const Layout& layout,
                   std::span<const ServerId> servers) {
  return CountLostDomains(view, layout, servers) <= GetLossBudget(view);
}

bool IsLossCoveredInAllFiles(const ClusterView& view, std::span<const ServerId> servers) {
  return CountLostDomainsInAnyFile(view, servers) <= GetLossBudget(view);
}

std::size_t GetFailoverWitnessCount(const ClusterView& view, std::size_t other_domain_count) {
  const std::size_t budget = GetLossBudget(view);
  return std::min(budget + 2, other_domain_count - std::min(other_domain_count, budget - 1));
}

bool ShareFailureDomain(const ClusterView& view, const Layout& layout, ServerId first,
                        ServerId second) {
  return CountLostDomains(view, layout, std::array{first, second}) == 1;
}

}  // namespace stripeflow
