#include "server/membership/peer_position_table.h"

#include "protocol/data_messages.h"

namespace stripeflow {

Result<PeerPositionReply> PeerPositionTable::HandleQuery(const PeerPositionRequest& request) {
  // An empty directory may be a mount point without its disk.
  const std::optional<StoreIdentity> identity = store_.GetIdentity();
  if (!identity || identity->server_id != server_id_ || store_.GetLastIncarnation() == 0)
    return MakeError(kRetryError, "server={} has no registered disk", server_id_);
  const auto [server, incarnation] = request.requester;
  Entry& entry = entries_[server];
  entry.queried_incarnation = std::max(entry.queried_incarnation, incarnation);
  return PeerPositionReply{std::max(entry.received_position, store_.GetPeerPosition(server)),
                           store_.GetLastIncarnation(), store_.HasLostRecords()};
}

std::vector<ServerPosition> PeerPositionTable::ListFencedPositions(
    const std::vector<ServerPosition>& positions, const ClusterView& view) const {
  std::vector<ServerPosition> fenced;
  for (const ServerPosition& named : positions) {
    const Incarnation incarnation = GetIncarnation(named.position);
    const auto entry = entries_.find(named.server);
    const ServerInfo* info = view.FindServer(named.server);
    if ((entry != entries_.end() && entry->second.queried_incarnation > incarnation) ||
        (info != nullptr && info->incarnation > incarnation)) {
      fenced.push_back(named);
    }
  }
  return fenced;
}

std::optional<PutPeerPositions> PeerPositionTable::AddPositions(
    std::vector<ServerPosition> positions) {
  std::erase_if(positions, [this](const ServerPosition& named) {
    return named.server == server_id_ || named.position <= store_.GetPeerPosition(named.server);
  });
  if (positions.empty()) return std::nullopt;
  for (const auto& [server, position] : positions) {
    LogPosition& received = entries_[server].received_position;
    received = std::max(received, position);
  }
  return PutPeerPositions{std::move(positions)};
}

}  // namespace stripeflow
