#include "server/membership/peer_positions.h"

#include <spdlog/spdlog.h>

#include <set>

#include "protocol/relay_messages.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 5s;
// The other peers get this long after the required answers, whose disks may have been rolled back
// too.
constexpr Duration kLateAnswerTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRelayInterval = 1s;
// In a larger cluster, the other servers get the view only with their next heartbeat.
constexpr std::size_t kMaxAnnouncedServerCount = kMaxPositionPeerCount + 1;

// Returns an empty reply if the cluster has given up the disk of `peer`.
Task<Result<PeerPositionReply>> QueryPeer(MetaClient& meta, Network& network,
                                          const ServerOptions& options, ServerId peer,
                                          std::uint64_t disk_id, bool asks_all_servers) {
  const TimePoint deadline = meta.loop().Now() + kCallTimeout;
  // A peer that restarts may register another address.
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await meta.GetView(kHeartbeatInterval, deadline));
  const ServerInfo* info = view->FindServer(peer);
  if (info == nullptr || info->shard.is_rebuilt) co_return PeerPositionReply();
  if (asks_all_servers && info->is_draining && !info->is_awaited && !info->is_live)
    co_return PeerPositionReply();
  // With a server id, the channel would refuse a peer that is starting too.
  Channel channel(meta.loop(), network, {.secret = options.cluster_key}, info->address);
  SF_CO_ASSIGN_OR_RETURN(const auto identity, co_await channel.WaitUntilConnected(deadline));
  if (identity.server_id != peer) co_return MakeError(ENOTCONN, "the peer is not server={}", peer);
  const PeerPositionRequest request{disk_id};
  SF_CO_ASSIGN_OR_RETURN(const PeerPositionReply reply, co_await channel.Call(request, deadline));
  // An empty directory may be a mount point without its disk.
  if (asks_all_servers && reply.disk_incarnation == 0)
    co_return MakeError(ENOTCONN, "the disk of server={} has not registered", peer);
  co_return reply;
}

// One attempt through a random live server. It reaches only a `peer` that is serving.
Task<Result<PeerPositionReply>> QueryPeerThroughRelay(MetaClient& meta, Network& network,
                                                      const ServerOptions& options, ServerId peer,
                                                      std::uint64_t disk_id) {
  EventLoop& loop = meta.loop();
  const TimePoint deadline = loop.Now() + kCallTimeout;
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await meta.GetView(kHeartbeatInterval, deadline));
  std::vector<std::string> addresses;
  for (const ServerInfo& relay : view->servers) {
    if (relay.id != options.server_id && relay.id != peer && relay.HasLiveDisk())
      addresses.push_back(relay.address);
  }
  if (addresses.empty()) co_return MakeError(ENOTCONN, "no server can relay to server={}", peer);
  Channel channel(loop, network, {.secret = options.cluster_key},
                  addresses[loop.GenerateRandom() % addresses.size()]);
  const RelayRequest request{.server = peer,
                             .type = PeerPositionRequest::kType,
                             .body = Encode(PeerPositionRequest{disk_id}),
                             .timeout_us = ToMicroseconds(kCallTimeout)};
  SF_CO_ASSIGN_OR_RETURN(const RelayReply reply, co_await channel.Call(request, deadline));
  if (reply.error) co_return Status(ENOTCONN, reply.error->message);
  co_return Decode<PeerPositionReply>(reply.body);
}

Task<Result<PositionPeers>> ListPeers(MetaClient& meta, ServerId self, bool asks_all_servers) {
  const TimePoint deadline = meta.loop().Now() + kCallTimeout;
  const GetPositionPeersRequest request{self};
  if (!asks_all_servers) co_return co_await meta.Call(request, deadline);
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await meta.GetView(0s, deadline));
  PositionPeers record;
  for (const ServerInfo& server : view->servers) {
    if (server.id != self) record.peers.push_back({server.id});
  }
  co_return record;
}

}  // namespace

