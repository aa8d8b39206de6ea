#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "base/async.h"
#include "protocol/meta_lock_messages.h"

namespace stripeflow::mount {

// The waiters of one mount whose locks have the same kind and mode, and include the same byte. A
// lock on that byte blocks them all, so only the first of them asks the metadata service.
struct LockQueue {
  LockQueue(EventLoop& loop, std::uint64_t offset) : offset(offset), first_waiter(loop, 1) {}

  const std::uint64_t offset;
  Semaphore first_waiter;
};

// The queues of one file. It must outlive them.
class LockQueueTable {
 public:
  // Returns a queue for a byte of `lock`, or null.
  std::shared_ptr<LockQueue> Find(const FileLock& lock) const;
  // Returns a queue for a byte that `lock` shares with `conflict`. It ends with its last reference.
  std::shared_ptr<LockQueue> FindOrCreate(EventLoop& loop, FileLock lock, const FileLock& conflict);

 private:
  using Key = std::tuple<LockKind, LockMode, std::uint64_t>;

  std::map<Key, std::weak_ptr<LockQueue>> queues_;
};

}  // namespace stripeflow::mount
