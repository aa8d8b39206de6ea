#pragma once

#include "base/failover.h"
#include "net/channel.h"

namespace stripeflow {

// Returns a client to its own metadata service after a failover. Otherwise every restart or
// election would leave more clients with the service that was the first to answer.
class HomeService {
 public:
  // `channel` leads to the endpoint of `failover` at `index`.
  HomeService(EventLoop& loop, Failover& failover, Channel& channel, std::size_t index)
      : loop_(loop), failover_(failover), channel_(channel), index_(index) {}

  // If calls start with another service, it checks in the background whether this one serves.
  void NoteCall();

 private:
  static constexpr Duration kMinCheckInterval = 1s;

  Task<> ReturnIfServing();

  EventLoop& loop_;
  Failover& failover_;
  Channel& channel_;
  const std::size_t index_;
  // A service that answers lookups may still delay changes, so this grows with each return.
  Duration return_interval_ = kMinCheckInterval;
  TimePoint return_time_ = TimePoint::min();
  TimePoint next_check_time_ = TimePoint::min();
  TaskScope check_;
};

}  // namespace stripeflow