Task<Result<PeerPositionReply>> PeerPositionTable::HandleRequest(PeerPositionRequest request) {
  if (!is_loaded_) co_await LoadEntries();
  if (request.position == 0 && !entries_.contains(request.disk_id)) co_return PeerPositionReply();
  Entry& entry = entries_[request.disk_id];
  entry.received_position = std::max(entry.received_position, request.position);
  if (entry.saved_position < request.position) {
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    if (entry.saved_position < request.position) SF_CO_RETURN_IF_ERROR(co_await SaveEntries());
  }
  co_return PeerPositionReply{entry.received_position};
}

Task<> PeerPositionTable::LoadEntries() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (is_loaded_) co_return;
  const std::string contents = co_await file_.Load();
  is_loaded_ = true;
  const auto saved = Decode<std::vector<PeerPositionRequest>>(AsBytes(contents));
  if (!saved.ok()) co_return;
  for (const auto& [disk_id, position] : *saved) entries_[disk_id] = {position, position};
}

Task<Status> PeerPositionTable::SaveEntries() {
  std::vector<PeerPositionRequest> saved;
  saved.reserve(entries_.size());
  for (const auto& [disk_id, entry] : entries_) saved.push_back({disk_id, entry.received_position});
  std::string contents(AsString(Encode(saved)));
  SF_CO_RETURN_IF_ERROR(co_await file_.Save(std::move(contents)));
  for (const auto& [disk_id, position] : saved) entries_[disk_id].saved_position = position;
  co_return Status();
}

Task<LogPosition> QueryPeerPositions(MetaClient& meta, Network& network,
                                     const ServerOptions& options, std::uint64_t disk_id,
                                     bool asks_all_servers) {
  EventLoop& loop = meta.loop();
  Result<PositionPeers> record = co_await ListPeers(meta, options.server_id, asks_all_servers);
  while (!record.ok()) {
    co_await SleepFor(loop, kRetryDelay);
    record = co_await ListPeers(meta, options.server_id, asks_all_servers);
  }
  TimePoint deadline = options.accepts_data_loss ? loop.Now() + kCallTimeout : TimePoint::max();
  LogPosition position = 0;
  std::size_t answer_count = 0;
  std::set<ServerId> pending_peers;
  Condition answered(loop);
  // Only the first answer of each peer counts.
  const auto await_answer = [&](PositionPeer peer,
                                Task<Result<PeerPositionReply>> query) -> Task<> {
    const Result<PeerPositionReply> reply = co_await query;
    if (!reply.ok() || pending_peers.erase(peer.server) == 0) co_return;
    position = std::max(position, reply->position);
    if (!asks_all_servers && reply->disk_id == peer.disk_id &&
        ++answer_count > GetSkippablePeerCount(record->peers.size()))
      deadline = std::min(deadline, loop.Now() + kLateAnswerTimeout);
    answered.NotifyAll();
  };
  const auto query_directly = [&](PositionPeer peer) -> Task<> {
    while (pending_peers.contains(peer.server)) {
      co_await await_answer(
          peer, QueryPeer(meta, network, options, peer.server, disk_id, asks_all_servers));
      co_await SleepFor(loop, kRetryDelay);
    }
  };
  const auto query_through_relays = [&](PositionPeer peer) -> Task<> {
    TaskScope attempts;
    while (true) {
      co_await SleepFor(loop, kRelayInterval);
      if (!pending_peers.contains(peer.server)) break;
      attempts.Spawn(
          await_answer(peer, QueryPeerThroughRelay(meta, network, options, peer.server, disk_id)));
    }
  };
  TaskScope queries;
  for (const PositionPeer& peer : record->peers) {
    pending_peers.insert(peer.server);
    queries.Spawn(query_directly(peer));
    queries.Spawn(query_through_relays(peer));
  }
  for (TimePoint log_time = loop.Now() + kCallTimeout;
       !pending_peers.empty() && loop.Now() < deadline;) {
    if (loop.Now() >= log_time) {
      spdlog::warn(
          "server {}: waiting for {} of servers=[{}] to confirm that this disk is current. If "
          "their disks are lost, start it with \"stripeflow server replace --accept-data-loss\"",
          options.server_id, asks_all_servers ? "all" : "any", fmt::join(pending_peers, ","));
      log_time = loop.Now() + 2 * kCallTimeout;
    }
    co_await answered.WaitUntil(std::min(deadline, log_time));
  }
  co_return position;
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
