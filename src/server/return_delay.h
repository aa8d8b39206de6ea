#pragma once

#include "meta_client/meta_client.h"
#include "server/server_options.h"

namespace stripeflow {

// For a server that has given up its shard because it was too slow or unreachable. Only load shows
// whether it has recovered, and each attempt delays a job. So this waits until clients have left
// the shard idle, or for a longer time. Both times double with each absence, and count only once
// the server reaches its acting owner. It returns at once if the disk is needed.
Task<> WaitBeforeReturn(MetaClient& meta, Network& network, const ServerOptions& options);

}  // namespace stripeflow
