#pragma once

#include <string>

#include "base/event_loop.h"
#include "cluster/cluster_directory.h"
#include "cluster/local_layout.h"

// Starts and stops a cluster on this host. Concurrent calls on one directory run one at a time.
namespace stripeflow {

// Creates or updates the cluster, starts each process that is not running with `executable`, and
// returns once all serve. If a new cluster fails to start it is removed, apart from its logs. In an
// existing cluster, the processes that did start keep running.
Status StartLocalCluster(const ClusterDirectory& directory, const LocalLayout& layout,
                         const std::string& executable, Duration timeout);

// Stops the storage servers cleanly, then the metadata services and etcd. The data stays.
Status StopLocalCluster(const ClusterDirectory& directory);

}  // namespace stripeflow
