#pragma once

#include "meta/events/event_log.h"
#include "meta/key_value/recording_store.h"

namespace stripeflow::meta {

// The calls that change a file without changing its name.
class FileAttributes {
 public:
  FileAttributes(const Clock& clock, EventLog& events, RecordingStore& records)
      : clock_(clock), events_(events), records_(records) {}

  Task<Result<FileInfo>> Set(Operation& operation, const SetAttributesRequest& request,
                             std::uint64_t generation);
  Task<Result<TruncateReply>> CommitTruncate(Operation& operation, const TruncateRequest& request);

 private:
  const Clock& clock_;
  EventLog& events_;
  RecordingStore& records_;
};

Task<Result<TruncateReply>> GetTruncateState(SpaceLimiter& space, Operation& operation,
                                             const TruncateStateRequest& request);
Task<Result<AppendStateReply>> GetAppendState(Operation& operation,
                                              const AppendStateRequest& request);

}  // namespace stripeflow::meta
