#include "meta/membership/log_positions.h"

namespace stripeflow::meta {
namespace {

Task<Result<Revision>> WritePosition(Operation& operation, const PublishPositionRequest& request) {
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
  operation.Write(key, position);
  co_return kCommitRevision;
}

}  // namespace

Task<Result<PublishPositionReply>> PublishPosition(OperationRunner& runner,
                                                   PublishPositionRequest request) {
  auto write =
      runner.Run<Revision>([&](Operation& operation) { return WritePosition(operation, request); });
  SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await write);
  co_return PublishPositionReply{revision};
}

Task<Result<Stored<ServerProgress>>> TakePublishedProgress(Operation& operation, ServerId server) {
  const std::string key = kLogPositions.GetKey(server);
  SF_CO_ASSIGN_OR_RETURN(auto progress,
                         co_await operation.Read<ServerProgress>(kServerLeases.GetKey(server)));
  SF_CO_ASSIGN_OR_RETURN(const auto position, co_await operation.Read<LogPosition>(key));
  progress.value.position = std::max(progress.value.position, position.value);
  operation.Delete(key);
  operation.Delete(kPositionPeers.GetKey(server));
  co_return progress;
}

}  // namespace stripeflow::meta
