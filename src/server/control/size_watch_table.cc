#include "server/control/size_watch_table.h"

#include <algorithm>

#include "server/server_context.h"

namespace stripeflow {

// The server has already waited for the previous read leases.
SizeWatchTable::SizeWatchTable(EventLoop& loop, Service& service, const ChangeTable& changes,
                               SizeLeaseTable& size_leases, bool is_restart)
    : loop_(loop),
      changes_(changes),
      size_leases_(size_leases),
      unknown_watch_expiry_(is_restart ? loop.Now() + kNoticeTimeout - kReadLeaseTerm
                                       : TimePoint::min()) {
  service.HandleFrames(WatchPages::kType, [this](const SessionPtr& session, const Frame& frame) {
    const std::optional<WatchPages> message = DecodeOrClose<WatchPages>(*session, frame);
    if (message) AddPageWatch(session, frame.stream_id, *message);
  });
  service.HandleFrames(WatchSize::kType, [this](const SessionPtr& session, const Frame& frame) {
    const std::optional<WatchSize> message = DecodeOrClose<WatchSize>(*session, frame);
    if (message) AddWatch(session, frame.stream_id, *message);
  });
  service.HandleFrames(SizeNotice::kType, [this](const SessionPtr& session, const Frame& frame) {
    const std::optional<SizeNotice> message = DecodeOrClose<SizeNotice>(*session, frame);
    const auto found = message ? notices_.find(message->file) : notices_.end();
    if (found == notices_.end()) return;
    std::erase_if(found->second, [&](const std::shared_ptr<Notice>& notice) {
      if (notice->id != message->id || notice->session_id != session->id()) return false;
      if (message->is_delayed) {
        notice->deadline = loop_.Now() + kNoticeTimeout;
      } else {
        EndNotice(*notice);
      }
      return !message->is_delayed;
    });
  });
}

bool SizeWatchTable::RenewWatch(FileId file, std::uint64_t session_id) {
  const auto found = watches_.find({file, session_id});
  if (found == watches_.end()) return watches_.size() >= kMaxWatchCount;
  found->second.expiry = loop_.Now() + kWatchLifetime;
  return true;
}

bool SizeWatchTable::SendNotices(FileId file, SizeVersion version,
                                 std::uint64_t writer_session_id) {
  size_leases_.RecallLeases(file);
  auto entry = watches_.lower_bound({file, 0});
  while (entry != watches_.end() && entry->first.first == file) {
    const std::uint64_t session_id = entry->first.second;
    const Watch& watch = entry->second;
    if (session_id == writer_session_id || !version.IsAfter(watch.known)) {
      ++entry;
      continue;
    }
    SendNotice(file, session_id, watch, std::nullopt);
    entry = watches_.erase(entry);
  }
  return HasPendingNotices(file, writer_session_id);
}

void SizeWatchTable::SendPageNotices(FileId file, Extent range, std::uint64_t writer_session_id,
                                     bool is_late_write) {
  NotifyWatchers(page_watches_, file, range, writer_session_id, is_late_write);
}

void SizeWatchTable::SendAttributeNotices(FileId file, std::uint64_t size,
                                          std::uint64_t writer_session_id) {
  NotifyWatchers(size == kOwnerChangeSize ? watches_ : page_watches_, file, {.offset = size},
                 writer_session_id, /*is_late_write=*/false);
}

void SizeWatchTable::NotifyWatchers(const WatchMap& watches, FileId file, Extent range,
                                    std::uint64_t writer_session_id, bool is_late_write) {
  for (auto entry = watches.lower_bound({file, 0});
       entry != watches.end() && entry->first.first == file; ++entry) {
    const std::uint64_t session_id = entry->first.second;
    if (session_id == writer_session_id) continue;
    Notice& notice = SendNotice(file, session_id, entry->second, range,
                                is_late_write ? SizeNotice::kLateWriteBit : 0);
    if (range.size != 0) notice.writer_session_id = writer_session_id;
    notice.pages = range;
  }
}

void SizeWatchTable::AbandonNotices(std::uint64_t writer_session_id) {
  for (auto& [file, notices] : notices_) {
    // SendNotice appends to the list.
    for (std::size_t index = notices.size(); index-- != 0;) {
      Notice& notice = *notices[index];
      if (notice.writer_session_id != writer_session_id || notice.deadline <= loop_.Now()) continue;
      notice.writer_session_id = 0;
      const auto watch = page_watches_.find({file, notice.session_id});
      if (watch == page_watches_.end()) continue;
      SendNotice(file, notice.session_id, watch->second, notice.pages,
                 SizeNotice::kAbandonedWriteBit);
    }
  }
}

bool SizeWatchTable::HasPageWatch(FileId file) const {
  const auto watch = page_watches_.lower_bound({file, 0});
  return watch != page_watches_.end() && watch->first.first == file;
}

void SizeWatchTable::SchedulePageNotices(FileId file, Extent range) {
  if (HasPageWatch(file)) late_writes_.push_back({file, range, loop_.Now() + kLateWriteDelay});
}

void SizeWatchTable::ExpectAnnouncement(FileId file, Revision revision, std::uint64_t size) {
  if (HasPageWatch(file))
    unannounced_truncates_[{file, revision}] = {size, loop_.Now() + kNoticeTimeout};
}

SizeWatchTable::Notice& SizeWatchTable::SendNotice(FileId file, std::uint64_t session_id,
                                                   const Watch& watch, std::optional<Extent> pages,
                                                   std::uint64_t id_flags) {
  const std::uint64_t id = ++last_notice_id_ | id_flags;
  Notice& notice = *notices_[file].emplace_back(std::make_shared<Notice>(
      Notice{id, session_id, loop_.Now() + kNoticeTimeout, Condition(loop_)}));
  // A mount relies on its watch until it has noticed that its connection is closed.
  const SessionPtr session = watch.session.lock();
  if (session && session->is_open()) session->Send(watch.stream_id, SizeNotice{file, id, pages});
  return notice;
}

// An earlier notice counts too: its watcher has no watch that this change could have ended.
Task<bool> SizeWatchTable::WaitForWatchers(FileId file, std::uint64_t writer_session_id,
                                           TimePoint deadline) {
  if (HasUnknownWatches()) co_await SleepUntil(loop_, unknown_watch_expiry_);
  co_await size_leases_.WaitForRecalls(file, writer_session_id);
  const NoticeList notices = ListPendingNotices(file, writer_session_id);
  for (const std::shared_ptr<Notice>& notice : notices) {
    if (notice->deadline <= loop_.Now()) continue;
    bool is_answered = false;
    while (notice->deadline > loop_.Now()) {
      if (deadline <= loop_.Now()) co_return false;
      is_answered = co_await notice->ended.WaitUntil(std::min(deadline, notice->deadline));
    }
    const auto watch = page_watches_.find({file, notice->session_id});
    if (is_answered || watch == page_watches_.end()) continue;
    // A watcher that has renewed its watch meanwhile still relies on it.
    if (watch->second.expiry - kWatchLifetime <= loop_.Now() - kNoticeTimeout)
      page_watches_.erase(watch);
  }
  co_return true;
}

void SizeWatchTable::AddWatch(const SessionPtr& session, StreamId stream_id,
                              const WatchSize& message) {
  const std::pair key(message.file, session->id());
  if (watches_.size() >= kMaxWatchCount && !watches_.contains(key)) return;
  // An existing watch keeps its size, since the client may not have applied the new one yet.
  Watch& watch = watches_.try_emplace(key, Watch{session, stream_id, message.known}).first->second;
  watch.expiry = loop_.Now() + kWatchLifetime;
  if (!removal_timer_.is_pending()) RemoveExpiredEntries();
}

void SizeWatchTable::AddPageWatch(const SessionPtr& session, StreamId stream_id,
                                  const WatchPages& message) {
  const std::pair key(message.file, session->id());
  const Watch watch{
      .session = session, .stream_id = stream_id, .expiry = loop_.Now() + kWatchLifetime};
  const bool is_new = !page_watches_.contains(key);
  if (is_new &&
      static_cast<std::uint64_t>(changes_.GetIdleTime(message.file) / 1us) < message.page_age_us) {
    SendNotice(message.file, session->id(), watch, Extent{});
  }
  if (!is_new || page_watches_.size() < kMaxWatchCount) {
    page_watches_[key] = watch;
    if (is_new && page_watch_handler_) page_watch_handler_(message.file, session->id());
  }
  if (!removal_timer_.is_pending()) RemoveExpiredEntries();
}

void SizeWatchTable::EndNotice(Notice& notice) const {
  notice.deadline = loop_.Now();
  notice.ended.NotifyAll();
}

SizeWatchTable::NoticeList SizeWatchTable::ListPendingNotices(
    FileId file, std::uint64_t writer_session_id) const {
  NoticeList pending;
  const auto found = notices_.find(file);
  if (found == notices_.end()) return pending;
  std::ranges::copy_if(found->second, std::back_inserter(pending), [&](const auto& notice) {
    return notice->session_id != writer_session_id && notice->deadline > loop_.Now();
  });
  return pending;
}

void SizeWatchTable::RemoveExpiredEntries() {
  const TimePoint now = loop_.Now();
  std::erase_if(unannounced_truncates_, [&](const auto& entry) {
    if (now < entry.second.deadline) return false;
    SendPageNotices(entry.first.first, {.offset = entry.second.size}, /*writer_session_id=*/0);
    return true;
  });
  std::erase_if(late_writes_, [&](const LateWrite& write) {
    if (now < write.deadline) return false;
    SendPageNotices(write.file, write.range, /*writer_session_id=*/0, /*is_late_write=*/true);
    return true;
  });
  for (WatchMap* watches : {&watches_, &page_watches_}) {
    std::erase_if(*watches, [now](const auto& entry) { return entry.second.expiry <= now; });
  }
  for (auto& [file, notices] : notices_) {
    std::erase_if(notices, [now](const auto& notice) { return notice->deadline <= now; });
  }
  std::erase_if(notices_, [](const auto& entry) { return entry.second.empty(); });
  if (watches_.empty() && page_watches_.empty() && notices_.empty() &&
      unannounced_truncates_.empty() && late_writes_.empty())
    return;
  removal_timer_.StartAfter(kWatchLifetime / 2, [this] { RemoveExpiredEntries(); });
}

}  // namespace stripeflow
