#pragma once

#include <memory>

#include "client/connections/wait_queue.h"

namespace stripeflow::client {

// Limits the open flows of one kind to one server. The oldest slice goes first, so a retry or a
// handoff keeps its turn (I2).
class FlowWindow {
 public:
  struct Releaser {
    void operator()(FlowWindow* window) const {
      ++window->free_count_;
      window->queue_.WakeFirst();
    }
  };
  // Released on destruction.
  using Permit = std::unique_ptr<FlowWindow, Releaser>;

  FlowWindow(EventLoop& loop, std::size_t size)
      : free_count_(size), queue_(loop, [this](TimePoint) { return free_count_ > 0; }) {}
  FlowWindow(const FlowWindow&) = delete;
  FlowWindow& operator=(const FlowWindow&) = delete;

  Task<Permit> Acquire(TimePoint start_time) {
    std::optional<WaitQueue::Entry> entry;
    if (!queue_.CanProceed(start_time)) entry.emplace(queue_, start_time);
    while (entry && !queue_.CanProceed(start_time, &*entry)) co_await entry->Wait();
    --free_count_;
    co_return Permit(this);
  }

 private:
  std::size_t free_count_;
  WaitQueue queue_;
};

}  // namespace stripeflow::client
