#include "meta/namespace/placement.h"

#include <algorithm>
#include <set>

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

// A write needs a domain for its data and for each parity, also after the losses that parity
// covers.
std::size_t GetMinDomainCount(const ClusterView& view) { return 2 * GetLossBudget(view) + 1; }

// Keeps the servers that are short of space if the others have too few domains. If they are the
// majority, and the weights can fill all servers together, the others would only be a bottleneck.
void RemoveFullServers(const ClusterView& view, std::size_t stripe_count,
                       std::vector<ServerId>& servers) {
  std::vector<ServerId> others = servers;
  std::erase_if(others, [&](ServerId id) { return view.FindServer(id)->is_short_of_space; });
  if (others.size() == servers.size()) return;
  if (2 * others.size() <= servers.size() && AreWeightsEffective(view, servers, stripe_count))
    return;
  const Placement placement(view, {.servers = servers, .redundancy = view.settings.redundancy});
  const std::size_t min_count =
      view.settings.redundancy == Redundancy::kParity ? GetMinDomainCount(view) : 1;
  if (placement.CountDomains(others) >= std::min(min_count, placement.CountDomains(servers)))
    servers = std::move(others);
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

// A layout is permanent, so it has room for the servers that may return. One that is not rebuilt
// yet counts as a loss in the file, and is added only if later writes may need its domain.
void AddAbsentSpares(const ClusterView& view, Layout& layout) {
  const std::size_t max_size = layout.stripe_count + GetSpareCount(view);
  const PoolSet pools = GetPools(view, layout);
  for (const ServerInfo& server : view.servers) {
    if (!MayBecomeUsable(server)) continue;
    // A truncate needs every spare, and would wait for this one without a limit.
    if (!server.IsActing() && !CanFailOver(view, server.id)) continue;
    if (layout.servers.size() == kMaxServerSetSize) break;
    const std::size_t domain_count = CountDomains(view, layout);
    layout.servers.push_back(server.id);
    const bool adds_missing_domain =
        domain_count < GetMinDomainCount(view) && CountDomains(view, layout) > domain_count;
    const bool fills_spare = server.shard.is_rebuilt && layout.servers.size() <= max_size &&
                             (pools & MakePoolSet(server.pool)) != 0;
    if (!adds_missing_domain && !fills_spare) layout.servers.pop_back();
  }
}

}  // namespace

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
                            std::uint32_t stripe_count) {
  Layout layout{.stripe_size = stripe_size != 0 ? stripe_size : kDefaultStripeSize,
                .redundancy = view.settings.redundancy};
  SF_RETURN_IF_ERROR(ValidateStriping({stripe_size, stripe_count}));
  std::vector<ServerId> usable;
  for (const ServerInfo& server : view.servers) {
    if (server.HasLiveDisk() && !server.is_draining && server.pool != kNoPool)
      usable.push_back(server.id);
  }
  if (stripe_count == 0) stripe_count = kDefaultStripeCount;
  RemoveFullServers(view, stripe_count, usable);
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
  AddAbsentSpares(view, layout);
  return layout;
}

}  // namespace stripeflow::meta
