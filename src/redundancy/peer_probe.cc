#include "redundancy/peer_probe.h"

namespace stripeflow {
namespace {

constexpr Duration kMaxPingLatency = 500ms;
// A late answer raises that limit for this long.
constexpr Duration kLatencyLifetime = 1min;

}  // namespace

void PeerProbe::Probe(const std::vector<ServerId>& servers) {
  const TimePoint min_time = context_.loop.Now() - kMaxPingLatency;
  for (const ServerId server : servers) {
    const Peer& peer = peers_[server];
    if (server != context_.server_id() && !peer.is_pending && peer.ping_time < min_time) {
      pings_.Spawn(Ping(server));
    }
  }
}

Task<> PeerProbe::Ping(ServerId server) {
  Peer& peer = peers_[server];
  peer.ping_time = context_.loop.Now();
  peer.is_pending = true;
  const PingRequest request;
  const auto reply = co_await context_.peers.Call(server, request, kIndexCallTimeout);
  peer.is_pending = false;
  peer.has_failed = !reply.ok();
  if (reply.ok()) peer.latency = context_.loop.Now() - peer.ping_time;
}

// Overloaded servers answer late. Passes without them would end the passes that can free
// everything.
Duration PeerProbe::GetMaxLatency() const {
  Duration latency{};
  for (const auto& [server, peer] : peers_) {
    if (peer.ping_time > context_.loop.Now() - kLatencyLifetime)
      latency = std::max(latency, peer.latency);
  }
  return kMaxPingLatency + 4 * latency;
}

std::vector<ServerId> PeerProbe::ListUnresponsive(const std::vector<ServerId>& servers) const {
  std::vector<ServerId> unresponsive = servers;
  const Duration max_latency = GetMaxLatency();
  std::erase_if(unresponsive, [&](ServerId server) {
    if (server == context_.server_id()) return true;
    if (!context_.peers.IsLive(server)) return false;
    const auto found = peers_.find(server);
    if (found == peers_.end()) return true;
    const Peer& peer = found->second;
    return !peer.has_failed &&
           (!peer.is_pending || context_.loop.Now() - peer.ping_time < max_latency);
  });
  return unresponsive;
}

}  // namespace stripeflow
