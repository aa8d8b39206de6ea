#pragma once

#include <memory>

#include "server/flows/read_flow.h"

namespace stripeflow {

// Handles the frames of read flows.
class ReadService {
 public:
  // Registers the handlers.
  ReadService(const ServerContext& context, const FlowOptions& options);

  void CancelFlow(const Session& session, StreamId stream_id);

  FlowScheduler& scheduler() { return resources_.scheduler; }
  const FlowScheduler& scheduler() const { return resources_.scheduler; }

 private:
  void OpenFlow(const SessionPtr& session, const Frame& frame);
  // Returns the size of the read.
  Result<std::uint64_t> CheckRequest(const ReadRequest& request) const;
  void AddCredits(Session& session, const Frame& frame);

  ReadResources resources_;
};

}  // namespace stripeflow
