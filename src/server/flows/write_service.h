#pragma once

#include <memory>

#include "server/flows/write_flow.h"

namespace stripeflow {

// Handles the frames of write flows: admission, credits and their revocation (I1 to I3).
class WriteService {
 public:
  // Registers the handlers.
  WriteService(const ServerContext& context, const FlowOptions& options,
               std::shared_ptr<BufferPool> pool);

  void CancelFlow(const Session& session, StreamId stream_id);

  FlowScheduler& scheduler() { return resources_.scheduler; }
  const FlowScheduler& scheduler() const { return resources_.scheduler; }
  std::uint64_t revoked_credit_count() const { return revoked_credit_count_; }
  std::uint64_t delegated_size() const { return resources_.delegated_size; }

 private:
  void OpenFlow(const SessionPtr& session, const Frame& frame);
  Task<> RefuseFlowAfterExistenceCheck(SessionPtr session, StreamId stream_id, FileId file);
  Status CheckRequest(const WriteRequest& request) const;
  bool LacksRoom(const WriteRequest& request) const;
  // Whether the home hands off its stripes of `request`, because data of other shards has taken
  // their room.
  bool DecideDisplacement(const WriteRequest& request);
  void ReceiveChunk(Session& session, const Frame& frame);
  void RevokeCredits(FlowPeer& peer);
  void RevokeFileCredits(FileId file, std::uint64_t watcher_session_id);
  void RevokeFlowCredits(WriteFlow& flow);

  WriteResources resources_;
  std::uint64_t revoked_credit_count_ = 0;
  // The part of the data of other shards for which stripes were handed off, or which may be freed.
  std::uint64_t settled_size_ = 0;
  std::uint64_t used_size_ = 0;  // Of the store, at the last DecideDisplacement.
  TaskScope existence_checks_;
};

}  // namespace stripeflow
