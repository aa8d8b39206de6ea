#include "protocol/shard_map.h"

#include <map>
#include <set>
#include <tuple>

#include "base/mix_bits.h"
#include "protocol/lost_domains.h"

namespace stripeflow {
namespace {

constexpr std::size_t kCoarseShardCount = 8;

bool CanHostActingOwner(const ServerInfo& server) {
  return server.is_live && !server.IsActing() && !server.shard.is_evacuating;
}

}  // namespace

bool LacksDisk(const ServerInfo& server) {
  if (server.shard.is_rebuilt) return false;
  return server.IsActing() || !server.is_live || server.is_degraded;
}

bool CanFailOver(const ClusterView& view, ServerId shard) {
  if (!view.has_failover) return false;
  const ServerInfo* self = view.FindServer(shard);
  if (self != nullptr && self->is_awaited) return false;
  const auto is_survivor = [shard](const ServerInfo& server) {
    return server.id != shard && CanHostActingOwner(server);
  };
  return CountLostDomains(view, ListLostServers(view, shard, LacksDisk)) <= GetLossBudget(view) &&
         std::ranges::any_of(view.servers, is_survivor);
}

bool CanWriteWithout(const ClusterView& view, ServerId shard) {
  const bool has_one_domain = view.CountDomains() == 1;  // Then each disk counts as one.
  std::set<DomainId> domains;
  for (const ServerInfo& server : view.servers) {
    if (server.id == shard || !server.HasLiveDisk() || !view.MayShareFile(shard, server.id))
      continue;
    domains.insert(has_one_domain ? server.id : server.GetDomain());
  }
  return domains.size() > GetLossBudget(view);
}

bool IsOtherServerRepairing(const ClusterView& view, ServerId shard) {
  return std::ranges::any_of(view.servers, [&](const ServerInfo& server) {
    return server.id != shard && server.needs_repair && server.HasLiveDisk() &&
           view.MayShareFile(shard, server.id);
  });
}

ServerId ChooseActingOwner(const ClusterView& view, ServerId shard) {
  const ServerInfo* info = view.FindServer(shard);
  if (info == nullptr || info->expired_revision == 0 || info->is_awaited) return kNoServer;
  // A shard that has moved already needs an owner in any case.
  if (!info->IsActing() && !info->shard.is_rebuilt && !CanFailOver(view, shard)) return kNoServer;
  std::map<ServerId, std::size_t> shard_counts;
  for (const ServerInfo& server : view.servers) {
    if (server.IsActing() && server.expired_revision == 0)
      ++shard_counts[server.shard.acting_owner];
  }
  // The shard's own domain may be about to fail too, and a failure in another pool must not stop
  // it. The hash spreads shards that expire together, and keeps the choice stable among views. An
  // acting owner that has given up cannot reach some server. The choice then varies with the epoch,
  // and less with the load, so that it does not alternate between the ends of one link.
  const bool has_given_up = info->IsActing() && info->unfit_revision != 0;
  const std::uint64_t salt = has_given_up ? MixBits(info->incarnation) : 0;
  const auto get_rank = [&](ServerId server) {
    return std::tuple(has_given_up && view.ShareFailureDomain(server, info->shard.acting_owner),
                      view.ShareFailureDomain(server, shard), view.GetPool(server) != info->pool,
                      shard_counts[server] / (has_given_up ? kCoarseShardCount : 1),
                      MixBits((std::uint64_t{shard} << 32U | server) + salt));
  };
  ServerId chosen = kNoServer;
  for (const ServerInfo& server : view.servers) {
    if (!CanHostActingOwner(server)) continue;
    if (chosen == kNoServer || get_rank(server.id) < get_rank(chosen)) chosen = server.id;
  }
  return chosen;
}

bool IsDiskWithdrawn(const ClusterView& view, ServerId shard) {
  const ServerInfo* info = view.FindServer(shard);
  return info != nullptr && info->shard.is_evacuating && !info->shard.is_retired &&
         (info->shard.is_rebuilt || CanFailOver(view, shard));
}

Status CheckEnoughServersRemain(const ClusterView& view, FileId file, const Layout& layout) {
  if (layout.redundancy != Redundancy::kParity) return {};
  std::size_t remaining_count = 0;
  for (const ServerId id : layout.servers) {
    // An unknown server may be newer than `view`.
    const ServerInfo* server = view.FindServer(id);
    if (server == nullptr || !server->shard.is_retired) ++remaining_count;
    if (remaining_count > GetLossBudget(view)) return {};
  }
  return MakeError(ESTALE, "file={} was deleted or copied before its servers were drained", file);
}

Status CheckServersNotRetired(const ClusterView& view, FileId file, const Layout& layout) {
  if (view.restore_state == RestoreState::kNone) return {};
  return CheckEnoughServersRemain(view, file, layout);
}

}  // namespace stripeflow
