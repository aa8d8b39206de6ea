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

// A stopped member ignores the messages of earlier terms after its start.
Result<std::uint64_t> ReadLogTerm(const std::string& log_directory);

struct RaftLeader {
  std::uint64_t member_id = 0;
  std::uint64_t term = 0;  // It was elected in this term or a later one.
};

// The next two change the log of a stopped member, and return EBUSY for a running one. They
// overwrite a torn record, but leave a log with a corrupt one unchanged, which etcd then refuses.

// Logs a vote for `leader`, unless the log has reached its term.
Status RaiseLogTerm(const std::string& log_directory, const RaftLeader& leader);

// Logs that all entries are committed. etcd logs that only with the next entry, and
// --force-new-cluster discards the others, although they may have been acknowledged.
Status CommitLogEnd(const std::string& log_directory);

}  // namespace stripeflow
