#pragma once

#include "base/async.h"
#include "store/store.h"

namespace stripeflow {

enum class Health : std::uint8_t {
  kGood,
  kDiskHung,  // An append or a read has been pending without any progress of its kind.
  kCrawling,  // It is slow, and what calls still need from it after a handoff sets their pace.
};

// Decides whether a server that still renews its lease is unfit to own its shard. It counts samples
// rather than time, so a pause of the whole process is no evidence.
class HealthMonitor {
 public:
  // Returns whether calls are held up by a server whose event loop is late by the argument.
  using PaceCheck = Function<bool(Duration)>;

  // A condition must last for `timeout`. `on_sample` runs after each sample.
  HealthMonitor(EventLoop& loop, Store& store, Duration timeout, PaceCheck sets_pace,
                Callback on_sample);

  Health GetHealth() const;

 private:
  Task<> Run();
  void SampleDisk();

  EventLoop& loop_;
  Store& store_;
  const Duration interval_;
  PaceCheck sets_pace_;
  Callback on_sample_;
  StoreStatistics statistics_;
  LogPosition position_ = 0;
  int write_stall_count_ = 0;
  int read_stall_count_ = 0;
  // The time for which it has set the pace, less the time for which it has not.
  Duration crawl_time_{};
  TaskScope pending_appends_;  // Empty once the appends before the last sample have ended.
  TaskScope tasks_;
};

}  // namespace stripeflow
