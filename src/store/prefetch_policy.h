#pragma once

#include <cstdint>

#include "base/event_loop.h"

namespace stripeflow {

// Chooses the size to which a short read of the log is extended.
//
// It prefetches generously while readers use what is prefetched. Once they do not, it compares the
// disk's byte rate with and without prefetching, and keeps only as much as costs no time: nothing
// on a disk that is limited by bandwidth, and bandwidth / IOPS on one that is limited by
// operations. See journal/read-prefetch.md.
class PrefetchPolicy {
 public:
  PrefetchPolicy();

  // 0 disables prefetching.
  std::uint32_t min_read_size() const { return min_read_size_; }

  // `busy_time` is the total time so far with a read in progress.
  void RecordDiskRead(std::uint64_t size, Duration busy_time);
  // For bytes that a reader asks for the first time since they were loaded.
  void RecordDelivery(std::uint64_t size) { sample_.delivered_size += size; }

 private:
  enum class Phase : std::uint8_t { kLarge, kNone, kSettled };
  struct Sample {
    Duration start_busy_time{};
    std::uint64_t read_count = 0;
    std::uint64_t loaded_size = 0;
    std::uint64_t delivered_size = 0;
  };

  void FinishSample(const Sample& sample, double byte_rate);
  void Settle(const Sample& sample, double byte_rate);

  Phase phase_ = Phase::kLarge;
  std::uint32_t min_read_size_;
  Sample sample_;
  double large_byte_rate_ = 0;
  // Doubles with each comparison, so that comparisons cost less and less.
  std::uint32_t settled_sample_count_ = 8;
  std::uint32_t remaining_sample_count_ = 0;
};

}  // namespace stripeflow
