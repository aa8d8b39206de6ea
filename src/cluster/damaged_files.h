#pragma once

#include <vector>

#include "cluster/cluster_monitor.h"

namespace stripeflow {

struct DamagedFiles {
  std::vector<ListedFile> files;  // With their paths, by id.
  // An error if a server or the metadata service did not answer.
  Status completeness;
};

// Asks `servers` for the files that have lost more than parity covers. A server that needs more
// than `page_timeout` for a page, or is not ready within that time, leaves the list incomplete.
DamagedFiles ListDamagedFiles(ClusterMonitor& monitor, const std::vector<ServerInfo>& servers,
                              Duration page_timeout);

}  // namespace stripeflow
