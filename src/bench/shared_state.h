#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/event_loop.h"
#include "bench/phase_report.h"

namespace stripeflow {

// The memory that a host's ranks share with their parent during one phase. The parent reads the
// measurements once `finished_count` has reached the number of ranks.
struct SharedState {
  static constexpr std::size_t kMaxSampleCount = 32768;

  // Blocks until the parent calls Start.
  void WaitForStart() const;
  void Start(TimePoint now);
  // Spreads the bytes of a call evenly over the sample intervals that it overlaps.
  void RecordCall(TimePoint begin, TimePoint end, std::uint64_t size);
  // Keeps only the first failure.
  void RecordFailure(const Status& error);
  Status GetFailure() const;

  Duration sample_interval{};
  TimePoint start_time;
  std::atomic<std::uint32_t> is_started = 0;  // A futex word.
  std::atomic<std::uint32_t> ready_count = 0;
  std::atomic<std::uint32_t> finished_count = 0;
  std::atomic<std::uint64_t> transferred_size = 0;

  std::atomic<bool> is_failure_claimed = false;
  std::atomic<int> failure_code = 0;
  std::array<char, 1024> failure_message{};

  PhaseTotals totals;
  LatencyHistogram call_latencies;
  LatencyHistogram open_latencies;
  std::array<std::atomic<std::uint64_t>, kMaxSampleCount> timeline{};
};

// One rank's times, relative to SharedState::start_time.
struct RankTimes {
  Duration begin{};
  Duration end{};
};

}  // namespace stripeflow
