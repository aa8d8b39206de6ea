#include "server/peer_positions.h"

#include <spdlog/spdlog.h>

#include <set>

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentQueryCount = 64;
constexpr Duration kQueryTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;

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
                                     const ServerOptions& options,
                                     const RegisterReply& registration, std::uint64_t disk_id) {
  EventLoop& loop = meta.loop();
  TimePoint deadline = loop.Now() + registration.view.settings.GetLeaseDuration() / 2;
  LogPosition position = 0;
  std::set<ServerId> pending_peers;
  Condition answered(loop);
  Semaphore permits(loop, kConcurrentQueryCount);
  const auto query_once = [&](ServerId peer) -> Task<Result<PeerPositionReply>> {
    // A peer that restarts may register another address.
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await meta.GetView(kQueryTimeout, deadline));
    const ServerInfo* info = view->FindServer(peer);
    if (info == nullptr || info->IsActing()) co_return PeerPositionReply();
    const Semaphore::Permit permit = co_await permits.Acquire();
    // With a server id, the channel would refuse a peer that is starting too.
    Channel channel(loop, network, {.secret = options.cluster_key}, info->address);
    SF_CO_ASSIGN_OR_RETURN(const auto identity, co_await channel.WaitUntilConnected(deadline));
    if (identity.server_id != peer)
      co_return MakeError(ENOTCONN, "the peer is not server={}", peer);
    const PeerPositionRequest request{disk_id};
    co_return co_await channel.Call(request, deadline);
  };
  const auto query_until_answered = [&](ServerId peer) -> Task<> {
    Result<PeerPositionReply> reply = co_await query_once(peer);
    while (!reply.ok()) {
      co_await SleepFor(loop, kRetryDelay);
      reply = co_await query_once(peer);
    }
    position = std::max(position, reply->position);
    pending_peers.erase(peer);
    if (pending_peers.size() == 1) deadline = std::min(deadline, loop.Now() + kQueryTimeout);
    answered.NotifyAll();
  };
  for (const ServerInfo& peer : registration.view.servers) {
    const bool was_down =
        peer.expired_revision != 0 && peer.expired_revision <= registration.published.view_revision;
    if (peer.id != options.server_id && !peer.IsActing() && !was_down)
      pending_peers.insert(peer.id);
  }
  TaskScope queries;
  for (const ServerId peer : std::set(pending_peers)) queries.Spawn(query_until_answered(peer));
  while (!pending_peers.empty() && loop.Now() < deadline) co_await answered.WaitUntil(deadline);
  if (!pending_peers.empty()) {
    spdlog::warn("server {}: starts without the log positions that servers={} may keep for it",
                 options.server_id, fmt::join(pending_peers, ","));
  }
  co_return position;
}

Task<> AnnounceNewServer(EventLoop& loop, Network& network, const ServerOptions& options,
                         const ClusterView& view) {
  if (view.servers.size() > kPositionPeerCount + 1) co_return;
  const auto call_peer = [&](std::size_t index) -> Task<> {
    if (!view.servers[index].HasLiveDisk()) co_return;
    Channel channel(loop, network, {.secret = options.cluster_key}, view.servers[index].address);
    const RefreshViewRequest request;
    std::ignore = co_await channel.Call(request, loop.Now() + kHeartbeatInterval);
  };
  co_await ForEachConcurrently(view.servers.size(), view.servers.size(), call_peer);
}

}  // namespace stripeflow
