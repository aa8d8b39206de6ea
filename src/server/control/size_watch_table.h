#pragma once

#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "base/async.h"
#include "net/service.h"
#include "protocol/size_watch_messages.h"
#include "server/control/change_table.h"
#include "server/control/size_lease_table.h"

namespace stripeflow {

// `extents` are ascending and not empty.
inline Extent GetEnclosingRange(const std::vector<Extent>& extents) {
  return {extents.front().offset, extents.back().end() - extents.front().offset};
}

// The clients that watch the size or the pages of a file, and the notices that they have yet to
// send back. It is not durable: a mount finds out about a lost watch at its next poll.
class SizeWatchTable {
 public:
  static constexpr Duration kWatchLifetime = 2s;

  // Registers the handlers of WatchSize, WatchPages and SizeNotice. After a restart, the watchers
  // of the previous incarnation count as silent.
  SizeWatchTable(EventLoop& loop, Service& service, const ChangeTable& changes,
                 SizeLeaseTable& size_leases, bool is_restart);

  using PageWatchHandler = Function<void(FileId file, std::uint64_t session_id)>;
  // `handler` runs for each new watch of pages, but not for its renewals.
  void SetPageWatchHandler(PageWatchHandler handler) { page_watch_handler_ = std::move(handler); }

  // Returns false if the session has no watch on `file`, and could have one.
  bool RenewWatch(FileId file, std::uint64_t session_id);
  bool HasUnknownWatches() const { return loop_.Now() < unknown_watch_expiry_; }

  // Call it once a change is visible. It also recalls the size leases. Returns HasPendingNotices.
  bool SendNotices(FileId file, SizeVersion version, std::uint64_t writer_session_id);
  // The same for changed bytes. `range` is as in SizeNotice.
  void SendPageNotices(FileId file, Extent range, std::uint64_t writer_session_id,
                       bool is_late_write = false);
  // The same for a write that the server has found by itself. If that write is still in progress,
  // its own notices must come first, so these wait for kLateWriteDelay.
  void SchedulePageNotices(FileId file, Extent range);
  // Call it once that session is closed, and after each later SendPageNotices for it. It repeats
  // the pending notices of its writes with SizeNotice::kAbandonedWriteBit.
  void AbandonNotices(std::uint64_t writer_session_id);
  // `size` is kWriteBackOnlySize or kOwnerChangeSize.
  void SendAttributeNotices(FileId file, std::uint64_t size, std::uint64_t writer_session_id);
  // Call it once a truncate is applied. Its client may have failed, so the page watchers get their
  // notice anyway, unless RecordAnnouncement follows within kNoticeTimeout.
  void ExpectAnnouncement(FileId file, Revision revision, std::uint64_t size);
  void RecordAnnouncement(FileId file, Revision revision) {
    unannounced_truncates_.erase({file, revision});
  }
  // Whether a change must not return to its caller before WaitForWatchers.
  bool HasPendingNotices(FileId file, std::uint64_t writer_session_id) const {
    return HasUnknownWatches() || size_leases_.HasPendingRecalls(file, writer_session_id) ||
           !ListPendingNotices(file, writer_session_id).empty();
  }
  // Returns false if a notice from before this call is still pending at `deadline`.
  Task<bool> WaitForWatchers(FileId file, std::uint64_t writer_session_id, TimePoint deadline);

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
    // Of the write of `pages`. It is 0 for other changes, and after AbandonNotices.
    std::uint64_t writer_session_id = 0;
    Extent pages;
  };
  struct UnannouncedTruncate {
    std::uint64_t size = 0;
    TimePoint deadline;
  };
  struct LateWrite {
    FileId file = 0;
    Extent range;
    TimePoint deadline;
  };
  using WatchMap = std::map<std::pair<FileId, std::uint64_t>, Watch>;  // By file and session id.
  using NoticeList = std::vector<std::shared_ptr<Notice>>;

  static constexpr std::size_t kMaxWatchCount = 262144;
  static constexpr Duration kLateWriteDelay = 2s;

  void AddWatch(const SessionPtr& session, StreamId stream_id, const WatchSize& message);
  void AddPageWatch(const SessionPtr& session, StreamId stream_id, const WatchPages& message);
  Notice& SendNotice(FileId file, std::uint64_t session_id, const Watch& watch,
                     std::optional<Extent> pages, std::uint64_t id_flags = 0);
  void NotifyWatchers(const WatchMap& watches, FileId file, Extent range,
                      std::uint64_t writer_session_id, bool is_late_write);
  bool HasPageWatch(FileId file) const;
  void EndNotice(Notice& notice) const;
  // Returns the notices of `file` that `writer_session_id` must wait for.
  NoticeList ListPendingNotices(FileId file, std::uint64_t writer_session_id) const;
  void RemoveExpiredEntries();

  EventLoop& loop_;
  const ChangeTable& changes_;
  SizeLeaseTable& size_leases_;
  TimePoint unknown_watch_expiry_;
  WatchMap watches_;
  WatchMap page_watches_;
  std::map<std::pair<FileId, Revision>, UnannouncedTruncate> unannounced_truncates_;
  std::vector<LateWrite> late_writes_;
  PageWatchHandler page_watch_handler_;
  std::unordered_map<FileId, NoticeList> notices_;
  std::uint64_t last_notice_id_ = 0;
  Timer removal_timer_{loop_};
};

}  // namespace stripeflow
