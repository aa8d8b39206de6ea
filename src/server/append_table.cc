#include "server/append_table.h"

#include <algorithm>

namespace stripeflow {

void AppendTable::RecordAppend(FileId file, AppendAnnouncement append) {
  const auto [position, is_new] = entries_.try_emplace(file);
  auto& [announcements, queue_position] = position->second;
  if (!is_new) eviction_queue_.erase(queue_position);
  queue_position = eviction_queue_.insert(eviction_queue_.end(), file);
  // An empty extent announces a change of mode. Only the latest is kept, and it is never merged.
  const auto is_mode_change = [](const Announcement& entry) {
    return entry.append.extent.size == 0;
  };
  if (append.extent.size == 0) std::erase_if(announcements, is_mode_change);
  if (announcements.size() == kMaxAnnouncementCount) {
    const auto first = std::ranges::find_if_not(announcements, is_mode_change);
    const AppendAnnouncement& oldest = first->append;
    AppendAnnouncement& merged =
        std::find_if_not(first + 1, announcements.end(), is_mode_change)->append;
    merged.extent = GetSpanningExtent(oldest.extent, merged.extent);
    if (merged.client_id != oldest.client_id) merged.client_id = 0;
    merged.is_replacement &= oldest.is_replacement;
    announcements.erase(first);
  }
  announcements.push_back({append, clock_.Now()});
  if (eviction_queue_.size() > kMaxFileCount) {
    history_start_time_ =
        entries_.extract(eviction_queue_.front()).mapped().announcements.back().time;
    eviction_queue_.pop_front();
  }
}

AppendHistory AppendTable::ListAppends(FileId file) const {
  const auto get_age_us = [this](TimePoint time) {
    return static_cast<std::uint64_t>((clock_.Now() - time) / 1us);
  };
  AppendHistory appends{.max_age_us = get_age_us(history_start_time_)};
  const auto entry = entries_.find(file);
  if (entry == entries_.end()) return appends;
  for (const auto& [append, time] : entry->second.announcements) {
    appends.entries.push_back({append, get_age_us(time)});
  }
  return appends;
}

}  // namespace stripeflow
