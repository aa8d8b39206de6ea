#pragma once

#include <set>

#include "cluster/cluster_monitor.h"
#include "protocol/migration_messages.h"

// The steps that a migration shares with the cleanup after an unfinished one.
namespace stripeflow {

inline constexpr Duration kMigrationCallTimeout = 1min;

// For the temporary names of the copies that the drain of `server` makes.
std::string GetCopyTag(ServerId server);
inline constexpr const char* kRebalanceTag = "rebalance-";
// Whether `name` is such a name, for any server or for a rebalance.
bool IsCopyName(const std::string& name);

Result<FileInfo> LookUpFile(ClusterMonitor& monitor, FileId id);

// Merges `update` into the state of `file` on all its servers, and returns their merged states. See
// UpdateMigrationRequest for the flags.
Result<MigrationState> UpdateMigration(ClusterMonitor& monitor, const FileInfo& file,
                                       const MigrationState& update, bool suspends_reads = false,
                                       bool yields_to_writes = false);

// Ends the seal `seal_sequence`, after it has made sure that its migration cannot replace the file.
// Succeeds if the file is deleted. It fails for the `absent_servers` without waiting for them.
Status UnsealFile(ClusterMonitor& monitor, FileId id, std::uint64_t seal_sequence,
                  const std::set<ServerId>& absent_servers = {});

// Removes the file `id` if it exists and has the temporary name of a copy.
Status RemoveCopy(ClusterMonitor& monitor, FileId id);

}  // namespace stripeflow
