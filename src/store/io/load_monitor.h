#pragma once

#include <cstdint>
#include <optional>

#include "base/event_loop.h"

namespace stripeflow {

// Accumulates the time during which at least one operation is in progress.
class BusyTimer {
 public:
  void Begin(TimePoint now);
  void End(TimePoint now);
  std::size_t count() const { return count_; }
  Duration GetTotal(TimePoint now) const { return total_ + (count_ > 0 ? now - since_ : 0s); }

 private:
  std::size_t count_ = 0;
  TimePoint since_;
  Duration total_{};
};

// What one request costs the disk.
struct DiskCost {
  std::uint64_t size = 0;
  std::uint32_t operation_count = 0;
  // A read or a flush. The writes before a flush are part of its transfer.
  bool ends_transfer = false;
};

// The load of a few hundred milliseconds. Rates are for each second.
struct LoadSample {
  double byte_rate = 0;
  double operation_rate = 0;
  double transfer_rate = 0;
  // The part of the time in which the disk stalled.
  double stall_fraction = 0;
  // The disk was fast at times and stalled at others, as one with a quota does.
  bool is_throttled = false;
  // It was throttled, or always had several requests in progress.
  bool is_saturated = false;
  // The disk had no request for a part of the time, so the rates may be those of the demand.
  bool has_idle_time = false;
};

// Samples the reads or the writes of a disk.
class LoadMonitor {
 public:
  void Begin(TimePoint now);
  // Returns the sample that this completion ends, if any.
  std::optional<LoadSample> End(TimePoint now, const DiskCost& cost);
  void DiscardSample() { window_.reset(); }

  const BusyTimer& busy_timer() const { return busy_timer_; }
  std::uint64_t total_size() const { return total_size_; }

 private:
  struct Window {
    TimePoint start_time;
    Duration initial_busy_time{};
    Duration stall_time{};
    std::uint64_t size = 0;
    std::uint64_t operation_count = 0;
    std::uint64_t transfer_count = 0;
    std::uint64_t request_count = 0;
    // Of the number of requests in progress, at each completion.
    std::uint64_t depth_sum = 0;
  };

  LoadSample MakeSample(TimePoint now) const;

  BusyTimer busy_timer_;
  std::uint64_t total_size_ = 0;
  std::optional<Window> window_;
  // The last completion, or the end of the last idle period.
  TimePoint progress_time_;
  Duration median_interval_ = 1ms;
};

}  // namespace stripeflow
