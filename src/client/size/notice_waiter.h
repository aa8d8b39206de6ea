#pragma once

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "base/async.h"
#include "client/connections/server_pool.h"

namespace stripeflow::client {

// Tracks the notices that this engine's changes have caused, until their watchers have answered.
// No flow, batch or lock waits for them, since a watcher's answer may need one of those.
class NoticeWaiter {
 public:
  // Call it for each WriteAck with `has_pending_notices`. `servers` outlives this object.
  void RecordPendingNotices(ServerPool& servers, FileId file, ServerId server);
  // Call it for a write that has ended without the WriteAck for data that it may have sent to
  // `home`. That data can still cause notices. It may be called in a destructor.
  void RecordFailedWrite(ServerPool& servers, FileId file, ServerId home);
  // Waits for the notices of `file` that were recorded before this call: the acknowledged ones of
  // `servers`, or all if it is null.
  Task<> WaitForWatchers(FileId file, const std::set<ServerId>* servers = nullptr);

 private:
  struct Progress {
    explicit Progress(EventLoop& loop) : changed(loop) {}
    std::uint64_t recorded_count = 0;
    std::uint64_t ended_count = 0;
    Condition changed;
  };

  using Key = std::tuple<FileId, ServerId, bool /*has_failed*/>;

  void StartPoll(ServerPool& servers, Key key);
  Task<> PollServer(ServerPool& servers, Key key);

  std::map<Key, std::shared_ptr<Progress>> polls_;
  TaskScope tasks_;
};

}  // namespace stripeflow::client
