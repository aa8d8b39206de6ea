#pragma once

#include <memory>
#include <vector>

#include "base/failover.h"
#include "net/channel.h"

namespace stripeflow {

// Keeps a client with its own metadata service, unless that is much slower than another. Without
// the returns, every restart or election would leave more clients with the first service to answer.
class HomeService {
 public:
  // `channels` lead to the endpoints of `failover`.
  HomeService(EventLoop& loop, Failover& failover,
              const std::vector<std::unique_ptr<Channel>>& channels, std::size_t home_index)
      : loop_(loop), failover_(failover), channels_(channels), home_index_(home_index) {}

  // Call it at the end of each call. It compares the services in the background.
  void NoteCall(Duration latency);

 private:
  static constexpr Duration kMinCheckInterval = 1s;

  Task<> MoveIfFaster(std::size_t index);
  // Of a change without an effect, which waits in the queue of users' calls and for the witnesses.
  Task<Duration> MeasureLatency(std::size_t index);

  EventLoop& loop_;
  Failover& failover_;
  const std::vector<std::unique_ptr<Channel>>& channels_;
  const std::size_t home_index_;
  std::size_t slow_call_count_ = 0;  // Since the last check.
  // A service that answers the probe may still delay calls, so this grows with each move.
  Duration move_interval_ = kMinCheckInterval;
  TimePoint move_time_ = TimePoint::min();
  TimePoint next_check_time_ = TimePoint::min();
  TaskScope check_;
};

}  // namespace stripeflow
