#pragma once

#include <map>

#include "base/async.h"

namespace stripeflow::client {

// The waiters for one resource, by the start time of their slices. The servers use the same order,
// so a slice that has waited in one queue does not go to the end of the next.
class WaitQueue {
 public:
  // Whether the resource has room for a slice with that start time.
  using RoomCheck = Function<bool(TimePoint)>;

  // It is in the queue until its destruction.
  class Entry {
   public:
    Entry(WaitQueue& queue, TimePoint start_time)
        : queue_(queue), woken_(queue.loop_), position_(queue.entries_.emplace(start_time, this)) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      queue_.entries_.erase(position_);
      queue_.WakeFirst();
    }

    const WaitQueue& queue() const { return queue_; }
    // Check CanProceed afterwards: an older slice may have arrived meanwhile.
    Task<> Wait() { return woken_.Wait(); }

   private:
    friend class WaitQueue;

    WaitQueue& queue_;
    Condition woken_;
    std::multimap<TimePoint, Entry*>::iterator position_;
  };

  WaitQueue(EventLoop& loop, RoomCheck has_room) : loop_(loop), has_room_(std::move(has_room)) {}

  // Whether a slice has room and no earlier waiter. `entry` is the slice's own, if it has one.
  bool CanProceed(TimePoint start_time, const Entry* entry = nullptr) const {
    const auto first = entries_.begin();
    // Two waiters with equal times would otherwise yield to each other's queues forever.
    const bool wins_tie = entry != nullptr && &entry->queue_ != this;
    const bool is_first = first == entries_.end() || first->second == entry ||
                          (wins_tie ? start_time <= first->first : start_time < first->first);
    return is_first && has_room_(start_time);
  }
  // Call it when the room may have grown.
  void WakeFirst() {
    const auto first = entries_.begin();
    if (first != entries_.end() && has_room_(first->first)) first->second->woken_.NotifyAll();
  }

 private:
  EventLoop& loop_;
  RoomCheck has_room_;
  std::multimap<TimePoint, Entry*> entries_;
};

}  // namespace stripeflow::client
