#pragma once

#include <cstdint>

#include "base/event_loop.h"

namespace stripeflow {

// Chooses the size to which a short read of the log is extended.
//
// It prefetches generously while readers use what is prefetched. Once they do not, it stops. If the
// disk is then saturated below its peak byte rate, it is limited by operations, and prefetching
// resumes up to the size that costs no time: bandwidth / IOPS. See journal/read-prefetch.md.
class PrefetchPolicy {
 public:
  PrefetchPolicy();

  // 0 disables prefetching.
  std::uint32_t min_read_size() const { return min_read_size_; }

  // Call on completion. `busy_time` is the total time so far with a read in progress.
  void RecordDiskRead(std::uint64_t size, TimePoint now, Duration busy_time);
  // For bytes that a reader asks for the first time since they were loaded.
  void RecordDelivery(std::uint64_t size) { sample_.delivered_size += size; }

 private:
  struct Sample {
    TimePoint start_time;
    Duration start_busy_time{};
    std::uint64_t read_count = 0;
    std::uint64_t loaded_size = 0;
    std::uint64_t delivered_size = 0;
  };

  void FinishSample(const Sample& sample, Duration elapsed, Duration busy_time);
  void StopIfUnused(double used_fraction);

  std::uint32_t min_read_size_;
  Sample sample_;
  double previous_byte_rate_ = 0;
  double peak_byte_rate_ = 0;
  bool was_poorly_used_ = false;
  // The samples until the next trial of generous prefetching; 0 during a trial.
  std::uint32_t remaining_sample_count_ = 0;
  // Doubles with each failed trial, so that trials cost less and less.
  std::uint32_t trial_interval_;
};

}  // namespace stripeflow
