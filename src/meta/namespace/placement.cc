#include "meta/namespace/placement.h"

#include <algorithm>
#include <set>

#include "base/mix_bits.h"
#include "meta/placement/pool_plan.h"
#include "meta/placement/server_selection.h"
#include "protocol/lost_domains.h"
#include "protocol/placement.h"
#include "protocol/shard_map.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kDefaultStripeSize = 64 * kKiB;

// A delegate; with parity also the holders, and another for when one is slow.
std::size_t GetSpareCount(const ClusterView& view) {
  return view.settings.redundancy == Redundancy::kParity ? GetLossBudget(view) + 2 : 1;
}

// Returns the removed servers. Keeps those that are short of space if the others are fewer than
// `min_server_count` or have too few domains. If they are the majority, and the weights can fill
// all servers together, the others would only be a bottleneck.
std::vector<ServerId> RemoveFullServers(const ClusterView& view, std::size_t stripe_count,
                                        std::size_t min_server_count,
                                        std::vector<ServerId>& servers) {
  std::vector<ServerId> full_servers;
  std::vector<ServerId> others;
  for (const ServerId id : servers)
    (view.FindServer(id)->is_short_of_space ? full_servers : others).push_back(id);
  if (full_servers.empty() || others.size() < min_server_count) return {};
  if (others.size() <= full_servers.size() && AreWeightsEffective(view, servers, stripe_count))
    return {};
  const Placement placement(view, {.servers = servers, .redundancy = view.settings.redundancy});
  const std::size_t min_count =
      view.settings.redundancy == Redundancy::kParity ? GetMinDomainCount(view) : 1;
  if (placement.CountDomains(others) < std::min(min_count, placement.CountDomains(servers)))
    return {};
  servers = std::move(others);
  return full_servers;
}

// A rebuild stays within the server set, and the reserve assumes that it can use all servers. Those
// that are short of space still have their reserves.
void AddFullSpares(const ClusterView& view, FileId id, std::vector<ServerId> full_servers,
                   std::size_t set_size, Layout& layout) {
  const PoolSet pools = GetPools(view, layout);
  std::erase_if(full_servers,
                [&](ServerId server) { return (pools & MakePoolSet(view.GetPool(server))) == 0; });
  full_servers = InterleaveDomains(view, std::move(full_servers));
  const std::size_t first_index = MixBits(id) % std::max<std::size_t>(full_servers.size(), 1);
  set_size = std::min(set_size, kMaxServerSetSize);
  for (std::size_t step = 0; step < full_servers.size() && layout.servers.size() < set_size; ++step)
    layout.servers.push_back(full_servers[(first_index + step) % full_servers.size()]);
}

void AddMissingDomains(const ClusterView& view, std::span<const ServerId> candidates,
                       Layout& layout) {
  std::set<DomainId> domains;
  for (const ServerId server : layout.servers) {
    domains.insert(view.GetDomain(server));
    if (domains.size() >= GetMinDomainCount(view)) return;
  }
  for (const ServerId server : candidates) {
    if (domains.size() >= GetMinDomainCount(view) || layout.servers.size() == kMaxServerSetSize)
      break;
    if (domains.insert(view.GetDomain(server)).second) layout.servers.push_back(server);
  }
}

std::size_t CountDomains(const ClusterView& view, const Layout& layout) {
  return Placement(view, layout).CountDomains(layout.servers);
}

bool MayBecomeUsable(const ServerInfo& server) {
  return !server.HasLiveDisk() && !server.is_draining && !server.shard.is_retired &&
         server.pool != kNoPool;
}

// A layout is permanent, so the servers that may return fill it up to `set_size`. One that has not
// failed over counts as a loss in the file, and is added only if later writes may need its domain.
void AddAbsentSpares(const ClusterView& view, std::size_t set_size, Layout& layout) {
  const PoolSet pools = GetPools(view, layout);
  std::vector<ServerId> absent_disks;
  for (const ServerInfo& server : view.servers) {
    if (!MayBecomeUsable(server)) continue;
    // A truncate needs every spare, and would wait for this one without a limit.
    if (!server.IsActing() && !CanFailOver(view, server.id)) continue;
    if (layout.servers.size() == kMaxServerSetSize) break;
    const std::size_t domain_count = CountDomains(view, layout);
    layout.servers.push_back(server.id);
    const bool adds_missing_domain =
        domain_count < GetMinDomainCount(view) && CountDomains(view, layout) > domain_count;
    const bool fills_spare = server.IsActing() && layout.servers.size() <= set_size &&
                             (pools & MakePoolSet(server.pool)) != 0;
    if (server.HasAbsentDisk()) absent_disks.push_back(server.id);
    // Each pool may have absent disks of its own.
    if ((adds_missing_domain || fills_spare) &&
        Placement(view, layout).CountDomains(absent_disks) <= GetLossBudget(view))
      continue;
    layout.servers.pop_back();
    std::erase(absent_disks, server.id);
  }
}

}  // namespace

