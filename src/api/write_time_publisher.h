#pragma once

#include <map>

#include "meta_client/meta_client.h"

namespace stripeflow::internal {

// Stores the times of one client's writes as the files' modification times, in the background: the
// first at once, and later ones at an interval. Only the I/O thread may call it.
class WriteTimePublisher {
 public:
  explicit WriteTimePublisher(MetaClient& meta) : meta_(meta), loop_(meta.loop()) {}

  // Never waits.
  void RecordWrite(FileId file);
  // Whether a write of `file` is unpublished, or was published within the last few seconds.
  bool HasRecentWrite(FileId file) const { return files_.contains(file); }
  // Returns when the writes recorded so far are published, or ETIMEDOUT at `deadline`. The attempts
  // then continue in the background.
  Task<Status> FlushFile(FileId file, TimePoint deadline);
  Task<Status> FlushAllFiles(TimePoint deadline);

 private:
  struct FileState {
    explicit FileState(EventLoop& loop) : changed(loop) {}
    std::int64_t write_time_ns = 0;
    // Numbers of writes: all, those that a flush waits for, and those whose time is stored.
    std::uint64_t write_count = 0;
    std::uint64_t flushed_count = 0;
    std::uint64_t published_count = 0;
    Condition changed;
  };

  Task<> RunPublications(FileId file, std::shared_ptr<FileState> state);

  MetaClient& meta_;
  EventLoop& loop_;
  std::map<FileId, std::shared_ptr<FileState>> files_;
  TaskScope publications_;
};

}  // namespace stripeflow::internal
