#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/async.h"
#include "client/connections/server_pool.h"

namespace stripeflow::client {

// Tracks the notices that this engine's changes have caused, until their watchers have answered.
// No flow, batch or lock waits for them, since a watcher's answer may need one of those.
class NoticeWaiter {
 public:
  // Call it for each WriteAck with `has_pending_notices`. `servers` outlives this object.
  void RecordPendingNotices(ServerPool& servers, FileId file, ServerId server);
  // Waits for the notices of `file` that were recorded before this call: those of `servers`, or all
  // if it is null.
  Task<> WaitForWatchers(FileId file, const std::set<ServerId>* servers = nullptr);

 private:
  struct Progress {
    explicit Progress(EventLoop& loop) : changed(loop) {}
    std::uint64_t recorded_count = 0;
    std::uint64_t ended_count = 0;
    Condition changed;
  };

  Task<> PollServer(ServerPool& servers, FileId file, ServerId server);

  std::map<std::pair<FileId, ServerId>, std::shared_ptr<Progress>> polls_;
  TaskScope tasks_;
};

}  // namespace stripeflow::client
