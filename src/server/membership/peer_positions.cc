#include "server/membership/peer_positions.h"

#include <spdlog/spdlog.h>

#include <set>

#include "protocol/cluster_domains.h"
#include "protocol/file_list_cursor.h"
#include "protocol/log_position_messages.h"
#include "protocol/lost_domains.h"
#include "protocol/placement.h"
#include "protocol/relay_messages.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 5s;
// The other peers get this long after the required answers, whose disks may have been rolled back
// too.
constexpr Duration kLateAnswerTimeout = 1s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kRelayInterval = 1s;
constexpr Duration kFileComparisonInterval = 5s;
constexpr std::size_t kConcurrentQueryCount = 128;
// In a larger cluster, the other servers get the view only with their next heartbeat.
constexpr std::size_t kMaxAnnouncedServerCount = 8;

// A drain is the operator's decision to do without a server that is down.
bool IsGivenUp(const ServerInfo& peer) { return peer.is_draining && !peer.HasLiveDisk(); }

class PositionQuery {
 public:
  PositionQuery(MetaClient& meta, Network& network, const ServerOptions& options,
                const RegisterReply& registration, bool asks_all_servers)
      : meta_(meta),
        loop_(meta.loop()),
        network_(network),
        options_(options),
        registration_(registration),
        asks_all_servers_(asks_all_servers),
        request_{{options.server_id, registration.incarnation}},
        answered_(loop_),
        permits_(loop_, kConcurrentQueryCount) {}

  Task<LogPosition> Run() {
    for (const ServerInfo& peer : registration_.view.servers) {
      if (peer.id == options_.server_id || IsExempt(&peer)) continue;
      if (!registration_.view.MayShareFile(options_.server_id, peer.id)) continue;
      pending_peers_.insert(peer.id);
      queries_.Spawn(QueryDirectly(peer.id));
      queries_.Spawn(QueryThroughRelays(peer.id));
    }
    if (!asks_all_servers_ && registration_.view.settings.redundancy == Redundancy::kParity)
      queries_.Spawn(CompareFilesWithSkippedPeers());
    TimePoint deadline = options_.accepts_data_loss ? loop_.Now() + kCallTimeout : TimePoint::max();
    const auto is_acting = [this](ServerId peer) { return registration_.view.IsActing(peer); };
    for (TimePoint log_time = loop_.Now() + kCallTimeout;
         !pending_peers_.empty() && loop_.Now() < deadline;) {
      if (HasEnoughAnswers()) {
        if (std::ranges::all_of(pending_peers_, is_acting)) break;
        deadline = std::min(deadline, loop_.Now() + kLateAnswerTimeout);
      }
      if (loop_.Now() >= log_time) {
        spdlog::warn(
            "server {}: waiting for servers=[{}] to confirm that this disk is current. If they "
            "cannot start, \"stripeflow server drain\" for each of them ends the wait",
            options_.server_id, fmt::join(pending_peers_, ","));
        log_time = loop_.Now() + 2 * kCallTimeout;
      }
      co_await answered_.WaitUntil(std::min(deadline, log_time));
    }
    co_return position_;
  }

 private:
  // Whether the cluster has given up the disk of `peer`, or that has no position which etcd lacks.
  bool IsExempt(const ServerInfo* peer) const {
    if (peer == nullptr || peer->shard.is_rebuilt) return true;
    if (asks_all_servers_) return IsGivenUp(*peer) && !peer->is_awaited;
    return peer->expired_revision != 0 &&
           peer->expired_revision <= registration_.published.view_revision;
  }

  bool HasEnoughAnswers() const {
    if (asks_all_servers_) return false;
    if (std::ranges::includes(given_up_peers_, pending_peers_)) return true;
    return has_answers_for_all_files_ ||
           CanSkip(ClusterDomains(registration_.view), ListSkippedPeers());
  }

  // The list only shrinks.
  std::vector<ServerId> ListSkippedPeers() const {
    std::vector<ServerId> peers;
    std::ranges::set_union(pending_peers_, lossy_peers_, std::back_inserter(peers));
    return peers;
  }

