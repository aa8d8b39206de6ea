#include "meta/placement/pool_plan.h"

#include <bit>
#include <map>

#include "protocol/cluster_domains.h"

namespace stripeflow::meta {
namespace {

struct Domain {
  std::size_t usable_count = 0;  // Of its servers that are not draining.
  PoolSet pools = 0;
};
using DomainMap = std::map<DomainId, Domain>;

DomainMap ListDomains(const ClusterView& view) {
  const ClusterDomains cluster_domains(view);
  DomainMap domains;
  for (const ServerInfo& server : view.servers) {
    Domain& domain = domains[cluster_domains.GetDomain(server.id)];
    domain.usable_count += server.is_draining ? 0 : 1;
    domain.pools |= MakePoolSet(server.pool);
  }
  return domains;
}

std::size_t CountUsableDomains(const DomainMap& domains) {
  return std::ranges::count_if(domains,
                               [](const auto& entry) { return entry.second.usable_count != 0; });
}

struct PoolSize {
  void AddDomain(const Domain& domain) {
    domain_count += domain.usable_count != 0 ? 1 : 0;
    server_count += domain.usable_count;
  }
  // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
  auto operator<=>(const PoolSize&) const = default;

  std::size_t domain_count = 0;
  std::size_t server_count = 0;
};

std::vector<PoolSize> MeasurePools(const DomainMap& domains, std::size_t pool_count) {
  std::vector<PoolSize> sizes(pool_count);
  for (const auto& [id, domain] : domains) {
    if (domain.pools != 0) sizes[std::countr_zero(domain.pools)].AddDomain(domain);
  }
  return sizes;
}

bool HaveMinSize(const std::vector<PoolSize>& sizes, const PoolLimits& limits) {
  return std::ranges::all_of(sizes, [&](const PoolSize& size) {
    return size.domain_count >= limits.min_domain_count &&
           size.server_count >= limits.min_server_count;
  });
}

void AddToSmallestPool(Domain& domain, std::vector<PoolSize>& sizes) {
  const auto smallest = std::ranges::min_element(sizes);
  domain.pools = MakePoolSet(static_cast<PoolId>(smallest - sizes.begin()));
  smallest->AddDomain(domain);
}

// Gives each new domain the smallest pool. Returns false if the pools must be formed again, because
// a domain is in two, or one has at most half of a limit.
bool ExtendPools(DomainMap& domains, std::size_t pool_count, const PoolLimits& limits) {
  const auto is_split = [](const auto& entry) { return std::popcount(entry.second.pools) > 1; };
  if (std::ranges::any_of(domains, is_split)) return false;
  std::vector<PoolSize> sizes = MeasurePools(domains, pool_count);
  for (auto& [id, domain] : domains) {
    if (domain.pools == 0) AddToSmallestPool(domain, sizes);
  }
  return HaveMinSize(sizes, {limits.min_domain_count / 2 + 1, limits.min_server_count / 2 + 1});
}

void DivideById(DomainMap& domains, std::size_t pool_count) {
  const std::size_t domain_count = CountUsableDomains(domains);
  std::size_t index = 0;
  for (auto& [id, domain] : domains) {
    const std::size_t pool = std::min(index * pool_count / domain_count, pool_count - 1);
    domain.pools = MakePoolSet(static_cast<PoolId>(pool));
    if (domain.usable_count != 0) ++index;
  }
}

void DivideBySize(DomainMap& domains, std::size_t pool_count) {
  std::vector<Domain*> ordered_domains;
  for (auto& [id, domain] : domains) ordered_domains.push_back(&domain);
  std::ranges::stable_sort(ordered_domains, std::greater(), &Domain::usable_count);
  std::vector<PoolSize> sizes(pool_count);
  for (Domain* domain : ordered_domains) AddToSmallestPool(*domain, sizes);
}

// Forms as many pools as can each reach both limits, and returns their number.
std::size_t FormPools(DomainMap& domains, const PoolLimits& limits) {
  std::size_t server_count = 0;
  for (const auto& entry : domains) server_count += entry.second.usable_count;
  for (std::size_t count = std::min({CountUsableDomains(domains) / limits.min_domain_count,
                                     server_count / limits.min_server_count, kMaxPoolCount});
       count > 1; --count) {
    for (const auto divide : {DivideById, DivideBySize}) {
      divide(domains, count);
      if (HaveMinSize(MeasurePools(domains, count), limits)) return count;
    }
  }
  return 1;
}

}  // namespace

std::optional<PoolPlan> PlanPools(const ClusterView& view, const PoolLimits& limits) {
  if (view.settings.redundancy != Redundancy::kParity) return std::nullopt;
  const std::vector<PoolSet> old_links =
      view.pool_links.empty() ? MakeUnlinkedPools(1) : view.pool_links;
  DomainMap domains = ListDomains(view);
  DomainMap extended_domains = domains;
  std::size_t pool_count = FormPools(domains, limits);
  // A merger would join the pools' failure budgets, so a few drains cause none.
  if (pool_count <= old_links.size() && ExtendPools(extended_domains, old_links.size(), limits)) {
    domains = std::move(extended_domains);
    pool_count = old_links.size();
  }
  if (pool_count == 1) return old_links.size() == 1 ? std::nullopt : std::optional(PoolPlan());

  const ClusterDomains cluster_domains(view);
  PoolPlan plan{.links = MakeUnlinkedPools(pool_count)};
  std::vector<PoolSet> successors(old_links.size());  // By old pool: where its servers are now.
  plan.moves_servers = pool_count != old_links.size();
  bool has_new_server = false;
  for (const ServerInfo& server : view.servers) {
    const PoolSet pools = domains[cluster_domains.GetDomain(server.id)].pools;
    plan.members.push_back({server.id, static_cast<PoolId>(std::countr_zero(pools))});
    (server.pool == kNoPool ? has_new_server : plan.moves_servers) |=
        plan.members.back().pool != server.pool;
    if (server.pool != kNoPool) successors[server.pool] |= pools;
  }
  if (!plan.moves_servers && !has_new_server) return std::nullopt;
  for (std::size_t first = 0; first < old_links.size(); ++first) {
    for (std::size_t second = 0; second <= first; ++second) {
      if ((old_links[first] & MakePoolSet(static_cast<PoolId>(second))) != 0)
        LinkPools(successors[first], successors[second], plan.links);
    }
  }
  return plan;
}

PoolSet GetPools(const ClusterView& view, const Layout& layout) {
  PoolSet pools = 0;
  for (const ServerId id : layout.servers) pools |= MakePoolSet(view.GetPool(id));
  return pools;
}

bool LinkPools(PoolSet first, PoolSet second, std::vector<PoolSet>& links) {
  bool has_changed = false;
  for (std::size_t pool = 0; pool < links.size(); ++pool) {
    const PoolSet own = MakePoolSet(static_cast<PoolId>(pool));
    const PoolSet added = ((first & own) != 0 ? second : 0) | ((second & own) != 0 ? first : 0);
    has_changed |= (added & ~links[pool]) != 0;
    links[pool] |= added;
  }
  return has_changed;
}

std::vector<PoolSet> MakeUnlinkedPools(std::size_t pool_count) {
  std::vector<PoolSet> links(pool_count);
  for (std::size_t pool = 0; pool < pool_count; ++pool)
    links[pool] = MakePoolSet(static_cast<PoolId>(pool));
  return links;
}

}  // namespace stripeflow::meta
