#pragma once

#include <sys/types.h>

#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/async.h"
#include "base/result.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

// The write requests in progress of each thread and file, in the order of their submission. They
// may use different engines, so this makes the overlapping ones serial. Thread-safe.
class OverlapTable {
  struct Waiter {
    EventLoop* loop = nullptr;
    std::weak_ptr<Condition> condition;
  };
  struct Write {
    Extent extent;
    std::vector<Waiter> waiters;
  };
  using WriteLists = std::map<std::pair<FileId, pid_t>, std::list<Write>>;

 public:
  // Registers one request for as long as it exists. It may be destroyed on any thread.
  class Entry {
   public:
    Entry(OverlapTable& table, FileId file, pid_t thread_id, Extent extent);
    Entry(const Entry&) = delete;
    ~Entry();

    // Returns when no earlier entry of the thread and file overlaps `extent`.
    Task<Status> WaitForPredecessors(EventLoop& loop, Extent extent, TimePoint deadline);

   private:
    // Returns null if there is none. Otherwise the result is notified after its end.
    std::shared_ptr<Condition> WatchPredecessor(EventLoop& loop, Extent extent);

    OverlapTable& table_;
    WriteLists::iterator list_;
    std::list<Write>::iterator write_;
  };

 private:
  std::mutex mutex_;
  WriteLists lists_;
};

}  // namespace stripeflow::mount
