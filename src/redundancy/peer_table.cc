#include "redundancy/peer_table.h"

#include <algorithm>

#include "base/async.h"
#include "protocol/data_messages.h"

namespace stripeflow {
namespace {

// A catch-up contacts every server once, so a large cluster would otherwise keep a full mesh.
constexpr std::size_t kMaxIdleChannelCount = 128;

}  // namespace

PeerTable::PeerTable(EventLoop& loop, Network& network, const SecretKey& cluster_key,
                     const ClusterView& view)
    : loop_(loop),
      network_(network),
      channels_(loop, network, {.secret = cluster_key}, kMaxIdleChannelCount) {
  Update(view);
}

void PeerTable::Update(const ClusterView& view) {
  view_ = view;
  for (const ServerInfo& peer : view.servers) RaiseFence({peer.id, peer.incarnation});
  channels_.Update(view);
}

std::vector<ServerId> PeerTable::ListIds() const {
  std::vector<ServerId> ids;
  ids.reserve(view_.servers.size());
  for (const ServerInfo& peer : view_.servers) ids.push_back(peer.id);
  return ids;
}

Task<bool> PeerTable::CheckUnreachable(ServerId server) {
  const TimePoint deadline = loop_.Now() + view_.settings.GetLeaseDuration();
  for (std::optional<Incarnation> incarnation;;) {
    const ServerInfo* peer = view_.FindServer(server);
    if (peer == nullptr || !peer->HasLiveDisk()) co_return false;
    if (incarnation && incarnation != peer->incarnation) co_return false;
    if (loop_.Now() >= deadline) co_return true;
    incarnation = peer->incarnation;
    const bool can_connect = co_await CanConnect(server, deadline);
    if (can_connect) co_return false;
    co_await SleepUntil(loop_, std::min(deadline, loop_.Now() + kHeartbeatInterval));
  }
}

Task<bool> PeerTable::CanConnect(ServerId server, TimePoint deadline) {
  const ServerInfo* peer = view_.FindServer(server);
  if (peer == nullptr) co_return false;
  const std::unique_ptr<Channel> channel = channels_.GetChannel(*peer)->Clone();
  const auto identity = co_await channel->WaitUntilConnected(deadline);
  co_return identity.ok();
}

void PeerTable::RaiseFence(const Dependency& current) {
  Incarnation& fence = fences_[current.server];
  if (fence < current.incarnation) ++fence_count_;
  fence = std::max(fence, current.incarnation);
}

Status PeerTable::CheckFence(const Dependency& dependency) const {
  const auto fence = fences_.find(dependency.server);
  if (fence == fences_.end() || fence->second <= dependency.incarnation) return {};
  return MakeError(kFencedError, "server={} has restarted: incarnation={} is older than {}",
                   dependency.server, dependency.incarnation, fence->second);
}

Task<Result<ByteVector>> PeerTable::CallEncoded(ServerId server, MessageType type, ByteVector body,
                                                Duration timeout, ByteVector* payload) {
  const ServerInfo* peer = view_.FindServer(server);
  if (peer == nullptr) {
    co_return MakeError(ENOTCONN, "server={} is not in the cluster view", server);
  }
  const std::shared_ptr<Channel> channel = channels_.GetChannel(*peer);
  const std::uint64_t received_size = channel->GetProgress().received_size;
  Result<ByteVector> reply =
      co_await channel->CallEncoded(type, std::move(body), loop_.Now() + timeout, payload);
  if (reply.ok()) co_return reply;
  // After a partition, a new connection succeeds long before TCP retransmits on the old one. One
  // that is only slow may be delivering the reply to another call.
  const bool is_silent = channel->GetProgress().received_size == received_size;
  if (reply.status().code() == ETIMEDOUT && is_silent) channel->Disconnect("a call timed out");
  co_return reply.status().WithContext(fmt::format("server={}", server));
}

}  // namespace stripeflow
