#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_monitor.h"

// The files that have data on the storage servers but no metadata, as after a restore of etcd.
namespace stripeflow {

// The servers that store each file.
using StoredFiles = std::map<FileId, std::vector<ServerId>>;

// Asks those of `servers` whose disks are in use. A file that was just deleted may be listed too.
Result<StoredFiles> ListUnknownFiles(ClusterMonitor& monitor,
                                     const std::vector<ServerInfo>& servers);

// Deletes `file` on all servers of `view`. Returns EEXIST if etcd has it.
Status DeleteUnknownFile(ClusterMonitor& monitor, const ClusterView& view, FileId file,
                         Duration timeout);

// See FileIdFloorReply::retained_ids.
Result<FileIdRange> FetchRetainedIds(ClusterMonitor& monitor);

// Returns EBUSY, with the operator's next step, if a running server keeps a file for a newer
// backup.
Status CheckNoRetainedFiles(ClusterMonitor& monitor);

}  // namespace stripeflow