std::size_t GetMinDomainCount(const ClusterView& view) { return 2 * GetLossBudget(view) + 1; }

Duration GetStartWaitDuration(const ClusterView& view) {
  Layout layout{.redundancy = Redundancy::kParity};
  std::vector<ServerId> live_servers;
  std::vector<ServerId> down_servers;
  for (const ServerInfo& server : view.servers) {
    if (server.is_draining || server.shard.is_rebuilt) continue;
    layout.servers.push_back(server.id);
    (server.HasLiveDisk() ? live_servers : down_servers).push_back(server.id);
  }
  if (down_servers.empty()) return {};
  const Placement placement(view, layout);
  if (placement.CountDomains(down_servers) > GetLossBudget(view) &&
      (live_servers.size() <= down_servers.size() ||
       placement.CountDomains(live_servers) < GetMinDomainCount(view))) {
    return view.settings.GetLeaseDuration();
  }
  const auto may_be_starting = [&](ServerId id) { return !view.FindServer(id)->IsActing(); };
  return std::ranges::any_of(down_servers, may_be_starting) ? kHeartbeatInterval / 2 : Duration();
}

bool LacksDomainOfDownServer(const ClusterView& view, const Layout& layout) {
  if (!view.has_failover || std::ranges::none_of(view.servers, MayBecomeUsable)) return false;
  const std::size_t domain_count = CountDomains(view, layout);
  if (domain_count >= GetMinDomainCount(view)) return false;
  Layout wider_layout = layout;
  for (const ServerInfo& server : view.servers) {
    if (MayBecomeUsable(server) &&
        std::ranges::find(layout.servers, server.id) == layout.servers.end())
      wider_layout.servers.push_back(server.id);
  }
  return CountDomains(view, wider_layout) > domain_count;
}

Result<Layout> ChooseLayout(const ClusterView& view, FileId id, std::uint32_t stripe_size,
                            std::uint32_t stripe_count, bool keeps_width) {
  Layout layout{.stripe_size = stripe_size != 0 ? stripe_size : kDefaultStripeSize,
                .redundancy = view.settings.redundancy};
  SF_RETURN_IF_ERROR(ValidateStriping({stripe_size, stripe_count}));
  std::vector<ServerId> usable;
  for (const ServerInfo& server : view.servers) {
    if (server.HasLiveDisk() && !server.is_draining && server.pool != kNoPool)
      usable.push_back(server.id);
  }
  if (stripe_count == 0) stripe_count = kDefaultStripeCount;
  std::vector<ServerId> full_servers =
      RemoveFullServers(view, stripe_count, keeps_width ? stripe_count : 0, usable);
  const bool is_majority_full = full_servers.size() > usable.size();
  const std::size_t required_count =
      layout.redundancy == Redundancy::kParity ? GetLossBudget(view) + 1 : 1;
  if (usable.size() < required_count) {
    return MakeError(kMetaUnavailableError,
                     "a new file needs {} storage servers that are live and not draining, but the "
                     "cluster has {}",
                     required_count, usable.size());
  }
  layout.stripe_count = std::min(stripe_count, static_cast<std::uint32_t>(usable.size()));
  usable = SelectServers(view, id, usable, layout.stripe_count, GetMinDomainCount(view));
  const std::size_t set_size =
      std::min({layout.stripe_count + GetSpareCount(view), usable.size(), kMaxServerSetSize});
  layout.servers.assign(usable.begin(), usable.begin() + set_size);
  if (layout.redundancy != Redundancy::kParity) return layout;
  const bool has_domains = view.CountDomains() != 1;
  if (has_domains) AddMissingDomains(view, std::span(usable).subspan(set_size), layout);
  if (has_domains && HasTooFewDomains(view, layout)) {
    std::set<std::string> names;
    for (const ServerId server : layout.servers)
      names.insert(fmt::format("\"{}\"", view.FindServer(server)->domain.name));
    return MakeError(kMetaUnavailableError,
                     "a new file needs {} failure domains, but only {} {} servers that are "
                     "live and not draining",
                     required_count, fmt::join(names, " and "), names.size() == 1 ? "has" : "have");
  }
  const std::size_t full_width_size = stripe_count + GetSpareCount(view);
  const std::size_t min_size = layout.servers.size() + (is_majority_full ? GetSpareCount(view) : 0);
  AddFullSpares(view, id, std::move(full_servers), std::max(full_width_size, min_size), layout);
  AddAbsentSpares(view, full_width_size, layout);
  return layout;
}

}  // namespace stripeflow::meta
