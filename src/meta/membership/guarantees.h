#pragma once

#include "meta/key_value/operation.h"
#include "net/credentials.h"
#include "net/network.h"
#include "protocol/guarantee_messages.h"

// The metadata service's part of the short lease.
namespace stripeflow::meta {

// Server id: its latest SetGuarantorsRequest.
inline constexpr Table kGuarantors{"/stripeflow/guarantors/"};

Task<Result<EmptyReply>> SetGuarantors(Operation& operation, const SetGuarantorsRequest& request);

// Finds out whether a server that has stopped renewing its lease has also stopped answering.
class GuaranteeRevoker {
 public:
  GuaranteeRevoker(OperationRunner& runner, Network& network, const Credentials& credentials)
      : runner_(runner), network_(network), credentials_(credentials) {}

  // `idle_time` is that of the lease of `server`, which is in `view`. Returns whether the lease can
  // end, unless it has been renewed since before the call.
  Task<bool> RevokeGuarantees(const ClusterView& view, const ServerInfo& server,
                              Duration idle_time);

 private:
  Task<Status> CallGuarantor(const ClusterView& view, RevokeGuaranteeRequest request);

  OperationRunner& runner_;
  Network& network_;
  const Credentials credentials_;
};

}  // namespace stripeflow::meta
