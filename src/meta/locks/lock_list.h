#pragma once

#include <optional>
#include <vector>

#include "protocol/meta_lock_messages.h"

// The rules of fcntl(2) record locks, over the locks of one file.
namespace stripeflow::meta {

using LockList = std::vector<FileLock>;

bool HaveSameOwner(const FileLock& left, const FileLock& right);
Status ValidateLock(const FileLock& lock);

// Returns a lock of another owner that prevents `lock`.
std::optional<FileLock> FindConflict(const LockList& locks, const FileLock& lock);

// Fills each gap with the last lock, so that all other locks keep their indexes.
template <typename Predicate>
void EraseLocks(LockList& locks, Predicate is_erased) {
  for (std::size_t index = locks.size(); index-- > 0;) {
    if (!is_erased(locks[index])) continue;
    locks[index] = locks.back();
    locks.pop_back();
  }
}

// Sets the mode of `lock`'s range for its owner. The owner's other locks are split or merged.
void ApplyLock(LockList& locks, FileLock lock);

}  // namespace stripeflow::meta
