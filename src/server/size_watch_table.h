#pragma once

#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "base/async.h"
#include "net/service.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow {

// The clients that watch the size of a file, and the notices that they have yet to send back. It is
// not durable: a mount finds out about a lost watch at its next poll.
class SizeWatchTable {
 public:
  // A writer waits this long at most for a watcher, which then has no watch until it runs again.
  static constexpr Duration kNoticeTimeout = 1s;
  static constexpr Duration kWatchLifetime = 2s;

  // Registers the handlers of WatchSize and SizeNotice.
  SizeWatchTable(EventLoop& loop, Service& service);

  // Returns false if the session has no watch on `file`, and could have one.
  bool RenewWatch(FileId file, std::uint64_t session_id);
  void RemoveSession(const Session& session);

  // Call it once a change is visible. Returns whether its acknowledgement must wait for
  // WaitForWatchers.
  bool SendNotices(FileId file, SizeVersion version, std::uint64_t writer_session_id);
  Task<> WaitForWatchers(FileId file, std::uint64_t writer_session_id);
  // The same with a callback, which is dropped if this table is destroyed first.
  void RunAfterWatchers(FileId file, std::uint64_t writer_session_id, Callback callback) {
    waits_.Spawn(WaitAndRun(file, writer_session_id, std::move(callback)));
  }

 private:
  struct Watch {
    std::weak_ptr<Session> session;
    StreamId stream_id = 0;
    SizeVersion known;
    TimePoint expiry;
  };
  struct Notice {
    std::uint64_t id = 0;
    std::uint64_t session_id = 0;
    TimePoint deadline;
    Condition ended;
  };
  using NoticeList = std::vector<std::shared_ptr<Notice>>;

  static constexpr std::size_t kMaxWatchCount = 262144;

  Task<> WaitAndRun(FileId file, std::uint64_t writer_session_id, Callback callback);
  void AddWatch(const SessionPtr& session, StreamId stream_id, const WatchSize& message);
  void EndNotice(Notice& notice) const;
  // Returns the notices of `file` that `writer_session_id` must wait for.
  NoticeList ListPendingNotices(FileId file, std::uint64_t writer_session_id) const;
  void RemoveExpiredEntries();

  EventLoop& loop_;
  std::map<std::pair<FileId, std::uint64_t>, Watch> watches_;  // By file and session id.
  std::unordered_map<FileId, NoticeList> notices_;
  std::uint64_t last_notice_id_ = 0;
  Timer removal_timer_{loop_};
  TaskScope waits_;
};

}  // namespace stripeflow
