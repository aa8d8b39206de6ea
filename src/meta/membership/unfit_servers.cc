#include "meta/membership/unfit_servers.h"

#include <cstdlib>

#include "protocol/shard_map.h"

namespace stripeflow::meta {

void WriteUnfitServer(Operation& operation, ServerId id, const UnfitRecord& record) {
  operation.Write(kUnfitServers.GetKey(id), record);
  operation.Write(kMembershipKey, Marker());
}

Task<Result<EmptyReply>> ReportUnreachable(ViewCache& views, const EventLoop& loop,
                                           Operation& operation,
                                           const ReportUnreachableRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
  const ServerInfo* server = view->FindServer(request.server);
  if (server == nullptr) co_return MakeError(ENXIO, "server={} is not registered", request.server);
  if (server->incarnation != request.incarnation || !server->HasLiveDisk() ||
      !CanFailOver(*view, server->id)) {
    co_return EmptyReply();
  }
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<UnfitRecord>(
                                                kUnfitServers.GetKey(request.server)));
  // Thousands of clients may report together, and each record changes the view.
  const UnfitRecord record{request.incarnation, loop.GetUnixTimeNs()};
  const std::chrono::nanoseconds age(std::abs(record.report_time_ns - stored.value.report_time_ns));
  if (stored.value.incarnation != record.incarnation || age >= 2 * kHeartbeatInterval) {
    WriteUnfitServer(operation, request.server, record);
  }
  co_return EmptyReply();
}

}  // namespace stripeflow::meta
