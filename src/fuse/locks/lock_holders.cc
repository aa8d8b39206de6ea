#include "fuse/locks/lock_holders.h"

#include <algorithm>

#include "fuse/callers/caller.h"

namespace stripeflow::mount {
namespace {

// The ids of real sessions are odd.
constexpr SessionId kLostSession = 2;

}  // namespace

void LockHolders::SubtractRange(RangesByStart& ranges, std::uint64_t start, std::uint64_t end) {
  auto entry = ranges.lower_bound(start);
  if (entry != ranges.begin() && std::prev(entry)->second.end > start) --entry;
  while (entry != ranges.end() && entry->first < end) {
    const auto [range_start, range] = *entry;
    entry = ranges.erase(entry);
    if (range_start < start) ranges.emplace(range_start, Range{start, range.mode});
    if (range.end > end) ranges.emplace(end, range);
  }
}

std::uint64_t LockHolders::BeginRequest(const FileLock& lock, std::uint64_t handle_id,
                                        SessionPin pin) {
  Holder& holder = holders_[GetHolderKey(lock)];
  holder.handle_id = handle_id;
  holder.pin = std::move(pin);
  ++holder.unanswered_count;
  if (holder.record_id == 0) holder.record_id = ++last_record_id_;
  return holder.record_id;
}

void LockHolders::RecordRequester(const FileLock& lock, const LockRequester& requester) {
  Holder& holder = holders_.at(GetHolderKey(lock));
  holder.process_id = requester.process_id;
  holder.is_process_lock = requester.is_process_lock;
  holder.is_writer |= requester.can_write || lock.mode == LockMode::kExclusive;
}

void LockHolders::AbortRequest(const FileLock& lock) {
  const auto entry = holders_.find(GetHolderKey(lock));
  if (entry == holders_.end()) return;
  Holder& holder = entry->second;
  if (holder.unanswered_count > 0) --holder.unanswered_count;
  if (holder.unanswered_count == 0 && holder.ranges.empty()) holders_.erase(entry);
}

void LockHolders::CommitRequest(const FileLock& lock, SessionId session) {
  const auto entry = holders_.find(GetHolderKey(lock));
  if (entry == holders_.end()) return;
  Holder& holder = entry->second;
  // An owner with ranges from a lost session stays lost until it has unlocked them all.
  if (holder.ranges.empty()) holder.session = session;
  SubtractRange(holder.ranges, lock.start, lock.end);
  if (lock.mode != LockMode::kUnlocked) {
    holder.ranges.emplace(lock.start, Range{lock.end, lock.mode});
    holder.descriptors.reset();
  }
  holder.has_exclusive_range = std::ranges::any_of(
      holder.ranges, [](const auto& range) { return range.second.mode == LockMode::kExclusive; });
  AbortRequest(lock);
}

void LockHolders::MarkLost(const FileLock& lock) {
  const auto entry = holders_.find(GetHolderKey(lock));
  if (entry != holders_.end()) entry->second.session = kLostSession;
}

FileLock LockHolders::GetFirstRecordedPart(FileLock lock) const {
  lock.mode = LockMode::kUnlocked;
  const auto entry = holders_.find(GetHolderKey(lock));
  if (entry == holders_.end()) return lock;
  const RangesByStart& ranges = entry->second.ranges;
  const auto next = ranges.upper_bound(lock.start);
  if (next != ranges.begin() && std::prev(next)->second.end > lock.start) {
    lock.mode = std::prev(next)->second.mode;
    lock.end = std::min(lock.end, std::prev(next)->second.end);
  } else if (next != ranges.end()) {
    lock.end = std::min(lock.end, next->first);
  }
  return lock;
}

bool LockHolders::IsWeakenedBy(FileLock lock) const {
  while (lock.start < lock.end) {
    const FileLock part = GetFirstRecordedPart(lock);
    if (part.mode > lock.mode) return true;
    lock.start = part.end;
  }
  return false;
}

SessionPin LockHolders::Remove(const Key& key) {
  auto node = holders_.extract(key);
  return node ? std::move(node.mapped().pin) : nullptr;
}

bool LockHolders::MarkClosed(const Key& key) {
  const auto entry = holders_.find(key);
  if (entry == holders_.end()) return false;
  entry->second.is_closed = true;
  return true;
}

std::vector<LockHolders::Key> LockHolders::CloseByHandle(std::uint64_t handle_id) {
  std::vector<Key> keys;
  for (auto& [key, holder] : holders_) {
    if (holder.handle_id != handle_id) continue;
    holder.is_closed = true;
    keys.push_back(key);
  }
  return keys;
}

bool LockHolders::IsClosed(const Key& key) const {
  const auto entry = holders_.find(key);
  return entry != holders_.end() && entry->second.is_closed;
}

bool LockHolders::IsCurrent(const Key& key, std::uint64_t record_id) const {
  const auto entry = holders_.find(key);
  return entry != holders_.end() && entry->second.record_id == record_id &&
         !entry->second.is_closed;
}

void LockHolders::RecordDescriptors(const Key& key, SnapshotPtr snapshot) {
  const auto entry = holders_.find(key);
  if (entry != holders_.end()) entry->second.descriptors = std::move(snapshot);
}

LockHolders::SnapshotPtr LockHolders::FindDescriptors(const Key& key) const {
  const auto entry = holders_.find(key);
  return entry == holders_.end() ? nullptr : entry->second.descriptors.value_or(nullptr);
}

bool LockHolders::HasUnansweredRequest(const Key& key) const {
  const auto entry = holders_.find(key);
  return entry != holders_.end() && entry->second.unanswered_count != 0;
}

bool LockHolders::NeedsFlush(pid_t thread_id) const {
  return std::ranges::any_of(holders_, [thread_id](const auto& entry) {
    const auto& [key, holder] = entry;
    if (key.first != LockKind::kFcntl || holder.ranges.empty()) return false;
    if (!holder.descriptors) return true;
    return *holder.descriptors && IsSameProcess((*holder.descriptors)->process_id(), thread_id);
  });
}

SessionId LockHolders::FindSession(const Key& key) const {
  const auto entry = holders_.find(key);
  return entry == holders_.end() || entry->second.ranges.empty() ? 0 : entry->second.session;
}

template <typename Predicate>
SessionId LockHolders::FindEarliestSessionIf(const MetaSession& session, Predicate is_match) const {
  SessionId found = 0;
  for (const auto& [key, holder] : holders_) {
    if (holder.ranges.empty() || !is_match(key, holder)) continue;
    if (found == 0 || session.GetExpiry(holder.session) < session.GetExpiry(found)) {
      found = holder.session;
    }
  }
  return found;
}

SessionId LockHolders::FindSession(const Accessor& accessor, const MetaSession& session) const {
  std::optional<pid_t> process_id;
  return FindEarliestSessionIf(session, [&](const Key& key, const Holder& holder) {
    if (key.second == accessor.owner || holder.handle_id == accessor.handle_id) return true;
    // Any process may have inherited it, as the command of flock(1) does.
    if (holder.has_exclusive_range && !holder.is_process_lock) return true;
    if (!process_id) process_id = ReadProcessId(accessor.thread_id);
    // Processes outside the mount's PID namespace are told apart only by their lock owner.
    return holder.process_id == *process_id && (*process_id != 0 || accessor.owner == 0);
  });
}

SessionId LockHolders::FindEarliestSession(const MetaSession& session) const {
  return FindEarliestSessionIf(session, [](const Key&, const Holder&) { return true; });
}

SessionId LockHolders::FindEarliestWriterSession(const MetaSession& session) const {
  return FindEarliestSessionIf(session,
                               [](const Key&, const Holder& holder) { return holder.is_writer; });
}

}  // namespace stripeflow::mount
