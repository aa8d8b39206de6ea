#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/event_loop.h"

namespace stripeflow {

// Decides whether the log writes zeros ahead of its head. See journal/batch-policy.md.
//
// The first write to allocated space also commits the file system's journal, which more than
// doubles the operations of a commit. Zeros pay that once for many small commits, but double the
// bytes. They are tried where a disk stalls on few and small commits, and kept while it sustains a
// similar rate of operations with them.
class ZeroFillPolicy {
 public:
  static constexpr std::size_t kMaxFillSize = 4 * kMiB;

  // Recent commits. Sizes exclude the zeros.
  struct Load {
    std::uint64_t mean_size = 0;
    double byte_rate = 0;
    // The share of the time spent in stalls; 0 unless the commits span from one stall to another.
    double stall_fraction = 0;
    // For each operation: the elapsed time, the time that pacing allots, and the disk's busy time.
    Duration operation_time{};
    Duration paced_operation_time{};
    Duration busy_operation_time{};
  };

  ZeroFillPolicy();

  void Update(TimePoint now, const Load& load);
  // Returns the size of the next zeros, or 0. It starts small, so that a failed trial costs little.
  std::size_t TakeFillSize();

 private:
  bool AreOperationsScarce(const Load& load);

  // The stalled loads since the last one with large or frequent commits.
  int stalled_count_ = 0;
  std::size_t fill_size_ = 0;
  Duration operation_time_without_zeros_{};
  TimePoint retry_time_;
  Duration retry_delay_;
};

}  // namespace stripeflow
