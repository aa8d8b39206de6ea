#pragma once

#include <optional>
#include <vector>

#include "base/event_loop.h"

namespace stripeflow {

// The flushes of one etcd process's log since its start.
struct FlushTotals {
  double count = 0;
  double seconds = 0;
};

// Finds a leader whose disk is much slower than those of a majority. Every commit waits for the
// leader's disk, but not for that of a slow follower.
class LeaderSelector {
 public:
  // An election delays names and locks until the next heartbeats.
  static constexpr Duration kMinTransferInterval = 1min;

  explicit LeaderSelector(std::size_t member_count) : members_(member_count) {}

  // Call it every few seconds for each member, with nullopt for one that does not answer.
  void AddSample(std::size_t index, std::optional<FlushTotals> totals);
  // Returns the member that should take over from `leader_index` now, if any.
  std::optional<std::size_t> SelectSuccessor(std::size_t leader_index, TimePoint now);

 private:
  struct Member {
    std::optional<FlushTotals> totals;
    std::vector<double> mean_flush_seconds;  // Of the latest intervals between samples.
  };

  std::vector<Member> members_;
  TimePoint next_transfer_time_ = TimePoint::min();
};

}  // namespace stripeflow
