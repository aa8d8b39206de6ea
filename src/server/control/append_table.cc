#include "server/control/append_table.h"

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
  // Merges the oldest two of one kind, since writers treat replacements and appends differently.
  for (std::size_t index = 1; announcements.size() == kMaxAnnouncementCount; ++index) {
    if (is_mode_change(announcements[index])) continue;
    AppendAnnouncement& merged = announcements[index].append;
    const auto oldest = std::ranges::find_if(announcements, [&](const Announcement& entry) {
      return !is_mode_change(entry) && entry.append.is_replacement == merged.is_replacement;
    });
    if (&oldest->append == &merged) continue;
    merged.extent = GetSpanningExtent(oldest->append.extent, merged.extent);
    if (merged.client_id != oldest->append.client_id) merged.client_id = 0;
    announcements.erase(oldest);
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
