#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/etcd_progress_messages.h"

namespace stripeflow {

// Below the data directory of a member.
inline constexpr const char* kLogPath = "/member/wal";

// The paths of the files in etcd's `log_directory`, oldest first. ENOENT if there is none: etcd
// creates the directory by a rename, once it holds the first file.
Result<std::vector<std::string>> ListLogFiles(const std::string& log_directory);

// The entry with which a stopped member would take part in an election. Like etcd, it ignores a
// torn record at the end of the log.
Result<RaftEntryId> ReadLogEnd(const std::string& log_directory);

// Logs that all entries of a stopped member are committed. etcd logs that only with the next entry,
// and --force-new-cluster discards the others, although they may have been acknowledged. A log that
// ends in a torn record is left to etcd's repair.
Status CommitLogEnd(const std::string& log_directory);

}  // namespace stripeflow
