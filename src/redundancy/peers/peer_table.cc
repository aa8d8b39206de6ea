#include "redundancy/peers/peer_table.h"

#include <algorithm>

#include "protocol/data_messages.h"

namespace stripeflow {

PeerTable::PeerTable(EventLoop& loop, Network& network, const SecretKey& cluster_key,
                     const ClusterView& view, RedundancyHost* host)
    : loop_(loop), host_(host), network_(network), router_(loop, network, cluster_key, view_) {
  Update(view);
}

void PeerTable::Update(const ClusterView& view) {
  view_ = view;
  for (const ServerInfo& peer : view.servers) RaiseFence({peer.id, peer.incarnation});
  router_.UpdateChannels();
}

std::vector<ServerId> PeerTable::ListLinkedIds(ServerId server) const {
  std::vector<ServerId> ids = ListIds();
  std::erase_if(ids, [&](ServerId id) { return !view_.MayShareFile(server, id); });
  return ids;
}

std::vector<ServerId> PeerTable::ListIds() const {
  std::vector<ServerId> ids;
  ids.reserve(view_.servers.size());
  for (const ServerInfo& peer : view_.servers) ids.push_back(peer.id);
  return ids;
}

Task<bool> PeerTable::CheckUnreachable(ServerId server) {
  if (!Contains(server) || view_.IsActing(server) || router_.HasRelay(server)) co_return false;
  const bool is_disconnected =
      co_await router_.CheckDisconnected(server, view_.settings.GetLeaseDuration());
  co_return is_disconnected && !router_.HasRelay(server);
}

Task<Result<ByteVector>> PeerTable::CallAfterPublication(ServerId server, MessageType type,
                                                         ByteVector body, Duration timeout,
                                                         ByteVector* payload) {
  SF_CO_RETURN_IF_ERROR(co_await host_->WaitUntilPublished(loop_.Now() + timeout));
  co_return co_await router_.Call(server, type, std::move(body), timeout, payload);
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

}  // namespace stripeflow
