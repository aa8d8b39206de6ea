#include "fuse/names/retry_table.h"

#include <utility>

namespace stripeflow::mount {
namespace {

// The mount is not told when a system call ends, so an entry lasts this long.
constexpr Duration kEntryLifetime = 5s;
// Above the time for which a lookup waits for the metadata service by default.
constexpr Duration kOpenRetryLifetime = 15min;

}  // namespace

void RetryTable::BeginRetry(pid_t thread_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  retry_expiries_[thread_id] = now + kEntryLifetime;
}

bool RetryTable::IsRetrying(pid_t thread_id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = retry_expiries_.find(thread_id);
  return entry != retry_expiries_.end() && now < entry->second;
}

bool RetryTable::MayBeRetryingOpen(pid_t thread_id, TimePoint now) const {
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

bool RetryTable::TrySetState(FileId id, bool is_held, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  DeletionState& state = deletion_states_[id];
  if (now < state.expiry && state.is_held != is_held) return false;
  state = {is_held, now + kEntryLifetime};
  return true;
}

void RetryTable::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(retry_expiries_,
                [&](const auto& entry) { return entry.second + kOpenRetryLifetime <= now; });
  std::erase_if(snapshots_, [&](const auto& entry) { return entry.second.expiry <= now; });
  std::erase_if(deletion_states_, [&](const auto& entry) { return entry.second.expiry <= now; });
}

}  // namespace stripeflow::mount
