#pragma once

#include "protocol/fence_messages.h"
#include "server/flows/flow_scheduler.h"
#include "server/server_context.h"

namespace stripeflow {

// Serves FenceChangesRequest.
class FenceService {
 public:
  // Registers the handler. `scheduler` is that of the write flows.
  FenceService(const ServerContext& context, FlowScheduler& scheduler);

 private:
  Task<Result<FenceChangesReply>> FenceChanges(FileId file, std::uint64_t session_id);
  Task<> EndFileCredits(FileId file, std::uint64_t session_id);

  const ServerContext& context_;
  FlowScheduler& scheduler_;
};

}  // namespace stripeflow
