#pragma once

#include "base/async.h"

namespace stripeflow::client {

// The writes of a batch end together, but their processes take turns at the CPU before they write
// again. This starts those next writes together, so that their messages to each server share
// packets. No write waits for one in progress. See journal/packets-of-small-writes.md.
class WritePacer {
 public:
  // Larger writes fill their packets, and reach most servers anyway.
  static constexpr std::uint64_t kMaxWriteSize = 128 * kKiB;

  explicit WritePacer(EventLoop& loop) : loop_(loop), started_(loop), timer_(loop) {}

  // Await it before a small write sends anything.
  Task<> WaitForStart();
  // Call it when that write has succeeded, `latency` after WaitForStart has returned.
  void RecordEnd(Duration latency);

 private:
  // Not positive unless writes are queued somewhere.
  Duration GetMaxDelay() const;
  void ForgetOldEnds();
  void StartWritesAfter(Duration delay);

  EventLoop& loop_;
  std::size_t expected_count_ = 0;  // The recently ended writes that no new one has followed.
  TimePoint last_end_time_;
  Duration mean_latency_{};
  Condition started_;
  Timer timer_;  // Pending while writes wait.
};

}  // namespace stripeflow::client
