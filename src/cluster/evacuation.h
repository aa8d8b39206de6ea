#pragma once

#include <functional>

#include "cluster/cluster_monitor.h"

// Drains a server by moving its shard. Files keep their ids, and stay open and writable.
namespace stripeflow {

// Returns how many bytes of each file have `server` as their home. `timeout` is for each call.
Result<std::vector<std::uint64_t>> QueryDataSizes(ClusterMonitor& monitor, const ServerInfo& server,
                                                  const std::vector<ListedFile>& files,
                                                  Duration timeout);

// Whether `layout` keeps the disks that its data and parity need after `server` is evacuated.
bool CanEvacuate(const ClusterView& view, const Layout& layout, ServerId server);

// Has the server give its shard up, and waits until that is rebuilt on the other servers. `files`
// are all files of the draining `server`. An error from `on_progress` ends the wait, but not the
// evacuation.
Status EvacuateServer(ClusterMonitor& monitor, ServerId server,
                      const std::vector<ListedFile>& files,
                      const std::function<Status(const RebuildStatus&)>& on_progress);

}  // namespace stripeflow
