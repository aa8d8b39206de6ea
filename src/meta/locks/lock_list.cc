#include "meta/locks/lock_list.h"

#include <algorithm>

namespace stripeflow::meta {

bool HaveSameOwner(const FileLock& left, const FileLock& right) {
  return left.session == right.session && left.owner == right.owner;
}

Status ValidateLock(const FileLock& lock) {
  if (lock.kind > LockKind::kAppend || lock.mode > LockMode::kExclusive) {
    return MakeError(EINVAL, "unknown lock kind={} or mode={}", static_cast<int>(lock.kind),
                     static_cast<int>(lock.mode));
  }
  if (lock.start >= lock.end) {
    return MakeError(EINVAL, "lock start={} is not below end={}", lock.start, lock.end);
  }
  return {};
}

std::optional<FileLock> FindConflict(const LockList& locks, const FileLock& lock) {
  if (lock.mode == LockMode::kUnlocked) return std::nullopt;
  for (const FileLock& held : locks) {
    const bool overlaps = held.kind == lock.kind && held.start < lock.end && lock.start < held.end;
    const bool is_exclusive =
        held.mode == LockMode::kExclusive || lock.mode == LockMode::kExclusive;
    if (overlaps && is_exclusive && !HaveSameOwner(held, lock)) return held;
  }
  return std::nullopt;
}

void ApplyLock(LockList& locks, FileLock lock) {
  const std::uint64_t start = lock.start;
  const std::uint64_t end = lock.end;
  LockList added;
  EraseLocks(locks, [&](const FileLock& held) {
    if (held.kind != lock.kind || !HaveSameOwner(held, lock) || held.end < start ||
        end < held.start) {
      return false;
    }
    if (held.mode == lock.mode) {
      lock.start = std::min(lock.start, held.start);
      lock.end = std::max(lock.end, held.end);
    } else {
      if (held.start < start) added.emplace_back(held).end = start;
      if (end < held.end) added.emplace_back(held).start = end;
    }
    return true;
  });
  if (lock.mode != LockMode::kUnlocked) added.push_back(lock);
  locks.insert(locks.end(), added.begin(), added.end());
}

}  // namespace stripeflow::meta
