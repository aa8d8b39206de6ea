#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/etcd_progress_messages.h"

namespace stripeflow {

// The paths of the files in etcd's `log_directory`, oldest first. ENOENT if there is none: etcd
// creates the directory by a rename, once it holds the first file.
Result<std::vector<std::string>> ListLogFiles(const std::string& log_directory);

// The entry with which a stopped member would take part in an election. Like etcd, it ignores a
// torn record at the end of the log.
Result<RaftEntryId> ReadLogEnd(const std::string& log_directory);

}  // namespace stripeflow
