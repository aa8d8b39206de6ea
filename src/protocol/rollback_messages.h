#pragma once

#include "net/frame.h"
#include "protocol/fragment.h"

// Rollbacks of a disk that only a peer's later return reveals. They need kRollbackFormatVersion.
namespace stripeflow {

inline constexpr std::uint32_t kRollbackFormatVersion = 9;

struct RollbackReply {
  bool is_rolled_back = false;
  SF_FIELDS(is_rolled_back)
};

// Asks a peer whether a commit record has named a later position of the same incarnation.
struct CheckLogEndRequest {
  static constexpr MessageType kType = 113;
  using Reply = RollbackReply;
  ServerPosition log_end;  // Of the requester's disk, after a crash.
  SF_FIELDS(log_end)
};

// Asks a server whether it has found such a rollback of its own disk since its start.
struct GetRollbackRequest {
  static constexpr MessageType kType = 114;
  using Reply = RollbackReply;
  SF_FIELDS()
};

}  // namespace stripeflow
