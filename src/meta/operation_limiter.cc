#include "meta/operation_limiter.h"

#include <algorithm>

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMinOperationCount = 32;
// Above it, the limit falls with the square of the latency. See journal/slow-etcd.md.
constexpr Duration kMaxHealthyLatency = 150ms;

}  // namespace

Task<> OperationLimiter::BeginOperation() {
  if (running_count_ < limit_) {
    ++running_count_;
    co_return;
  }
  const Promise<bool> is_started = waiters_.emplace_back(loop_);
  co_await is_started.Wait();
}

void OperationLimiter::EndOperation() {
  --running_count_;
  StartWaiters();
}

void OperationLimiter::AdaptLimit(Duration latency) {
  latency_ = (latency_ + std::min(latency, 8 * kMaxHealthyLatency)) / 2;
  const double speed =
      ToSeconds(kMaxHealthyLatency) / ToSeconds(std::max(latency_, kMaxHealthyLatency));
  limit_ =
      std::max(static_cast<std::size_t>(kMaxOperationCount * speed * speed), kMinOperationCount);
  StartWaiters();
}

void OperationLimiter::StartWaiters() {
  for (; !waiters_.empty() && running_count_ < limit_; waiters_.pop_front()) {
    ++running_count_;
    waiters_.front().Set(true);
  }
}

}  // namespace stripeflow::meta
