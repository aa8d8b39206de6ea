#pragma once

#include "meta_client/meta_client.h"
#include "server/health/health_monitor.h"
#include "server/server_options.h"

namespace stripeflow {

// For a server that has given up its shard because it is too slow, stalls or is unreachable.
// Only load shows whether it has recovered, and each attempt delays a job. So this waits until
// clients have left the shard idle, or for a longer time. Both times double with
// `delayed_return_count`, and count only once the server reaches its acting owner. It returns at
// once if the disk is needed. Most partitions are short, so an unreachable server makes one early
// attempt first. With kDiskFull, only the longer time counts, and only until the rebuild is due.
// Each return applies the deletions since, which may make room.
Task<> WaitBeforeReturn(MetaClient& meta, Network& network, const ServerOptions& options,
                        Health cause, std::uint32_t delayed_return_count);

// Lowers `delayed_return_count` for a server that has kept its shard for `service_time`.
std::uint32_t DecayReturnCount(std::uint32_t delayed_return_count, Duration service_time,
                               const ClusterSettings& settings);

}  // namespace stripeflow