  template <typename Domains>
  bool CanSkip(const Domains& domains, const std::vector<ServerId>& peers) const {
    std::set<DomainId> skipped;
    for (const ServerId peer : peers) skipped.insert(domains.GetDomain(peer));
    skipped.erase(domains.GetDomain(options_.server_id));
    // A commit record is in at least one domain beside these and this server's.
    return skipped.size() <= GetLossBudget(registration_.view);
  }

  // A commit record stays within the server set of its file. An empty peer may wait for this start,
  // so a second one that shares no file with both must not prolong it. A published position may be
  // on any peers, so this needs parity, from which the catch-up restores a rollback that it misses.
  Task<> CompareFilesWithSkippedPeers() {
    std::vector<ServerId> compared_peers;
    while (!has_answers_for_all_files_) {
      co_await SleepFor(loop_, kFileComparisonInterval);
      std::vector<ServerId> peers = ListSkippedPeers();
      if (peers == compared_peers) continue;
      const Result<bool> can_skip = co_await CanSkipInAllFiles(peers);
      if (!can_skip.ok()) continue;
      has_answers_for_all_files_ = *can_skip;
      compared_peers = std::move(peers);
    }
    answered_.NotifyAll();
  }

  Task<Result<bool>> CanSkipInAllFiles(const std::vector<ServerId>& peers) {
    for (FileListCursor cursor({.server = options_.server_id}); cursor.has_more();) {
      SF_CO_ASSIGN_OR_RETURN(const FilePage page,
                             co_await meta_.Call(cursor.request(), loop_.Now() + kCallTimeout));
      for (const ListedFile& file : page.files) {
        std::vector<ServerId> servers = file.layout.servers;
        std::erase_if(servers, [&](ServerId id) { return !std::ranges::binary_search(peers, id); });
        if (!CanSkip(Placement(registration_.view, file.layout), servers)) co_return false;
      }
      cursor.AdvancePast(page);
    }
    co_return true;
  }

  Task<> QueryDirectly(ServerId peer) {
    for (Duration delay = kMinRetryDelay; pending_peers_.contains(peer);
         delay = std::min(delay * 5 / 4, kMaxRetryDelay)) {
      // After a failure, the next attempt follows.
      std::ignore = co_await TryDirectQuery(peer);
      co_await SleepFor(loop_, delay);
    }
  }

