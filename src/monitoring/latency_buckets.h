#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/event_loop.h"

namespace stripeflow {

// Counts latencies in fixed buckets. It is a plain value, so a snapshot is a copy.
struct LatencyBuckets {
  // Inclusive. The last bucket has no bound.
  static constexpr std::array<Duration, 16> kUpperBounds = {
      100us, 250us, 500us, 1ms,   2500us, 5ms,    10ms, 25ms,
      50ms,  100ms, 250ms, 500ms, 1s,     2500ms, 10s,  60s};

  void Record(Duration latency) {
    ++bucket_counts[std::ranges::lower_bound(kUpperBounds, latency) - kUpperBounds.begin()];
    total_latency += latency;
  }

  std::array<std::uint64_t, kUpperBounds.size() + 1> bucket_counts{};
  Duration total_latency{};
};

}  // namespace stripeflow
