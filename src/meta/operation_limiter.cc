#include "meta/operation_limiter.h"

#include <algorithm>

#include "protocol/meta_types.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMinOperationCount = 32;
// Above these, the limit falls with the square of the latency. See journal/slow-etcd.md.
constexpr Duration kMaxLatencyWithSlowDisk = 150ms;
constexpr Duration kMaxLatencyWithFastDisk = 1s;
constexpr Duration kMaxFastFlushLatency = 25ms;
// Above it, two heartbeats take most of the default lease.
constexpr Duration kMaxSafeLatency = 1500ms;
constexpr Duration kMaxLatencySample = 2 * kMaxSafeLatency;
constexpr Duration kMaxQueueTime = kMaxMutationRetryTime / 2;
constexpr Duration kMinDrainTime = 10s;
// Enough for the creates of 4,000 ranks. With more, a compaction stops open files for a minute.
constexpr std::size_t kMaxRequiredCount = 256;
// Including the waits for the batches in flight.
constexpr int kRoundTripCountPerOperation = 4;

}  // namespace

Task<> OperationLimiter::BeginOperation() {
  if (running_count_ < limit_) {
    ++running_count_;
    co_return;
  }
  const Promise<bool> is_started(loop_);
  waiters_.push_back({loop_.Now(), is_started});
  co_await is_started.Wait();
}

void OperationLimiter::EndOperation() {
  --running_count_;
  StartWaiters();
}

void OperationLimiter::AdaptLimit(Duration latency) {
  latency_ = (latency_ + std::min(latency, kMaxLatencySample)) / 2;
  const bool has_fast_disk =
      database_.GetFlushLatency().value_or(Duration::max()) <= kMaxFastFlushLatency;
  const Duration max_latency = has_fast_disk ? kMaxLatencyWithFastDisk : kMaxLatencyWithSlowDisk;
  const double speed = ToSeconds(max_latency) / ToSeconds(std::max(latency_, max_latency));
  auto limit = static_cast<std::size_t>(kMaxOperationCount * speed * speed);
  if (latency_ <= kMaxSafeLatency)
    limit = std::max(limit, std::min(EstimateRequiredCount(), kMaxRequiredCount));
  limit_ = std::clamp(limit, kMinOperationCount, kMaxOperationCount);
  StartWaiters();
}

std::size_t OperationLimiter::EstimateRequiredCount() const {
  if (waiters_.empty()) return 0;
  const Duration drain_time =
      std::max(waiters_.front().arrival_time + kMaxQueueTime - loop_.Now(), kMinDrainTime);
  return std::ssize(waiters_) * kRoundTripCountPerOperation * latency_ / drain_time;
}

void OperationLimiter::StartWaiters() {
  for (; !waiters_.empty() && running_count_ < limit_; waiters_.pop_front()) {
    ++running_count_;
    waiters_.front().is_started.Set(true);
  }
}

}  // namespace stripeflow::meta
