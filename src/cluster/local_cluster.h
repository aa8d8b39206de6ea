#pragma once

#include <functional>
#include <string>

#include "base/event_loop.h"
#include "cluster/cluster_directory.h"
#include "cluster/local_layout.h"

// Starts and stops a cluster on this host. Concurrent calls on one directory run one at a time.
namespace stripeflow {

struct LaunchOptions {
  std::string executable;
  Duration timeout = 2min;
  // Gives up the data of empty and stale disks, even if no parity covers their loss.
  bool accepts_data_loss = false;
  // Gets the reason of a long wait, every few seconds.
  std::function<void(const std::string& reason)> on_wait;
};

// Creates or updates the cluster, starts each process that is not running, and
// returns once all serve. If a new cluster fails to start it is removed, apart from its logs. In an
// existing cluster, the processes that did start keep running.
Status StartLocalCluster(const ClusterDirectory& directory, const LocalLayout& layout,
                         const LaunchOptions& options);

// Stops the storage servers cleanly, then the metadata services and etcd. The data stays.
Status StopLocalCluster(const ClusterDirectory& directory);

}  // namespace stripeflow
