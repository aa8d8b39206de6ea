#pragma once

#include "meta_client/meta_client.h"
#include "server/server_options.h"

namespace stripeflow {

// Returns the highest log position of this server that its peers have from commit records. It waits
// until the intact disks of all other domains but one have answered, or only drained ones are
// missing, unless `options` accept a loss of data. With `asks_all_servers`, it needs the answer of
// every server but those that are drained and down.
Task<LogPosition> QueryPeerPositions(MetaClient& meta, Network& network,
                                     const ServerOptions& options,
                                     const RegisterReply& registration, bool asks_all_servers);

// In a cluster of a few servers, has the live ones fetch a view that includes this new server.
Task<> AnnounceNewServer(EventLoop& loop, Network& network, const ServerOptions& options,
                         ClusterView view);

}  // namespace stripeflow
