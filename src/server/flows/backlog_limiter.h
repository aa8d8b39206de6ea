#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "server/health/load_meter.h"

namespace stripeflow {

// Limits the chunks queued in a slow store to what it commits in kMaxDelay. Beyond that, a flow
// waits in the scheduler, where the oldest call goes first and a client can still hand it off.
class BacklogLimiter {
 public:
  static constexpr Duration kMaxDelay = 500ms;
  static constexpr std::uint32_t kMinChunkCount = 32;

  explicit BacklogLimiter(const Clock& clock) : clock_(clock), chunks_(clock, 1) {}

  // Returns the `start_time` for FinishTransfer.
  TimePoint StartTransfer(std::uint32_t chunk_count = 1) {
    chunks_.AddBacklog(chunk_count);
    return clock_.Now();
  }
  void FinishTransfer(TimePoint start_time, std::uint32_t chunk_count = 1) {
    const std::int64_t weight = std::min(chunk_count, kMinChunkCount);
    mean_latency_ += (clock_.Now() - start_time - mean_latency_) * weight / kMinChunkCount;
    chunks_.CompleteBacklog(chunk_count);
  }

  std::uint32_t GetChunkLimit() const {
    constexpr double kNoLimit = std::numeric_limits<std::int32_t>::max();
    // While the latency is low, the batches are small and the rate says little about the disk.
    if (mean_latency_ < kMaxDelay / 2) return kNoLimit;
    return static_cast<std::uint32_t>(
        std::clamp<double>(chunks_.GetRate() * ToSeconds(kMaxDelay), kMinChunkCount, kNoLimit));
  }

 private:
  const Clock& clock_;
  LoadMeter chunks_;  // Counts chunks instead of bytes.
  Duration mean_latency_{};
};

}  // namespace stripeflow
