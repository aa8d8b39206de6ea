#include "server/position_publisher.h"

#include <functional>
#include <map>

namespace stripeflow {
namespace {

// Without an answer of the metadata service for this long, the peers get the positions too.
constexpr Duration kFallbackDelay = 250ms;
constexpr Duration kRetryDelay = 100ms;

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
      flushed_(loop_),
      channels_(loop_, network, {.secret = options.cluster_key}, kPositionPeerCount) {
  store_.SetFlushHandler([this](LogPosition position) {
    flushed_position_ = position;
    flushed_.NotifyAll();
  });
  tasks_.Spawn(PublishInEtcd());
}

Task<> PositionPublisher::PublishInEtcd() {
  PublishPositionRequest request{server_id_, incarnation_};
  while (true) {
    while (request.position == flushed_position_) co_await flushed_.Wait();
    TaskScope fallback;
    for (std::size_t index = 0; index < kPositionPeerCount; ++index)
      fallback.Spawn(SendToPeer(index));
    while (true) {
      request.position = flushed_position_;
      const auto reply = co_await meta_.Call(request, loop_.Now() + call_timeout_);
      request.previous_revision = reply.ok() ? reply->revision : 0;
      if (reply.ok()) break;
      co_await SleepFor(loop_, kRetryDelay);
    }
    ConfirmPosition(request.position);
  }
}

Task<> PositionPublisher::SendToPeer(std::size_t peer_index) {
  co_await SleepFor(loop_, kFallbackDelay);
  for (LogPosition sent_position = 0;;) {
    while (sent_position == flushed_position_) co_await flushed_.Wait();
    const std::vector<const ServerInfo*> peers = ListPeers();
    if (peer_index < peers.size() && membership_.lease().IsValid()) {
      const std::shared_ptr<Channel> channel = channels_.GetChannel(*peers[peer_index]);
      const PeerPositionRequest request{store_.GetIdentity()->disk_id, flushed_position_};
      const auto reply = co_await channel->Call(request, loop_.Now() + call_timeout_);
      if (reply.ok()) {
        ConfirmPosition(sent_position = request.position);
        continue;
      }
      if (reply.status().code() == ETIMEDOUT) channel->Disconnect("no reply");
    }
    co_await SleepFor(loop_, kRetryDelay);
  }
}

std::vector<const ServerInfo*> PositionPublisher::ListPeers() const {
  const ClusterView& view = membership_.view();
  std::vector<const ServerInfo*> peers;
  for (const ServerInfo& server : view.servers) {
    if (server.id != server_id_ && !server.IsActing()) peers.push_back(&server);
  }
  // Starting after this server's id spreads the load.
  std::rotate(peers.begin(), std::ranges::upper_bound(peers, server_id_, {}, &ServerInfo::id),
              peers.end());
  const auto shares_domain = [domain = view.GetDomain(server_id_)](const ServerInfo* peer) {
    return peer->GetDomain() == domain;
  };
  const auto is_live_elsewhere = [&](const ServerInfo* peer) {
    return peer->is_live && !shares_domain(peer);
  };
  if (std::ranges::any_of(peers, is_live_elsewhere)) std::erase_if(peers, shares_domain);
  std::map<DomainId, const ServerInfo*> first_peers;
  for (const ServerInfo* peer : peers) first_peers.try_emplace(peer->GetDomain(), peer);
  std::stable_partition(peers.begin(), peers.end(), [&](const ServerInfo* peer) {
    return first_peers[peer->GetDomain()] == peer;
  });
  // The others may have started since the last heartbeat.
  std::stable_partition(peers.begin(), peers.end(), std::mem_fn(&ServerInfo::is_live));
  return peers;
}

void PositionPublisher::ConfirmPosition(LogPosition position) {
  confirmed_position_ = std::max(confirmed_position_, position);
  store_.AllowCommits(confirmed_position_);
}

}  // namespace stripeflow
