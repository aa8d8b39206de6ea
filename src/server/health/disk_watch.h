#pragma once

#include "base/async.h"
#include "protocol/data_messages.h"
#include "store/store.h"

namespace stripeflow {

// Samples the counters of a store, and finds for how long its appends and reads make no progress.
class DiskWatch {
 public:
  struct Direction {
    // For how long a request has been pending without any progress of its kind.
    Duration stall_time{};
    // The duration of the stall that the latest sample has ended, or 0.
    Duration ended_stall_time{};
    DiskRate peak_rate;
  };

  DiskWatch(const Clock& clock, Store& store);

  // Counts `elapsed` as the time since the previous sample.
  void TakeSample(Duration elapsed);

  const Direction& writes() const { return writes_; }
  const Direction& reads() const { return reads_; }
  Duration GetLongestStallTime() const { return std::max(writes_.stall_time, reads_.stall_time); }
  // Of both directions together, in the last complete second.
  DiskRate rate() const { return rate_; }

 private:
  void UpdateRates();

  const Clock& clock_;
  Store& store_;
  Direction writes_;
  Direction reads_;
  DiskRate rate_;

  // At the latest sample.
  StoreStatistics statistics_;
  LogPosition position_ = 0;
  // At the start of the current rate window.
  StoreStatistics window_statistics_;
  TimePoint window_start_time_;
  TaskScope pending_appends_;  // Empty once the appends before the last sample have ended.
};

}  // namespace stripeflow
