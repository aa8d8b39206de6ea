#include "fuse/locks/lock_queues.h"

#include <algorithm>

namespace stripeflow::mount {

std::shared_ptr<LockQueue> LockQueueTable::Find(const FileLock& lock) const {
  const auto entry = queues_.lower_bound({lock.kind, lock.mode, lock.start});
  if (entry == queues_.end() || entry->first >= Key(lock.kind, lock.mode, lock.end)) return nullptr;
  return entry->second.lock();
}

std::shared_ptr<LockQueue> LockQueueTable::FindOrCreate(EventLoop& loop, FileLock lock,
                                                        const FileLock& conflict) {
  lock.start = std::max(lock.start, conflict.start);
  lock.end = std::min(lock.end, conflict.end);
  if (std::shared_ptr<LockQueue> queue = Find(lock)) return queue;
  const Key key(lock.kind, lock.mode, lock.start);
  const auto remove_queue = [this, key](const LockQueue* queue) {
    queues_.erase(key);
    delete queue;
  };
  std::shared_ptr<LockQueue> queue(new LockQueue(loop, lock.start), remove_queue);
  queues_[key] = queue;
  return queue;
}

}  // namespace stripeflow::mount
