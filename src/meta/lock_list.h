#pragma once

#include <optional>
#include <vector>

#include "protocol/meta_lock_messages.h"

// The rules of fcntl(2) record locks, over the locks of one file.
namespace stripeflow::meta {

using LockList = std::vector<FileLock>;

Status ValidateLock(const FileLock& lock);

// Returns a lock of another owner that prevents `lock`.
std::optional<FileLock> FindConflict(const LockList& locks, const FileLock& lock);

// Sets the mode of `lock`'s range for its owner. The owner's other locks are split or merged.
void ApplyLock(LockList& locks, FileLock lock);

}  // namespace stripeflow::meta
