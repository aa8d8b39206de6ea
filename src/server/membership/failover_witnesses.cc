#include "server/membership/failover_witnesses.h"

#include <set>

#include "protocol/lost_domains.h"
#include "protocol/meta_restore_messages.h"
#include "redundancy/peers/peer_table.h"

namespace stripeflow {
namespace {

// More than are needed, so that a slow disk does not delay the failover.
constexpr std::size_t kConcurrentCallCount = 6;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Task<Status> SaveFailoverOnPeers(EventLoop& loop, Network& network, const Membership& membership,
                                 const ServerOptions& options) {
  const ClusterView& view = membership.view();
  const SaveSnapshotRequest request{view.revision};
  PeerTable peers(loop, network, options.cluster_key, view);
  std::set<DomainId> saved_domains;
  std::set<DomainId> reached_domains;  // Within the current lease duration.
  std::set<DomainId> called_domains;
  Condition saved(loop);
  const auto call_peer = [&](ServerId peer, DomainId domain) -> Task<> {
    const Result<EmptyReply> reply = co_await peers.Call(peer, request, kIndexCallTimeout);
    called_domains.erase(domain);
    if (!reply.ok()) co_return;
    saved_domains.insert(domain);
    reached_domains.insert(domain);
    saved.NotifyAll();
  };
  TaskScope calls;
  TimePoint isolation_time = loop.Now() + view.settings.GetLeaseDuration();
  while (true) {
    if (peers.view().revision != view.revision) peers.Update(view);
    // If all servers have the same name, each disk is a domain.
    const bool has_domains = view.CountDomains() > 1;
    const auto get_domain = [&](ServerId id) { return has_domains ? view.GetDomain(id) : id; };
    std::set<DomainId> domains;
    std::set<DomainId> live_domains;
    const std::size_t first_index = loop.GenerateRandom() % view.servers.size();
    for (std::size_t step = 0; step < view.servers.size(); ++step) {
      const ServerInfo& peer = view.servers[(first_index + step) % view.servers.size()];
      const DomainId domain = get_domain(peer.id);
      if (peer.shard.is_rebuilt || domain == get_domain(options.server_id)) continue;
      domains.insert(domain);
      if (peer.HasLiveDisk()) live_domains.insert(domain);
      if (peer.HasLiveDisk() && !reached_domains.contains(domain) &&
          called_domains.size() < kConcurrentCallCount && called_domains.insert(domain).second) {
        calls.Spawn(call_peer(peer.id, domain));
      }
    }
    // A restore presumes that a shard which has taken writes has two witnesses.
    const std::size_t required_count = std::max(GetFailoverWitnessCount(view, domains.size()),
                                                std::min<std::size_t>(live_domains.size(), 2));
    if (saved_domains.size() >= required_count) co_return Status();
    if (loop.Now() >= isolation_time) {
      // The host's own domain is all that an isolated owner reaches.
      if (reached_domains.size() <= 1 && live_domains.size() > 2) {
        co_return MakeError(kShardMovedError, "server={} cannot reach the other domains",
                            options.acting_owner);
      }
      // A partition may have begun after the first replies.
      reached_domains.clear();
      isolation_time = loop.Now() + view.settings.GetLeaseDuration();
    }
    co_await saved.WaitUntil(loop.Now() + kRetryDelay);
  }
}

}  // namespace stripeflow
