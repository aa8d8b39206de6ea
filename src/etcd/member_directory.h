#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "etcd/rollback_record.h"
#include "protocol/etcd_progress_messages.h"

namespace stripeflow {

enum class MemberDataState : std::uint8_t {
  kEmpty,
  // The files are the ones that etcd last wrote, or a snapshot of their file system.
  kOriginal,
  // They were copied or restored since, or predate the stamp. They may lack acknowledged entries.
  kUnverified,
};

// Of the log of a new or restored member, until its first election.
inline constexpr std::uint64_t kInitialRaftTerm = 1;

struct MemberData {
  MemberDataState state = MemberDataState::kEmpty;
  RaftEntryId log_end;
  bool is_restored = false;     // By "etcdctl snapshot restore", and it has got no entry since.
  std::string backup_revision;  // From ReadBackupRevision, if it is restored.
};

// Relies on the change time of files, which no copy can preserve.
Result<MemberData> InspectMemberDirectory(const std::string& data_directory);

// Returns the revision of the database of a stopped member, in decimal. It reads the whole file.
Result<std::string> ReadBackupRevision(const std::string& data_directory);

// Whether a stopped member has received the rollback of `record`. It may read all of its files.
Result<bool> HasRollbackRecord(const std::string& data_directory, const RollbackRecord& record);

// Declares the present files the original ones. It creates the directory if necessary.
Status StampMemberDirectory(const std::string& data_directory);

}  // namespace stripeflow
