#pragma once

#include "base/event_loop.h"

namespace stripeflow {

// Chooses how much of the log to read around a requested record.
class PrefetchPolicy {
 public:
  // 0 disables prefetching.
  std::uint32_t window_size() const { return window_size_; }

 private:
  std::uint32_t window_size_ = 512 * kKiB;
};

}  // namespace stripeflow
