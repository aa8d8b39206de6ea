#pragma once

#include <functional>
#include <vector>

#include "cluster/cluster_monitor.h"
#include "tools/file_system.h"

// Moves files off a server. A layout never changes, so a file is replaced by a copy.
namespace stripeflow {

// Returns the files whose server set includes `server`, with their paths.
Result<std::vector<ListedFile>> ListFilesOfServer(ClusterMonitor& monitor, ServerId server);

// Removes the temporary files that a killed migration off `server` has left. A concurrent one fails
// without replacing its file.
Status RemoveAbandonedCopies(ClusterMonitor& monitor, ServerId server);

// Seals the file, copies it to the servers that are not draining, and renames the copy over it. The
// seal makes concurrent writes fail instead of being lost, and it is permanent: after an error the
// file stays read-only until a later call succeeds.
//
// Returns EAGAIN if the file was renamed, truncated or given new permissions meanwhile, and success
// if it was removed.
Status MigrateFile(ClusterMonitor& monitor, FileSystem& cluster, ServerId server,
                   const ListedFile& file,
                   const std::function<Status(std::uint64_t copied_size)>& on_progress);

}  // namespace stripeflow
