#include "meta/membership/log_positions.h"

namespace stripeflow::meta {
namespace {

// Returns false and changes nothing if the incarnation of a peer is outdated.
Task<Result<bool>> WritePeers(Operation& operation, const PublishPositionRequest& request) {
  if (request.peers.size() > kMaxPositionPeerCount) {
    co_return MakeError(EINVAL, "peer_count={} exceeds {}", request.peers.size(),
                        kMaxPositionPeerCount);
  }
  const std::string key = kPositionPeers.GetKey(request.server);
  std::vector<KeyRange> keys = {{key}};
  for (const PositionPeer& peer : request.peers) keys.push_back({kServers.GetKey(peer.server)});
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<PositionPeers>(key));
  // Requests can arrive out of order.
  if (request.view_revision <= stored.value.view_revision) co_return true;
  PositionPeers record{request.view_revision};
  for (const PositionPeer& peer : request.peers) {
    SF_CO_ASSIGN_OR_RETURN(const auto server,
                           co_await operation.Read<ServerRecord>(kServers.GetKey(peer.server)));
    if (server.value.incarnation != peer.incarnation) co_return false;
    record.peers.push_back({peer.server, peer.incarnation, server.value.disk_id});
  }
  operation.Write(key, record);
  co_return true;
}

Task<Result<Revision>> WritePosition(Operation& operation, const PublishPositionRequest& request,
                                     bool& has_outdated_peer) {
  const std::string key = kLogPositions.GetKey(request.server);
  LogPosition position = request.position;
  if (request.previous_revision > 0 && !operation.is_retry()) {
    operation.Watch(key, request.previous_revision);
  } else {
    SF_CO_ASSIGN_OR_RETURN(const auto server,
                           co_await operation.Read<ServerRecord>(kServers.GetKey(request.server)));
    if (!server.exists() || server.value.is_removed ||
        server.value.incarnation != request.incarnation) {
      co_return MakeError(kSupersededError, "incarnation={} of server={} is not the latest",
                          request.incarnation, request.server);
    }
    SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<LogPosition>(key));
    position = std::max(position, stored.value);
  }
  if (request.view_revision != 0) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_recorded, co_await WritePeers(operation, request));
    has_outdated_peer = !is_recorded;
  }
  operation.Write(key, position);
  co_return kCommitRevision;
}

}  // namespace

Task<Result<PublishPositionReply>> PublishPosition(OperationRunner& runner,
                                                   PublishPositionRequest request) {
  PublishPositionReply reply;
  auto write = runner.Run<Revision>([&](Operation& operation) {
    return WritePosition(operation, request, reply.has_outdated_peer);
  });
  SF_CO_ASSIGN_OR_RETURN(reply.revision, co_await write);
  co_return reply;
}

Task<Result<PositionPeers>> GetPositionPeers(KeyValueStore& store,
                                             GetPositionPeersRequest request) {
  SF_CO_ASSIGN_OR_RETURN(
      auto stored, co_await ReadValue<PositionPeers>(store, kPositionPeers.GetKey(request.server)));
  co_return std::move(stored.value);
}

Task<Result<Stored<ServerProgress>>> TakePublishedProgress(Operation& operation, ServerId server) {
  const std::string key = kLogPositions.GetKey(server);
  SF_CO_ASSIGN_OR_RETURN(auto progress,
                         co_await operation.Read<ServerProgress>(kServerLeases.GetKey(server)));
  SF_CO_ASSIGN_OR_RETURN(const auto position, co_await operation.Read<LogPosition>(key));
  progress.value.position = std::max(progress.value.position, position.value);
  operation.Delete(key);
  co_return progress;
}

}  // namespace stripeflow::meta
