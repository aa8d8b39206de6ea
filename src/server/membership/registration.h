#pragma once

#include <string>

#include "meta_client/meta_client.h"
#include "server/server_options.h"
#include "store/store.h"

namespace stripeflow {

// Checks the disk against the cluster, formats it if it is empty, takes the next incarnation of the
// server id and starts the store with it (I11, I12). Waits while the metadata service is
// unreachable, and for the lease of an earlier process. `bound_address` is the listening socket's.
Task<Result<RegisterReply>> RegisterServer(MetaClient& meta, Network& network, Store& store,
                                           const ServerOptions& options, std::string bound_address);

// Retries while the metadata service is unreachable. `server_id` is for the log.
Task<Result<ClusterView>> WaitForView(MetaClient& meta, ServerId server_id);

// Returns the address that clients use, or EINVAL if they could not connect to it.
Result<std::string> GetAdvertisedAddress(const std::string& advertised_address,
                                         const std::string& bound_address);

}  // namespace stripeflow
