#pragma once

#include "meta_client/meta_client.h"
#include "server/health_monitor.h"
#include "server/server_options.h"

namespace stripeflow {

// For a server that has given up its shard with the `cause` kCrawling or kUnreachable. Only load
// shows whether it has recovered, and each attempt delays a job. So this waits until clients have
// left the shard idle, or for a longer time. Both times double with `options.delayed_return_count`,
// and count only once the server reaches its acting owner. It returns at once if the disk is
// needed. Most partitions are short, so an unreachable server makes one early attempt first.
Task<> WaitBeforeReturn(MetaClient& meta, Network& network, const ServerOptions& options,
                        Health cause);

}  // namespace stripeflow
