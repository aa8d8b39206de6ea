#include "protocol/placement.h"

#include "protocol/lost_domains.h"

#include <algorithm>

namespace stripeflow {
namespace {

std::map<DomainId, std::size_t> CountServersByDomain(const ClusterView& view,
                                                     const std::vector<ServerId>& servers) {
  std::map<DomainId, std::size_t> counts;
  for (const ServerId server : servers) ++counts[view.GetDomain(server)];
  return counts;
}

}  // namespace

Placement::Placement(const ClusterView& view, const Layout& layout)
    : revision_(view.domain_revision), parity_count_(GetLossBudget(view)) {
  if (layout.redundancy != Redundancy::kParity) return;
  domains_.reserve(layout.servers.size());
  for (const ServerId id : layout.servers) {
    const ServerInfo* server = view.FindServer(id);
    if (server == nullptr) revision_ = -1;  // The view is older than the file.
    domains_.emplace_back(id, server != nullptr ? server->GetDomain() : id);
  }
  std::ranges::sort(domains_);
  if (CountDomains(layout.servers) == layout.servers.size() || HasTooFewDomains(view, layout)) {
    domains_.clear();
  }
}

DomainId Placement::GetDomain(ServerId server) const {
  const auto found = std::ranges::lower_bound(domains_, std::pair<ServerId, DomainId>(server, 0));
  return found != domains_.end() && found->first == server ? found->second : server;
}

std::size_t Placement::CountDomains(std::span<const ServerId> servers) const {
  if (!has_shared_domains()) return servers.size();
  std::vector<DomainId> domains;
  domains.reserve(servers.size());
  for (const ServerId server : servers) domains.push_back(GetDomain(server));
  std::ranges::sort(domains);
  return std::unique(domains.begin(), domains.end()) - domains.begin();
}

std::vector<ServerId> Placement::ExpandToDomains(std::vector<ServerId> servers) const {
  if (!has_shared_domains()) return servers;
  std::vector<DomainId> domains = servers;
  for (DomainId& domain : domains) domain = GetDomain(domain);
  std::ranges::sort(domains);
  for (const auto& [server, domain] : domains_) {
    if (std::ranges::binary_search(domains, domain)) servers.push_back(server);
  }
  return servers;
}

std::vector<ServerId> Placement::ExcludeDomains(std::vector<ServerId> candidates,
                                                std::vector<ServerId> occupied) const {
  for (ServerId& server : occupied) server = GetDomain(server);
  std::ranges::sort(occupied);
  std::erase_if(candidates, [&](ServerId server) {
    return std::ranges::binary_search(occupied, GetDomain(server));
  });
  return candidates;
}

std::vector<ServerId> Placement::ListDelegates(ServerId home,
                                               std::vector<ServerId> candidates) const {
  const std::size_t other_domain_count = CountDomains(ExcludeDomains(candidates, {home}));
  std::erase_if(candidates, [&](ServerId server) {
    return server == home ||
           other_domain_count < parity_count_ + (GetDomain(server) == GetDomain(home) ? 0 : 1);
  });
  return candidates;
}

bool DomainOccupancy::Occupy(ServerId home, ServerId location) {
  const std::array added = {placement_.GetDomain(home), placement_.GetDomain(location)};
  if (std::ranges::find_first_of(domains_, added) != domains_.end()) return false;
  domains_.push_back(added[0]);
  if (added[1] != added[0]) domains_.push_back(added[1]);
  return true;
}

std::size_t GroupPacker::AddMember(DomainId home, DomainId location, std::size_t size) {
  std::size_t& home_index = next_indexes_[home];
  std::size_t& location_index = next_indexes_[location];
  std::size_t index = std::max(home_index, location_index);
  while (index < group_sizes_.size() && group_sizes_[index] + size > capacity_) ++index;
  if (index == group_sizes_.size()) group_sizes_.push_back(0);
  group_sizes_[index] += size;
  home_index = location_index = index + 1;
  return index;
}

bool HasTooFewDomains(const ClusterView& view, const Layout& layout) {
  std::vector<DomainId> domains;
  for (const ServerId id : layout.servers) {
    const ServerInfo* server = view.FindServer(id);
    if (server != nullptr && server->shard.is_retired) continue;
    if (std::ranges::count(domains, view.GetDomain(id)) != 0) continue;
    if (domains.size() == GetLossBudget(view)) return false;
    domains.push_back(view.GetDomain(id));
  }
  return !domains.empty();
}

std::vector<ServerId> InterleaveDomains(const ClusterView& view, std::vector<ServerId> servers) {
  const std::map<DomainId, std::size_t> counts = CountServersByDomain(view, servers);
  std::map<DomainId, std::size_t> ranks;
  std::vector<std::tuple<double, DomainId, ServerId>> positions;
  for (const ServerId server : servers) {
    const DomainId domain = view.GetDomain(server);
    positions.emplace_back((ranks[domain]++ + 0.5) / counts.at(domain), domain, server);
  }
  std::ranges::sort(positions);
  std::ranges::transform(positions, servers.begin(),
                         [](const auto& position) { return std::get<2>(position); });
  return servers;
}

double GetParityFraction(const ClusterView& view, const std::vector<ServerId>& servers) {
  if (view.settings.redundancy != Redundancy::kParity || servers.size() < 2) return 0;
  const std::map<DomainId, std::size_t> counts = CountServersByDomain(view, servers);
  const std::size_t parity_count = GetLossBudget(view);
  const auto get_group_fraction = [parity_count](std::size_t domain_count) {
    const std::size_t member_count = domain_count - std::min(domain_count, parity_count);
    return 1.0 / std::clamp<std::size_t>(member_count, 1, kMaxGroupMemberCount);
  };
  if (counts.size() <= parity_count) return parity_count * get_group_fraction(servers.size());
  // Each fragment of the largest domain needs a group of its own.
  double fraction = get_group_fraction(counts.size());
  for (const auto& entry : counts)
    fraction = std::max(fraction, 1.0 * entry.second / servers.size());
  return parity_count * fraction;
}

bool NeedsDomainChange(const ClusterView& view, ServerId server) {
  const ServerInfo* self = view.FindServer(server);
  if (self == nullptr || self->shard.is_retired ||
      self->domain.configured_name == self->domain.name) {
    return false;
  }
  return std::ranges::any_of(view.servers, [self](const ServerInfo& other) {
    if (other.shard.is_retired) return false;
    const bool shares_domain = other.domain.name == self->domain.name;
    if (other.domain.configured_name == self->domain.configured_name) return !shares_domain;
    // The configured name of an absent server may be that of a host that was replaced or renamed.
    return shares_domain && self->HasLiveDisk() && other.HasLiveDisk();
  });
}

bool CanChangeDomains(const ClusterView& view) {
  return !view.are_domains_protected ||
         std::ranges::all_of(view.servers, [](const ServerInfo& server) {
           return server.IsActing() ? server.shard.is_rebuilt
                                    : server.is_live && !server.needs_repair;
         });
}

}  // namespace stripeflow
