#pragma once

#include <memory>

#include "base/async.h"

namespace stripeflow {

// A semaphore whose permits have a weight and whose limit may change. It serves waiters in arrival
// order, and must outlive its permits and waiters.
class WeightedSemaphore {
 public:
  struct Releaser {
    std::size_t weight;
    void operator()(WeightedSemaphore* semaphore) const {
      semaphore->total_weight_ -= weight;
      semaphore->released_.NotifyAll();
    }
  };
  // Released on destruction.
  using Permit = std::unique_ptr<WeightedSemaphore, Releaser>;

  // Waiters see a new result of `get_limit` at the next release.
  WeightedSemaphore(EventLoop& loop, Function<std::size_t()> get_limit)
      : get_limit_(std::move(get_limit)), queue_mutex_(loop, 1), released_(loop) {}

  // A `weight` above the limit is granted once no other permit exists.
  Task<Permit> Acquire(std::size_t weight) {
    const Semaphore::Permit lock = co_await queue_mutex_.Acquire();
    while (total_weight_ != 0 && total_weight_ + weight > get_limit_()) co_await released_.Wait();
    total_weight_ += weight;
    co_return Permit(this, Releaser{weight});
  }

 private:
  Function<std::size_t()> get_limit_;
  std::size_t total_weight_ = 0;
  Semaphore queue_mutex_;
  Condition released_;
};

}  // namespace stripeflow
