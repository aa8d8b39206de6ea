#pragma once

#include <map>

#include "protocol/rollback_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Reports a rollback of this disk that its catch-up has missed, and tells peers of theirs. A commit
// record proves such a rollback, but does not say which bytes are lost.
class RollbackReporter {
 public:
  // Must precede this incarnation's first commit record.
  explicit RollbackReporter(RedundancyContext& context);

  // Reports a rollback if `peer` has a position that follows `log_end`, this disk's after a crash.
  Task<Status> CheckLogEnd(ServerId peer, LogPosition log_end);
  // `peer` has a record of a write that this disk lacks.
  void ReportRollback(ServerId peer);

 private:
  Task<Result<RollbackReply>> HandleCheckLogEnd(CheckLogEndRequest request);
  Task<Result<RollbackReply>> HandleGetRollback() const;

  RedundancyContext& context_;
  // From this server's start. The store replaces them with those of later incarnations.
  std::map<ServerId, LogPosition> initial_positions_;
  bool is_rolled_back_ = false;
};

}  // namespace stripeflow
