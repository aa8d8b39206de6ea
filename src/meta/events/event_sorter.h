#pragma once

#include <deque>

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Moves events from kNewEvents to their revisions in kEvents.
//
// Each read of the log includes all new events, so a burst must not accumulate there. This store
// sees the revisions of its service's events, and sorts those without a read of etcd and without a
// conflict with another service.
class EventSorter final : public KeyValueStore {
 public:
  // Each of its transactions has at most `get_max_count()` events.
  EventSorter(EventLoop& loop, KeyValueStore& store, Function<std::size_t()> get_max_count)
      : store_(store), get_max_count_(std::move(get_max_count)), mutex_(loop, 1) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

  // Call it periodically. It sorts the own events, and those that any service had left unsorted
  // before the previous call.
  Task<Status> SortEvents();

 private:
  Task<Result<TransactionResult>> WriteEvents(Transaction transaction);
  // Stops once less than `min_byte_count` bytes remain.
  Task<Status> SortOwnEvents(std::size_t min_byte_count);
  Task<Status> SortAbandonedEvents();
  // Takes events from the front of `events`, and returns false after a conflict.
  Task<Result<bool>> SortFirstEvents(std::deque<KeyValue>& events, std::size_t& byte_count);

  KeyValueStore& store_;
  Function<std::size_t()> get_max_count_;
  std::deque<KeyValue> own_events_;
  std::size_t own_byte_count_ = 0;
  Revision previous_revision_ = 0;  // Of the store, at the previous SortEvents.
  Semaphore mutex_;                 // Of SortOwnEvents.
  TaskScope worker_;
};

}  // namespace stripeflow::meta
