#pragma once

#include <list>
#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/data_messages.h"

namespace stripeflow {

// The ranges that appends have announced to this server. It is not durable, and keeps the files
// with the latest announcements.
class AppendTable {
 public:
  explicit AppendTable(const Clock& clock) : clock_(clock), history_start_time_(clock.Now()) {}

  void RecordAppend(FileId file, AppendAnnouncement append);
  // An entry may stand for several of its kind: it spans them and has the age of the latest.
  AppendHistory ListAppends(FileId file) const;

 private:
  struct Announcement {
    AppendAnnouncement append;
    TimePoint time;
  };
  struct Entry {
    std::vector<Announcement> announcements;
    std::list<FileId>::iterator queue_position;
  };
  static constexpr std::size_t kMaxFileCount = 16384;
  static constexpr std::size_t kMaxAnnouncementCount = 16;

  const Clock& clock_;
  TimePoint history_start_time_;
  std::unordered_map<FileId, Entry> entries_;
  std::list<FileId> eviction_queue_;
};

}  // namespace stripeflow
