#include "fuse/names/retry_table.h"

#include <utility>

namespace stripeflow::mount {
namespace {

// Bounds the entries of a call whose end the mount does not see.
constexpr Duration kEntryLifetime = 5s;
// Above the time for which a lookup waits for the metadata service by default.
constexpr Duration kOpenRetryLifetime = 15min;

template <typename Map>
void EraseThread(Map& entries, pid_t thread_id) {
  entries.erase(entries.lower_bound({thread_id, 0}), entries.lower_bound({thread_id + 1, 0}));
}

}  // namespace

void RetryTable::BeginRetry(pid_t thread_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  retry_expiries_[thread_id] = now + kEntryLifetime;
}

bool RetryTable::BeginLookup(pid_t thread_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const bool is_retrying = IsRetrying(thread_id, now);
  if (thread_id != 0) {
    EraseThread(holds_, thread_id);
    if (!is_retrying) EraseThread(snapshots_, thread_id);
  }
  return is_retrying;
}

bool RetryTable::IsRetrying(pid_t thread_id, TimePoint now) const {
  const auto entry = retry_expiries_.find(thread_id);
  return entry != retry_expiries_.end() && now < entry->second;
}

bool RetryTable::MayBeRetryingOpen(pid_t thread_id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return IsRetrying(thread_id, now - kOpenRetryLifetime);
}

void RetryTable::EndOpenRetry(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  // All threads outside the mount's PID namespace have the id 0.
  if (thread_id != 0) retry_expiries_.erase(thread_id);
}

void RetryTable::SaveSnapshot(pid_t thread_id, FileSnapshot snapshot, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const FileId id = snapshot.info.id;
  snapshots_[{thread_id, id}] = {std::move(snapshot), now + kEntryLifetime};
}

std::optional<FileSnapshot> RetryTable::FindSnapshot(pid_t thread_id, FileId id,
                                                     TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = snapshots_.find({thread_id, id});
  if (entry == snapshots_.end() || now >= entry->second.expiry) return std::nullopt;
  return entry->second.snapshot;
}

std::optional<FileSnapshot> RetryTable::TakeAttributes(pid_t thread_id, FileId id, TimePoint now) {
  std::optional<FileSnapshot> snapshot = FindSnapshot(thread_id, id, now);
  if (!snapshot || snapshot->info.type != FileType::kRegular) return snapshot;
  const std::scoped_lock lock(mutex_);
  if (std::exchange(snapshots_[{thread_id, id}].is_size_taken, true)) return std::nullopt;
  return snapshot;
}

bool RetryTable::TryHold(const FileHold& hold) {
  const std::scoped_lock lock(mutex_);
  const auto release = release_expiries_.find(hold.file);
  if (release != release_expiries_.end() && hold.time < release->second) return false;
  holds_.emplace(std::pair(hold.thread_id, hold.file), hold);
  return true;
}

bool RetryTable::TryRelease(FileId id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (!SelectHolds(id, now).empty()) return false;
  release_expiries_[id] = now + kEntryLifetime;
  return true;
}

std::vector<FileHold> RetryTable::ListHolds(FileId id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return SelectHolds(id, now);
}

bool RetryTable::HasHold(pid_t thread_id, FileId id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto [first, last] = holds_.equal_range({thread_id, id});
  return first != last && now < std::prev(last)->second.time + kEntryLifetime;
}

void RetryTable::EndHold(pid_t thread_id, FileId id, TimePoint max_time) {
  const std::scoped_lock lock(mutex_);
  const auto [first, last] = holds_.equal_range({thread_id, id});
  if (first != last && first->second.time <= max_time) holds_.erase(first);
}

std::vector<FileHold> RetryTable::SelectHolds(FileId id, TimePoint now) const {
  std::vector<FileHold> holds;
  for (const auto& [key, hold] : holds_) {
    if (hold.file == id && now < hold.time + kEntryLifetime) holds.push_back(hold);
  }
  return holds;
}

void RetryTable::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(retry_expiries_,
                [&](const auto& entry) { return entry.second + kOpenRetryLifetime <= now; });
  std::erase_if(snapshots_, [&](const auto& entry) { return entry.second.expiry <= now; });
  std::erase_if(holds_,
                [&](const auto& entry) { return entry.second.time + kEntryLifetime <= now; });
  std::erase_if(release_expiries_, [&](const auto& entry) { return entry.second <= now; });
}

}  // namespace stripeflow::mount
