#include "redundancy/peers/peer_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/async.h"
#include "net/connection_watchdog.h"
#include "protocol/data_messages.h"
#include "protocol/relay_messages.h"
#include "protocol/shard_messages.h"

namespace stripeflow {
namespace {

// A catch-up contacts every server once, so a large cluster would otherwise keep a full mesh.
constexpr std::size_t kMaxIdleChannelCount = 128;
// Per search. Every server may search at once, for a peer that has died.
constexpr std::size_t kMaxRelayCandidateCount = 8;
// A disconnect fails all calls of the channel, such as the passes that run through it. A short
// timeout only shows that one of the two servers was late.
constexpr Duration kMinSharedSilence = 10s;
// The `stall_time` of DisconnectIfDead. It must end before the timeout of a call disconnects.
constexpr Duration kProbeStallTime = 3s;

Status MakeUnknownServerError(ServerId server) {
  return MakeError(ENOTCONN, "server={} is not in the cluster view", server);
}

}  // namespace

PeerRouter::PeerRouter(EventLoop& loop, Network& network, const SecretKey& cluster_key,
                       const ClusterView& view)
    : loop_(loop),
      view_(view),
      channels_(loop, network, {.secret = cluster_key}, kMaxIdleChannelCount) {}

Task<Result<ByteVector>> PeerRouter::Call(ServerId server, MessageType type, ByteVector body,
                                          Duration timeout, ByteVector* payload) {
  const ServerInfo* peer = view_.FindServer(server);
  const ServerId relay = GetRelay(server);
  if (peer == nullptr || relay == kNoServer) {
    co_return co_await CallDirectly(server, type, std::move(body), timeout, payload);
  }
  const RelayRequest request{.server = server,
                             .min_incarnation = peer->incarnation,
                             .type = type,
                             .body = std::move(body),
                             .timeout_us = ToMicroseconds(timeout),
                             .expects_payload = payload != nullptr};
  Result<RelayReply> reply = co_await Channel::DecodeReply<RelayReply>(
      CallDirectly(relay, RelayRequest::kType, Encode(request), timeout, payload));
  // An error of the relay itself must not count as an answer of `server`.
  if (!reply.ok()) {
    co_return MakeError(reply.status().code() == ETIMEDOUT ? ETIMEDOUT : ENOTCONN,
                        "server={}: its relay failed: {}", server, reply.status().message());
  }
  if (!reply->error) co_return std::move(reply->body);
  co_return Status(reply->error->code > 0 ? reply->error->code : EPROTO,
                   std::move(reply->error->message));
}

Task<Result<ByteVector>> PeerRouter::CallDirectly(ServerId server, MessageType type,
                                                  ByteVector body, Duration timeout,
                                                  ByteVector* payload) {
  const ServerInfo* peer = view_.FindServer(server);
  if (peer == nullptr) co_return MakeUnknownServerError(server);
  const std::shared_ptr<Channel> channel = channels_.GetChannel(*peer);
  const std::uint64_t received_size = channel->GetProgress().received_size;
  TaskScope monitor;
  monitor.Spawn(MonitorChannel(server, *channel));
  Result<ByteVector> reply =
      co_await channel->CallEncoded(type, std::move(body), loop_.Now() + timeout, payload);
  if (reply.ok()) co_return reply;
  // After a partition, a new connection succeeds long before TCP retransmits on the old one. One
  // that is only slow may be delivering the reply to another call.
  const bool is_silent = channel->GetProgress().received_size == received_size;
  if (reply.status().code() == ETIMEDOUT && is_silent) {
    // The table and this call hold the other references.
    const bool has_other_calls = channel.use_count() > 2;
    if (RecordSilence(server, received_size, timeout) >= kMinSharedSilence || !has_other_calls) {
      silences_.erase(server);
      channel->Disconnect("a call timed out");
    }
  }
  if (!channel->GetIdentity()) StartRouteCheck(server);
  co_return reply.status().WithContext(fmt::format("server={}", server));
}

Duration PeerRouter::RecordSilence(ServerId server, std::uint64_t received_size, Duration timeout) {
  const Silence latest{received_size, loop_.Now() - timeout};
  Silence& silence = silences_.try_emplace(server, latest).first->second;
  if (silence.received_size != received_size || latest.start_time < silence.start_time)
    silence = latest;
  return loop_.Now() - silence.start_time;
}

Task<bool> PeerRouter::CanConnect(ServerId server, TimePoint deadline) {
  const ServerInfo* peer = view_.FindServer(server);
  if (peer == nullptr) co_return false;
  const std::unique_ptr<Channel> channel = channels_.GetChannel(*peer)->Clone();
  const auto identity = co_await channel->WaitUntilConnected(deadline);
  co_return identity.ok();
}

Task<bool> PeerRouter::CheckDisconnected(ServerId server, Duration duration) {
  const TimePoint deadline = loop_.Now() + duration;
  for (std::optional<Incarnation> incarnation;;) {
    const ServerInfo* peer = view_.FindServer(server);
    if (peer == nullptr || !peer->is_live) co_return false;
    if (incarnation && incarnation != peer->incarnation) co_return false;
    if (loop_.Now() >= deadline) co_return true;
    incarnation = peer->incarnation;
    const bool can_connect = co_await CanConnect(server, deadline);
    if (can_connect) co_return false;
    co_await SleepUntil(loop_, std::min(deadline, loop_.Now() + kHeartbeatInterval));
  }
}

ServerId PeerRouter::GetRelay(ServerId server) const {
  const auto found = relays_.find(server);
  return found != relays_.end() ? found->second : kNoServer;
}

Task<> PeerRouter::MonitorChannel(ServerId server, const Channel& channel) {
  while (true) {
    const std::uint64_t received_size = channel.GetProgress().received_size;
    co_await SleepFor(loop_, view_.settings.GetLeaseDuration() / 4);
    if (channel.GetProgress().received_size != received_size) continue;
    StartRouteCheck(server);
    if (channel.GetIdentity() && probed_servers_.insert(server).second)
      probes_.Spawn(ProbeChannel(server));
  }
}

// A call may take minutes, so only a probe tells a stalled connection from a busy peer.
Task<> PeerRouter::ProbeChannel(ServerId server) {
  if (const ServerInfo* peer = view_.FindServer(server)) {
    const std::shared_ptr<Channel> channel = channels_.GetChannel(*peer);
    const PingRequest request;
    Task<Result<PingReply>> ping = channel->Call(request, TimePoint::max());
    ping.Start();
    TaskScope watchdog;
    watchdog.Spawn(DisconnectIfDead(*channel, kProbeStallTime));
    std::ignore = co_await ping;
  }
  probed_servers_.erase(server);
}

void PeerRouter::StartRouteCheck(ServerId server) {
  if (relays_.try_emplace(server, kNoServer).second) route_checks_.Spawn(CheckRoute(server));
}

Task<> PeerRouter::CheckRoute(ServerId server) {
  const Duration lease_duration = view_.settings.GetLeaseDuration();
  while (true) {
    const bool is_disconnected = co_await CheckDisconnected(server, lease_duration / 4);
    if (!is_disconnected) break;
    ServerId relay = kNoServer;
    if (HasRelay(server)) relay = co_await FindRelay(server, std::vector(1, GetRelay(server)));
    if (relay == kNoServer) relay = co_await FindRelay(server, SampleRelayCandidates(server));
    if (relay == kNoServer) break;
    if (!HasRelay(server)) {
      // The server may have resumed during the search.
      const bool can_connect = co_await CanConnect(server, loop_.Now() + lease_duration / 10);
      if (can_connect) break;
    }
    const ServerInfo* peer = view_.FindServer(server);
    if (peer == nullptr) break;
    if (std::exchange(relays_[server], relay) != relay) {
      spdlog::warn("server={} at {} accepts no connection from this host; server={} relays calls",
                   server, peer->address, relay);
    }
    channels_.GetChannel(*peer)->Disconnect("the server accepts no new connection");
  }
  relays_.erase(server);
}

std::vector<ServerId> PeerRouter::SampleRelayCandidates(ServerId server) const {
  std::vector<ServerId> candidates;
  for (const ServerInfo& peer : view_.servers) {
    if (peer.id != server && peer.HasLiveDisk() && !HasRelay(peer.id))
      candidates.push_back(peer.id);
  }
  while (candidates.size() > kMaxRelayCandidateCount) {
    candidates[loop_.GenerateRandom() % candidates.size()] = candidates.back();
    candidates.pop_back();
  }
  return candidates;
}

// It uses new connections, so that a silent candidate starts no route check of its own.
Task<ServerId> PeerRouter::FindRelay(ServerId server, std::vector<ServerId> candidates) {
  const TimePoint deadline = loop_.Now() + view_.settings.GetLeaseDuration() / 2;
  const ReachabilityRequest request{server};
  const Promise<ServerId> relay(loop_);
  const auto query_candidate = [&](std::size_t index) -> Task<> {
    const ServerInfo* candidate = view_.FindServer(candidates[index]);
    if (candidate == nullptr) co_return;
    const std::unique_ptr<Channel> channel = channels_.GetChannel(*candidate)->Clone();
    const Result<ReachabilityReply> reply = co_await channel->Call(request, deadline);
    if (reply.ok() && reply->is_reachable) relay.Set(candidates[index]);
  };
  const auto query_all_candidates = [&]() -> Task<> {
    co_await ForEachConcurrently(candidates.size(), kMaxRelayCandidateCount, query_candidate);
    relay.Set(kNoServer);
  };
  TaskScope queries;
  queries.Spawn(query_all_candidates());
  co_return co_await relay.Wait();
}

}  // namespace stripeflow
