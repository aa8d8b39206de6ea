#pragma once

#include "client/connections/server_link.h"

namespace stripeflow::client {

// Gives small reads a wider window while they queue at several servers, because an array reaches
// its bandwidth only if its server sees those of all ranks. A single slow server is a straggler,
// which more reads would not help. See journal/restart-layout.md.
class ReadWindowSelector {
 public:
  FlowKind ChooseKind(std::size_t read_size, TimePoint now) const {
    return read_size <= kMaxReadSize && now < wide_end_time_ ? FlowKind::kQueuedRead
                                                             : FlowKind::kRead;
  }
  // For a read that has succeeded. `start_time` is from before the wait for its permit.
  void RecordRead(ServerId server, TimePoint start_time, TimePoint now) {
    if (now - start_time < kMinQueueTime) return;
    if (server != slow_server_ && start_time < slow_read_end_time_)
      wide_end_time_ = now + kWideTime;
    slow_server_ = server;
    slow_read_end_time_ = now;
  }

 private:
  static constexpr std::size_t kMaxReadSize = 128 * kKiB;
  static constexpr Duration kMinQueueTime = 500ms;
  // Longer than an array's pass over thousands of readers, between which their reads are fast.
  static constexpr Duration kWideTime = 1min;

  ServerId slow_server_ = kNoServer;
  TimePoint slow_read_end_time_ = TimePoint::min();
  TimePoint wide_end_time_ = TimePoint::min();
};

}  // namespace stripeflow::client
