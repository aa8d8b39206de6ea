#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "protocol/meta_position_messages.h"

namespace stripeflow {

enum class MemberDataState : std::uint8_t {
  kEmpty,
  // The files are the ones that etcd last wrote, or a snapshot of their file system.
  kOriginal,
  // They were copied or restored since, or predate the stamp. They may lack acknowledged entries.
  kUnverified,
};

struct MemberData {
  MemberDataState state = MemberDataState::kEmpty;
  std::int64_t last_write_unix_time_ns = 0;
  RaftPosition log_end;
};

// Relies on the change time of files, which no copy can preserve.
Result<MemberData> InspectMemberDirectory(const std::string& data_directory);

// Declares the present files the original ones. It creates the directory if necessary.
Status StampMemberDirectory(const std::string& data_directory);

}  // namespace stripeflow
