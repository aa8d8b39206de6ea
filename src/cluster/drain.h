#pragma once

#include <functional>
#include <vector>

#include "cluster/cluster_monitor.h"
#include "cluster/space_balance.h"
#include "tools/file_system.h"
#include "tools/salvage.h"

// Moves files off a server. A layout never changes, so a file is replaced by a copy.
namespace stripeflow {

// Returns the files whose server set includes `server`, with their paths.
Result<std::vector<ListedFile>> ListFilesOfServer(ClusterMonitor& monitor, ServerId server);

// Runs SetServerDraining.
Status SetDraining(ClusterMonitor& monitor, ServerId server, bool is_draining, Duration timeout);

// Returns once a restore of etcd would keep the current membership. See WaitForSnapshotsRequest.
Status WaitForSnapshots(ClusterMonitor& monitor, bool awaits_down_servers = false);

// The errors of a drain that was cancelled, and of one that needs the disk of `server`.
Status MakeCancellationError(ServerId server);
Status MakeUnhealthyServerError(const ServerSnapshot& server);

// Seals the file, copies it to the servers that are not draining, and replaces it by the copy. The
// seal makes concurrent writes fail instead of being lost. After an error the file is unsealed.
//
// Returns EAGAIN if the file is locked, or was renamed, linked or truncated meanwhile, and success
// if it was removed. `salvage` is as in CopyOptions.
Status MigrateFile(ClusterMonitor& monitor, FileSystem& cluster, ServerId server,
                   const ListedFile& file,
                   const std::function<Status(std::uint64_t copied_size)>& on_progress,
                   SalvageReport* salvage = nullptr);

// Returns EAGAIN if the file was renamed or unlinked meanwhile.
Result<FileSizes> QueryFileSizes(ClusterMonitor& monitor, FileSystem& cluster,
                                 const ClusterView& view, const ListedFile& file);

struct ClaimedMove {
  std::uint64_t claim_id = 0;
  std::uint32_t stripe_count = 0;
  // These two run on any thread. See CopyOptions.
  std::function<bool(const Layout& copy_layout)> accepts_layout;
  std::function<Status(std::uint64_t copied_size)> on_progress;
};

// MigrateFile, for a rebalance. A write aborts it instead of failing, and so does an open on a
// mount; it then returns EAGAIN. It returns ESTALE if the file was removed.
Status MoveClaimedFile(ClusterMonitor& monitor, FileSystem& cluster,
                       const ClusterSnapshot& snapshot, const ListedFile& file,
                       const ClaimedMove& move);

}  // namespace stripeflow
