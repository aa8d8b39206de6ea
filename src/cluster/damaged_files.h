#pragma once

#include <set>
#include <vector>

#include "cluster/cluster_monitor.h"

namespace stripeflow {

struct DamagedFiles {
  std::vector<ListedFile> files;  // With their paths, by id.
  // An error if a server or the metadata service did not answer.
  Status completeness;
};

// Adds those of `ids` that still exist to `files`.
Status FindPaths(ClusterMonitor& monitor, const std::set<FileId>& ids, Duration timeout,
                 std::vector<ListedFile>& files);

// Asks `servers` for the files that have lost more than parity covers. A server that needs more
// than `page_timeout` for a page, or is not ready within that time, leaves the list incomplete.
DamagedFiles ListDamagedFiles(ClusterMonitor& monitor, const std::vector<ServerInfo>& servers,
                              Duration page_timeout);

}  // namespace stripeflow
