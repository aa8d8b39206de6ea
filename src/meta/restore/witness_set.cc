#include "meta/restore/witness_set.h"

#include "protocol/lost_domains.h"

#include <map>

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMinDomainCount = 3;

using Servers = std::vector<const ServerInfo*>;

// Live disks come first, and then those that are most likely to return.
auto GetSortKey(const ServerInfo* server) {
  return std::tuple(!server->HasLiveDisk(), server->shard.is_rebuilt, server->IsActing(),
                    server->expired_revision != 0, -server->expired_revision, server->is_draining,
                    server->id);
}

// Keeps the order of `servers`, within each domain and among the domains' first servers.
std::vector<Servers> GroupByDomain(const Servers& servers) {
  std::vector<Servers> domains;
  std::map<DomainId, std::size_t> indexes;
  for (const ServerInfo* server : servers) {
    const auto [entry, is_new] = indexes.try_emplace(server->GetDomain(), domains.size());
    if (is_new) domains.emplace_back();
    domains[entry->second].push_back(server);
  }
  return domains;
}

std::vector<Servers> ListCandidatesByDomain(const ClusterView& view) {
  Servers servers;
  for (const ServerInfo& server : view.servers) {
    if (!server.shard.is_evacuating || !server.IsActing()) servers.push_back(&server);
  }
  if (servers.empty()) return {};
  std::ranges::sort(servers, {}, GetSortKey);
  // One of two domains is no majority, so the other must leave the set before its removal.
  Servers remaining = servers;
  std::erase_if(remaining, [](const ServerInfo* server) { return server->is_draining; });
  if (remaining.empty()) remaining = {servers.front()};
  std::vector<Servers> domains = GroupByDomain(remaining);
  if (domains.size() > 1) domains = GroupByDomain(servers);

  while (domains.size() > kMinDomainCount && !domains.back().front()->HasLiveDisk()) {
    domains.pop_back();
  }
  for (Servers& domain : domains) {
    while (domain.front()->HasLiveDisk() && !domain.back()->HasLiveDisk()) domain.pop_back();
  }
  return domains;
}

// No half of `domains` is a majority. A domain's only server counts twice if another domain has
// several, so that the loss of one of those leaves a majority.
WitnessSet SelectEqualShares(const std::vector<Servers>& domains) {
  const auto [smallest, largest] = std::ranges::minmax_element(domains, {}, &Servers::size);
  const std::size_t share =
      std::clamp<std::size_t>(smallest->size(), std::min<std::size_t>(largest->size(), 2),
                              std::max<std::size_t>(kMaxWitnessCount / domains.size(), 2));
  WitnessSet members;
  for (const Servers& domain : domains) {
    for (std::size_t index = 0; index < share; ++index)
      members.push_back(domain[index % domain.size()]->id);
  }
  std::ranges::sort(members);
  return members;
}

}  // namespace

bool MayHideChange(const WitnessSet& members, const WitnessStates& states) {
  const auto is_silent = [&](ServerId id) { return states.silent_ids.contains(id); };
  const auto lacks_evidence = [&](ServerId id) {
    return is_silent(id) || states.stale_ids.contains(id);
  };
  const auto is_awaited = [&](ServerId id) {
    return is_silent(id) && !states.rebuilt_ids.contains(id);
  };
  return HoldsForMajority(members, is_silent) ||
         (HoldsForMajority(members, lacks_evidence) && std::ranges::any_of(members, is_awaited));
}

WitnessSet SelectWitnesses(const ClusterView& view) {
  const std::vector<Servers> domains = ListCandidatesByDomain(view);
  if (domains.empty()) return {};
  // After a rebuild, the other two domains must outlast the loss of a server. One member is enough
  // for the rebuilt domain to take the place of either after its return.
  const ServerInfo& last = *domains.back().front();
  if (domains.size() == kMinDomainCount && !last.HasLiveDisk() && last.shard.is_rebuilt) {
    WitnessSet members = SelectEqualShares({domains[0], domains[1]});
    members.insert(std::ranges::lower_bound(members, last.id), last.id);
    return members;
  }
  // Parity covers the loss of half of the domains, after which the others must confirm etcd.
  if (domains.size() % 2 == 0 && domains.size() <= 2 * GetLossBudget(view))
    return SelectEqualShares(domains);
  // A majority must remain after the loss of this many domains.
  const std::size_t loss_count = std::min(GetLossBudget(view), (domains.size() - 1) / 2);
  WitnessSet members;
  std::size_t valid_count = 0;
  // Each round takes one server from each domain, so no domain has more than `round` members.
  for (std::size_t round = 1; round <= kMaxWitnessCount; ++round) {
    const std::size_t min_count = 2 * loss_count * round + 1;
    for (const Servers& domain : domains) {
      if (domain.size() < round || members.size() == kMaxWitnessCount) continue;
      members.push_back(domain[round - 1]->id);
      if (members.size() >= min_count) valid_count = members.size();
    }
  }
  members.resize(valid_count);
  std::ranges::sort(members);
  return members;
}

}  // namespace stripeflow::meta
