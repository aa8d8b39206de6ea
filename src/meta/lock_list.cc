#include "meta/lock_list.h"

#include <algorithm>

namespace stripeflow::meta {
namespace {

bool HaveSameOwner(const FileLock& left, const FileLock& right) {
  return left.session == right.session && left.owner == right.owner;
}

}  // namespace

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
  LockList updated;
  for (const FileLock& held : locks) {
    if (held.kind != lock.kind || !HaveSameOwner(held, lock) || held.end < start ||
        end < held.start) {
      updated.push_back(held);
    } else if (held.mode == lock.mode) {
      lock.start = std::min(lock.start, held.start);
      lock.end = std::max(lock.end, held.end);
    } else {
      if (held.start < start) updated.emplace_back(held).end = start;
      if (end < held.end) updated.emplace_back(held).start = end;
    }
  }
  if (lock.mode != LockMode::kUnlocked) updated.push_back(lock);
  locks = std::move(updated);
}

}  // namespace stripeflow::meta
