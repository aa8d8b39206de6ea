#pragma once

#include <map>
#include <memory>

#include "base/async.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

// Excludes the coroutines of one event loop whose extents overlap, in the order of their arrival.
class RangeLock {
 public:
  // Released on destruction. The lock must outlive it.
  using Guard = std::shared_ptr<const void>;

  explicit RangeLock(EventLoop& loop) : released_(loop) {}

  Task<Guard> Acquire(Extent extent);
  // Whether a holder or waiter overlaps `extent`.
  bool IsLocked(Extent extent) const { return HasEntryBefore(extent, UINT64_MAX); }

 private:
  struct Entry {
    std::uint64_t end = 0;
    std::uint64_t sequence = 0;
  };

  bool HasEntryBefore(Extent extent, std::uint64_t sequence) const;

  std::multimap<std::uint64_t, Entry> entries_;  // By offset.
  std::uint64_t max_size_ = 0;
  std::uint64_t last_sequence_ = 0;
  Condition released_;
};

}  // namespace stripeflow::mount