  Task<Status> TryDirectQuery(ServerId peer) {
    const Semaphore::Permit permit = co_await permits_.Acquire();
    const TimePoint deadline = loop_.Now() + kCallTimeout;
    // A peer that restarts may register another address.
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await meta_.GetView(kHeartbeatInterval, deadline));
    const ServerInfo* info = view->FindServer(peer);
    if (IsExempt(info)) {
      FinishPeer(peer);
      co_return Status();
    }
    if (IsGivenUp(*info) && given_up_peers_.insert(peer).second) answered_.NotifyAll();
    if (info->IsActing()) co_return MakeNoDiskError(peer);
    // With a server id, the channel would refuse a peer that is starting too.
    Channel channel(loop_, network_, {.secret = options_.cluster_key}, info->address);
    SF_CO_ASSIGN_OR_RETURN(const auto identity, co_await channel.WaitUntilConnected(deadline));
    if (identity.server_id != peer)
      co_return MakeError(ENOTCONN, "the peer is not server={}", peer);
    SF_CO_ASSIGN_OR_RETURN(const auto reply, co_await channel.Call(request_, deadline));
    co_return co_await AddAnswer(peer, reply);
  }

  Task<> QueryThroughRelays(ServerId peer) {
    TaskScope attempts;
    while (true) {
      co_await SleepFor(loop_, kRelayInterval);
      if (!pending_peers_.contains(peer)) break;
      attempts.Spawn(TryRelayedQuery(peer), [](const Status& /*status*/) {});
    }
  }

  // One attempt through a random live server. It reaches only a `peer` that is serving.
  Task<Status> TryRelayedQuery(ServerId peer) {
    const TimePoint deadline = loop_.Now() + kCallTimeout;
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await meta_.GetView(kHeartbeatInterval, deadline));
    const ServerInfo* info = view->FindServer(peer);
    std::vector<const ServerInfo*> relays;
    for (const ServerInfo& relay : view->servers) {
      if (relay.id != options_.server_id && relay.id != peer && relay.HasLiveDisk())
        relays.push_back(&relay);
    }
    if (info == nullptr || !info->HasLiveDisk() || relays.empty())
      co_return MakeError(ENOTCONN, "no server can relay to server={}", peer);
    Channel channel(loop_, network_, {.secret = options_.cluster_key},
                    relays[loop_.GenerateRandom() % relays.size()]->address);
    const RelayRequest request{.server = peer,
                               .type = PeerPositionRequest::kType,
                               .body = Encode(request_),
                               .timeout_us = ToMicroseconds(kCallTimeout)};
    SF_CO_ASSIGN_OR_RETURN(const RelayReply reply, co_await channel.Call(request, deadline));
    if (reply.error) co_return Status(ENOTCONN, reply.error->message);
    SF_CO_ASSIGN_OR_RETURN(const auto answer, Decode<PeerPositionReply>(reply.body));
    co_return co_await AddAnswer(peer, answer);
  }

  Task<Status> AddAnswer(ServerId peer, PeerPositionReply reply) {
    position_ = std::max(position_, reply.position);
    const TimePoint deadline = loop_.Now() + kCallTimeout;
    SF_CO_ASSIGN_OR_RETURN(auto view, co_await meta_.GetView(kHeartbeatInterval, deadline));
    // Only a view with the latest registration of the disk shows whether that was stale.
    if (const ServerInfo* info = view->FindServer(peer);
        info != nullptr && info->incarnation < reply.disk_incarnation) {
      SF_CO_ASSIGN_OR_RETURN(view, co_await meta_.GetView(0s, deadline));
    }
    const ServerInfo* info = view->FindServer(peer);
    if (pending_peers_.contains(peer) && info != nullptr &&
        (info->is_degraded || (reply.has_lost_records && !info->is_live))) {
      lossy_peers_.insert(peer);
    }
    FinishPeer(peer);
    co_return Status();
  }

  void FinishPeer(ServerId peer) {
    pending_peers_.erase(peer);
    answered_.NotifyAll();
  }

  MetaClient& meta_;
  EventLoop& loop_;
  Network& network_;
  const ServerOptions& options_;
  const RegisterReply& registration_;
  const bool asks_all_servers_;
  const PeerPositionRequest request_;
  LogPosition position_ = 0;
  std::set<ServerId> pending_peers_;
  std::set<ServerId> lossy_peers_;  // Their answers prove nothing.
  std::set<ServerId> given_up_peers_;
  bool has_answers_for_all_files_ = false;
  Condition answered_;
  Semaphore permits_;
  TaskScope queries_;
};

}  // namespace

Task<LogPosition> QueryPeerPositions(MetaClient& meta, Network& network,
                                     const ServerOptions& options,
                                     const RegisterReply& registration, bool asks_all_servers) {
  PositionQuery query(meta, network, options, registration, asks_all_servers);
  co_return co_await query.Run();
}

Task<> AnnounceNewServer(EventLoop& loop, Network& network, const ServerOptions& options,
                         ClusterView view) {
  if (view.servers.size() > kMaxAnnouncedServerCount) co_return;
  const auto call_peer = [&](std::size_t index) -> Task<> {
    if (!view.servers[index].HasLiveDisk() || view.servers[index].id == options.server_id)
      co_return;
    Channel channel(loop, network, {.secret = options.cluster_key}, view.servers[index].address);
    const RefreshViewRequest request;
    std::ignore = co_await channel.Call(request, loop.Now() + kHeartbeatInterval);
  };
  co_await ForEachConcurrently(view.servers.size(), view.servers.size(), call_peer);
}

}  // namespace stripeflow
