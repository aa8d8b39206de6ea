#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/codec.h"
#include "base/event_loop.h"

namespace stripeflow {

// Counts durations in buckets whose width is at most 1/32 of their value. Trivially copyable, so
// it can reside in shared memory.
struct LatencyHistogram {
  static constexpr int kPrecisionBitCount = 5;

  // Atomic, also between processes.
  void Record(Duration latency);
  void Merge(const LatencyHistogram& other);
  std::uint64_t GetCount() const;
  // Returns an upper bound of the quantile. `fraction` 1 gives the exact maximum.
  Duration GetQuantile(double fraction) const;

  std::array<std::uint64_t, (64 - kPrecisionBitCount) << kPrecisionBitCount> counts{};
  std::uint64_t max_ns = 0;
  SF_FIELDS(counts, max_ns)
};

// Sums over ranks.
struct PhaseTotals {
  // Atomic, also between processes.
  void Add(const PhaseTotals& other);

  std::uint64_t byte_count = 0;  // Acknowledged, or read and verified.
  std::uint64_t cpu_time_ns = 0;
  std::uint64_t parity_byte_count = 0;
  std::uint64_t handoff_byte_count = 0;
  std::uint64_t reconstructed_byte_count = 0;
  std::uint64_t busy_count = 0;
  std::uint64_t retry_count = 0;
  SF_FIELDS(byte_count, cpu_time_ns, parity_byte_count, handoff_byte_count,
            reconstructed_byte_count, busy_count, retry_count)
};

// The measurements of one phase. Times are relative to the signal that started the ranks.
struct PhaseReport {
  // Adds the report of a host whose ranks were started `start_delay` later.
  void Merge(const PhaseReport& other, Duration start_delay, Duration sample_interval);
  // From the first open until the last rank has finished.
  Duration GetElapsedTime() const;

  PhaseTotals totals;
  LatencyHistogram call_latencies;
  LatencyHistogram open_latencies;
  std::uint64_t first_open_ns = std::numeric_limits<std::int64_t>::max();
  std::vector<std::uint64_t> rank_finish_ns;
  // The bytes transferred in each sample interval.
  std::vector<std::uint64_t> timeline;
  SF_FIELDS(totals, call_latencies, open_latencies, first_open_ns, rank_finish_ns, timeline)
};

}  // namespace stripeflow
