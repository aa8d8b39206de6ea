#include "meta/placement/server_selection.h"

#include <cmath>
#include <functional>
#include <numeric>
#include <set>

#include "base/mix_bits.h"
#include "protocol/cluster_domains.h"
#include "protocol/placement.h"

namespace stripeflow::meta {
namespace {

using ServerList = std::vector<ServerId>;

// clang 14 cannot compile the std::ranges::subrange that std::ranges::rotate returns.
void RotateFrom(ServerList& servers, std::size_t first_index, std::uint64_t distance) {
  if (first_index >= servers.size()) return;
  const auto first = servers.begin() + first_index;
  std::rotate(first, first + distance % (servers.size() - first_index), servers.end());
}

// Returns the pools that can hold the file, or else the union of as few pools as it needs.
std::vector<ServerList> ListCandidates(const ClusterView& view, FileId id, const ServerList& usable,
                                       std::size_t stripe_count, std::size_t min_domain_count) {
  if (view.pool_links.empty()) return {usable};
  const ClusterDomains cluster_domains(view);
  const auto can_hold_file = [&](const ServerList& servers) {
    std::set<DomainId> domains;
    for (const ServerId server : servers) {
      domains.insert(cluster_domains.GetDomain(server));
      if (domains.size() >= min_domain_count) return servers.size() >= stripe_count;
    }
    return false;
  };
  std::vector<ServerList> pools(view.pool_links.size());
  for (const ServerId server : usable) pools[view.GetPool(server)].push_back(server);
  if (std::ranges::any_of(pools, can_hold_file)) {
    std::erase_if(pools, std::not_fn(can_hold_file));
    return pools;
  }
  ServerList servers;
  for (std::size_t step = 0; step < pools.size() && !can_hold_file(servers); ++step)
    std::ranges::copy(pools[(id + step) % pools.size()], std::back_inserter(servers));
  std::ranges::sort(servers);
  return {servers};
}

// Consecutive files start one stripe width apart, so they overlap little. The step is coprime to
// the number of servers, so every server starts equally many.
ServerList SelectInTurn(const ClusterView& view, FileId id, const std::vector<ServerList>& pools,
                        std::size_t stripe_count) {
  std::size_t server_count = 0;
  for (const ServerList& pool : pools) server_count += pool.size();
  std::size_t step = stripe_count;
  while (std::gcd(step, server_count) != 1) ++step;
  std::size_t start_index = id % server_count * step % server_count;
  auto pool = pools.begin();
  for (; start_index >= pool->size(); ++pool) start_index -= pool->size();
  ServerList servers = InterleaveDomains(view, *pool);
  RotateFrom(servers, 0, start_index);
  return servers;
}

double GetWeight(const ClusterView& view, ServerId server) {
  return view.FindServer(server)->placement_weight;
}

double SumWeights(const ClusterView& view, const ServerList& servers) {
  double sum = 0;
  for (const ServerId server : servers) sum += GetWeight(view, server);
  return sum;
}

bool HaveEqualWeights(const ClusterView& view, const ServerList& servers) {
  return std::ranges::all_of(servers, [&](ServerId server) {
    return GetWeight(view, server) == GetWeight(view, servers.front());
  });
}

// Systematic sampling: the servers are intervals on a line, by domain and as long as their weights,
// and the stripe servers are those at `stripe_count` equidistant points. `phase` is in [0, 1).
ServerList SampleServers(const ClusterView& view, ServerList pool, std::size_t stripe_count,
                         double phase) {
  // No server can get two stripes, so the heaviest intervals are cut to the distance of the points.
  std::ranges::stable_sort(pool, std::greater(), std::bind_front(GetWeight, std::cref(view)));
  double remaining_weight = SumWeights(view, pool);
  double distance = remaining_weight / stripe_count;
  for (std::size_t index = 0; index + 1 < stripe_count && GetWeight(view, pool[index]) > distance;
       ++index) {
    remaining_weight -= GetWeight(view, pool[index]);
    distance = remaining_weight / (stripe_count - index - 1);
  }
  std::ranges::sort(pool, {},
                    [&](ServerId server) { return std::pair(view.GetDomain(server), server); });
  ServerList selected;
  ServerList others;
  double end = 0;
  for (const ServerId server : pool) {
    end += std::min(GetWeight(view, server), distance);
    const bool has_point = (phase + selected.size()) * distance < end;
    // Rounding errors must not change the count.
    const bool is_needed = others.size() == pool.size() - stripe_count;
    (selected.size() < stripe_count && (has_point || is_needed) ? selected : others)
        .push_back(server);
  }
  selected = InterleaveDomains(view, std::move(selected));
  RotateFrom(selected, 0, MixBits(static_cast<std::uint64_t>(std::ldexp(phase, 52))));
  std::ranges::copy(InterleaveDomains(view, std::move(others)), std::back_inserter(selected));
  return selected;
}

ServerList SelectByWeight(const ClusterView& view, FileId id, const std::vector<ServerList>& pools,
                          std::size_t stripe_count) {
  // The multiples of the golden ratio cover [0, 1) evenly over any run of ids.
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  double total_weight = 0;
  for (const ServerList& pool : pools) total_weight += SumWeights(view, pool);
  double position = std::ldexp(static_cast<double>(id * kGoldenRatio >> 32U), -32) * total_weight;
  auto pool = pools.begin();
  for (; position >= SumWeights(view, *pool); ++pool) position -= SumWeights(view, *pool);
  return SampleServers(view, *pool, stripe_count, position / SumWeights(view, *pool));
}

}  // namespace

std::vector<ServerId> SelectServers(const ClusterView& view, FileId id,
                                    const std::vector<ServerId>& usable, std::size_t stripe_count,
                                    std::size_t min_domain_count) {
  const std::vector<ServerList> pools =
      ListCandidates(view, id, usable, stripe_count, min_domain_count);
  ServerList servers = stripe_count == usable.size() || HaveEqualWeights(view, usable)
                           ? SelectInTurn(view, id, pools, stripe_count)
                           : SelectByWeight(view, id, pools, stripe_count);
  // A lost server's data is rebuilt on the spares, so they must not always be its neighbors.
  RotateFrom(servers, stripe_count, MixBits(id));
  return servers;
}

bool AreWeightsEffective(const ClusterView& view, const std::vector<ServerId>& servers,
                         std::size_t stripe_count) {
  const double pool_weight =
      SumWeights(view, servers) / std::max<std::size_t>(view.pool_links.size(), 1);
  return !HaveEqualWeights(view, servers) && std::ranges::all_of(servers, [&](ServerId server) {
    return GetWeight(view, server) * stripe_count <= pool_weight;
  });
}

}  // namespace stripeflow::meta
