#pragma once

#include "base/async.h"

namespace stripeflow::client {

// Starts the slices of concurrent writes in batches, so that their messages to each server share
// system calls, wake-ups and commits (journal/cpu-per-unit.md). A slice waits only while more
// slices are running than waiting, and for at most an eighth of the time that slices spend queued.
class WritePacer {
 public:
  // The slices of a batch fill a ServerLink's window.
  static constexpr std::size_t kMaxBatchSize = 16;

  // One slice, from its arrival to its end.
  class Entry {
   public:
    explicit Entry(WritePacer& pacer);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    Task<> WaitForBatch();

   private:
    bool is_waiting() const { return batch_number_ == pacer_.batch_count_; }

    WritePacer& pacer_;
    const std::uint64_t batch_number_;
    TimePoint start_time_ = TimePoint::max();
  };

  explicit WritePacer(EventLoop& loop) : loop_(loop), batch_started_(loop), timer_(loop) {}

  // Whether batching pays for a slice: it has many flows, and little data in each.
  static bool IsPaced(std::size_t flow_count, std::uint64_t size);

 private:
  void StartBatchIfDue();
  void StartBatch();

  EventLoop& loop_;
  std::size_t waiting_count_ = 0;
  std::size_t running_count_ = 0;
  std::uint64_t batch_count_ = 0;
  Duration last_duration_{};  // Of the slice that ended last.
  Condition batch_started_;
  Timer timer_;
};

}  // namespace stripeflow::client
