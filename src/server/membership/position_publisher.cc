#include "server/membership/position_publisher.h"

#include <map>
#include <set>

namespace stripeflow {
namespace {

// Without an answer of the metadata service for this long, the peers get the positions too.
constexpr Duration kMinFallbackDelay = 250ms;
// On a slow link, requests to the peers only add load, so the delay follows the last latency.
constexpr int kFallbackLatencyFactor = 4;
constexpr Duration kMaxFallbackDelay = 1s;
constexpr Duration kRetryDelay = 100ms;

// Returns live servers of distinct other domains. It never returns only one, because the start of
// `self` after a crash would then depend on one domain.
std::vector<PositionPeer> ChoosePeers(const ClusterView& view, ServerId self) {
  // Starting after `self` spreads the load.
  const std::size_t first_index =
      std::ranges::upper_bound(view.servers, self, {}, &ServerInfo::id) - view.servers.begin();
  // If all servers have the same name, each disk is a domain.
  const bool has_domains = view.CountDomains() > 1;
  std::set<DomainId> domains = {has_domains ? view.GetDomain(self) : self};
  std::vector<PositionPeer> peers;
  for (std::size_t step = 0; step < view.servers.size() && peers.size() < kMaxPositionPeerCount;
       ++step) {
    const ServerInfo& server = view.servers[(first_index + step) % view.servers.size()];
    if (server.HasLiveDisk() && domains.insert(has_domains ? server.GetDomain() : server.id).second)
      peers.push_back({server.id, server.incarnation});
  }
  if (peers.size() == 1) peers.clear();
  return peers;
}

}  // namespace

PositionPublisher::PositionPublisher(MetaClient& meta, Network& network, Store& store,
                                     const Membership& membership, const ServerOptions& options,
                                     Incarnation incarnation)
    : meta_(meta),
      loop_(meta.loop()),
      store_(store),
      membership_(membership),
      server_id_(options.server_id),
      incarnation_(incarnation),
      call_timeout_(membership.view().settings.GetLeaseDuration() / 2),
      flushed_position_(store.GetPosition()),
      confirmed_position_(flushed_position_),
      changed_(loop_),
      channels_(loop_, network, {.secret = options.cluster_key}, 2 * kMaxPositionPeerCount) {
  if (membership.view().settings.redundancy == Redundancy::kNone) {
    replicator_.emplace(loop_, network, store, membership, options,
                        [this] { store_.AllowCommits(GetCommitPosition()); });
  }
  store_.SetFlushHandler([this](LogPosition position) {
    if (replicator_) replicator_->NoteFlush(position);
    flushed_position_ = position;
    changed_.NotifyAll();
  });
  tasks_.Spawn(PublishInEtcd());
}

void PositionPublisher::NoteViewChange() {
  if (replicator_) replicator_->NoteViewChange();
  changed_.NotifyAll();
}

Task<> PositionPublisher::PublishInEtcd() {
  PublishPositionRequest request{server_id_, incarnation_};
  std::optional<std::vector<PositionPeer>> recorded_peers;
  for (Revision view_revision = 0;;) {
    if (const ClusterView& view = membership_.view(); view.revision != view_revision) {
      view_revision = view.revision;
      request.peers = ChoosePeers(view, server_id_);
    }
    request.view_revision = recorded_peers == request.peers ? 0 : view_revision;
    if (request.position == flushed_position_ && request.view_revision == 0) {
      co_await changed_.Wait();
      continue;
    }
    // Until the reply, etcd may have either list.
    TaskScope fallback;
    if (recorded_peers && !recorded_peers->empty() && !request.peers.empty()) {
      fallback.Spawn(PublishOnPeers({*recorded_peers, request.peers}));
    }
    while (true) {
      request.position = flushed_position_;
      const TimePoint send_time = loop_.Now();
      const auto reply = co_await meta_.Call(request, send_time + call_timeout_);
      last_latency_ = loop_.Now() - send_time;
      request.previous_revision = reply.ok() ? reply->revision : 0;
      if (reply.ok()) {
        if (!reply->has_outdated_peer) recorded_peers = request.peers;
        break;
      }
      co_await SleepFor(loop_, kRetryDelay);
    }
    // A refused list is chosen again from the next view.
    request.peers = recorded_peers.value_or(std::vector<PositionPeer>());
    ConfirmPosition(request.position);
  }
}

Task<> PositionPublisher::PublishOnPeers(std::array<std::vector<PositionPeer>, 2> lists) {
  co_await SleepFor(loop_, std::clamp(kFallbackLatencyFactor * last_latency_, kMinFallbackDelay,
                                      kMaxFallbackDelay));
  std::map<std::pair<ServerId, Incarnation>, LogPosition> stored_positions;
  const auto send_positions = [&](PositionPeer peer, LogPosition* stored_position) -> Task<> {
    while (true) {
      while (*stored_position == flushed_position_) co_await changed_.Wait();
      const LogPosition position = flushed_position_;
      co_await SendToPeer(peer, position);
      *stored_position = position;
      const auto lacks_position = [&](const PositionPeer& other) {
        return stored_positions.at({other.server, other.incarnation}) < position;
      };
      const auto has_position = [&](const std::vector<PositionPeer>& peers) {
        return std::cmp_less_equal(std::ranges::count_if(peers, lacks_position),
                                   GetSkippablePeerCount(peers.size()));
      };
      if (std::ranges::all_of(lists, has_position)) ConfirmPosition(position);
    }
  };
  for (const std::vector<PositionPeer>& peers : lists) {
    for (const PositionPeer& peer : peers)
      stored_positions[{peer.server, peer.incarnation}] = confirmed_position_;
  }
  TaskScope senders;
  for (auto& [peer, position] : stored_positions)
    senders.Spawn(send_positions({peer.first, peer.second}, &position));
  co_await SleepUntil(loop_, TimePoint::max());
}

Task<> PositionPublisher::SendToPeer(PositionPeer peer, LogPosition position) {
  const PeerPositionRequest request{store_.GetIdentity()->disk_id, position};
  while (true) {
    const ServerInfo* info = membership_.view().FindServer(peer.server);
    if (info != nullptr && membership_.lease().IsValid()) {
      const std::shared_ptr<Channel> channel = channels_.GetChannel(*info);
      const auto reply = co_await channel->Call(request, loop_.Now() + call_timeout_);
      // Otherwise the peer may run on another disk than the recorded one.
      if (reply.ok() && reply->disk_incarnation == peer.incarnation) co_return;
      if (reply.status().code() == ETIMEDOUT) channel->Disconnect("no reply");
    }
    co_await SleepFor(loop_, kRetryDelay);
  }
}

void PositionPublisher::ConfirmPosition(LogPosition position) {
  confirmed_position_ = std::max(confirmed_position_, position);
  store_.AllowCommits(GetCommitPosition());
}

LogPosition PositionPublisher::GetCommitPosition() const {
  return replicator_ ? std::min(confirmed_position_, replicator_->replicated_position())
                     : confirmed_position_;
}

}  // namespace stripeflow
