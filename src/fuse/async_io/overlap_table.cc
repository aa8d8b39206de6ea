#include "fuse/async_io/overlap_table.h"

#include <algorithm>

namespace stripeflow::mount {

OverlapTable::Entry::Entry(OverlapTable& table, FileId file, pid_t thread_id, Extent extent)
    : table_(table) {
  const std::scoped_lock lock(table_.mutex_);
  list_ = table_.lists_.try_emplace({file, thread_id}).first;
  write_ = list_->second.insert(list_->second.end(), Write{extent});
}

OverlapTable::Entry::~Entry() {
  const std::scoped_lock lock(table_.mutex_);
  for (const Waiter& waiter : write_->waiters) {
    if (waiter.condition.expired()) continue;
    waiter.loop->Post([reference = waiter.condition] {
      if (const std::shared_ptr<Condition> condition = reference.lock()) condition->NotifyAll();
    });
  }
  list_->second.erase(write_);
  if (list_->second.empty()) table_.lists_.erase(list_);
}

Task<Status> OverlapTable::Entry::WaitForPredecessors(EventLoop& loop, Extent extent,
                                                      TimePoint deadline) {
  while (true) {
    const std::shared_ptr<Condition> ended = WatchPredecessor(loop, extent);
    if (!ended) co_return Status();
    if (loop.Now() >= deadline)
      co_return MakeError(ETIMEDOUT, "an earlier write overlaps offset={}", extent.offset);
    co_await ended->WaitUntil(deadline);
  }
}

std::shared_ptr<Condition> OverlapTable::Entry::WatchPredecessor(EventLoop& loop, Extent extent) {
  const std::scoped_lock lock(table_.mutex_);
  const auto end = list_->second.rend();
  const auto found = std::find_if(std::reverse_iterator(write_), end, [&](const Write& other) {
    return other.extent.offset < extent.end() && extent.offset < other.extent.end();
  });
  if (found == end) return nullptr;
  auto condition = std::make_shared<Condition>(loop);
  found->waiters.push_back({&loop, condition});
  return condition;
}

}  // namespace stripeflow::mount
