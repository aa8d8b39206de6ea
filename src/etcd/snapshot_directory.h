#pragma once

#include <functional>
#include <string>

#include "base/result.h"

// The etcd snapshots in one directory, which the backups of several hosts may use at the same time.
namespace stripeflow {

// Has `save` write a snapshot to a temporary path that no other backup uses, verifies its checksum,
// and gives it a name with the UTC time. Returns that path, which is durable. After an error, the
// directory has no new file.
Result<std::string> AddSnapshot(const std::string& directory,
                                const std::function<Status(const std::string& path)>& save);

// Removes the snapshots before the last `keep_count`, and the files of backups that were killed.
Status RemoveOldSnapshots(const std::string& directory, std::size_t keep_count);

}  // namespace stripeflow
