#include "meta_client/draining.h"

namespace stripeflow {

Task<Status> SetServerDraining(MetaClient& meta, ServerId server, bool is_draining,
                               Duration timeout) {
  const TimePoint deadline = meta.loop().Now() + timeout;
  const GetClusterViewRequest view_request;
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const ClusterView view, co_await meta.Call(view_request, deadline));
    const SetDrainingRequest request{
        .server = server, .is_draining = is_draining, .expected_view_revision = view.revision};
    const Result<EmptyReply> reply = co_await meta.Call(request, deadline);
    if (reply.status().code() != kPreconditionError) co_return reply.status();
  }
}

}  // namespace stripeflow
