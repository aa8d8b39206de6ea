#pragma once

#include <cstdint>
#include <optional>

#include "base/event_loop.h"

namespace stripeflow {

// Decides whether the log writes zeros ahead of its head. See journal/batch-policy.md.
//
// The first write to allocated space also commits the file system's journal, which doubles the
// operations of a commit. Zeros pay that once for many small commits, but double the bytes. They
// are tried where small commits have to be paced, and kept while they allow a shorter interval.
class ZeroFillPolicy {
 public:
  // Recent commits.
  struct Load {
    // The pacing that they need; nullopt if even the longest interval is too short.
    std::optional<Duration> interval;
    std::uint64_t mean_size = 0;
    Duration mean_busy_time{};
    bool has_first_write = false;
  };

  ZeroFillPolicy();

  bool is_filling() const { return interval_without_zeros_.has_value(); }
  // Returns true if it starts to fill.
  bool Update(TimePoint now, const Load& load);

 private:
  std::optional<Duration> interval_without_zeros_;
  // Whether the previous load had a low rate. Two in a row show that operations are scarce.
  bool was_slow_ = false;
  bool are_operations_scarce_ = false;
  TimePoint retry_time_;
  Duration retry_delay_;
};

}  // namespace stripeflow
