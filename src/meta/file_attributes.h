#pragma once

#include <array>

#include "meta/event_log.h"
#include "meta/recording_store.h"

namespace stripeflow::meta {

// The calls that change a file without changing its name.
class FileAttributes {
 public:
  FileAttributes(const Clock& clock, EventLog& events, RecordingStore& records)
      : clock_(clock), events_(events), records_(records) {}

  Task<Result<FileInfo>> Set(Operation& operation, const SetAttributesRequest& request);
  Task<Result<TruncateReply>> CommitTruncate(Operation& operation, const TruncateRequest& request);

 private:
  struct WriteTime {
    FileId file = 0;
    std::int64_t time_ns = 0;
  };

  Task<Result<FileInfo>> SetWriteTime(Operation& operation, FileId id, std::int64_t time_ns);

  const Clock& clock_;
  EventLog& events_;
  RecordingStore& records_;
  std::array<WriteTime, 1024> latest_write_times_{};  // By file id. A collision costs a retry.
};

}  // namespace stripeflow::meta
