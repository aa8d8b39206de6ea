#include "client/write/write_pacer.h"

#include <algorithm>

namespace stripeflow::client {
namespace {

// Fewer writes rarely have a server in common.
constexpr std::size_t kMinExpectedCount = 8;
// Five round trips and three commits can take this long. A longer write has waited for a disk or a
// CPU, which then has other work during a delay.
constexpr Duration kMaxUnqueuedLatency = 40ms;
constexpr Duration kMaxDelay = 100ms;
constexpr int kLatencySampleCount = 64;

}  // namespace

Task<> WritePacer::WaitForStart() {
  ForgetOldEnds();
  if (expected_count_ > 0) --expected_count_;
  if (!timer_.is_pending()) {
    if (expected_count_ < kMinExpectedCount) co_return;
    StartWritesAfter(GetMaxDelay());
  }
  if (expected_count_ == 0) StartWritesAfter(0s);
  co_await started_.Wait();
}

// The cap keeps the writes that have waited for a paused server from delaying later ones.
void WritePacer::RecordEnd(Duration latency) {
  const Duration max_sample = 2 * std::max(mean_latency_, kMaxUnqueuedLatency);
  mean_latency_ += (std::min(latency, max_sample) - mean_latency_) / kLatencySampleCount;
  ForgetOldEnds();
  last_end_time_ = loop_.Now();
  ++expected_count_;
}

Duration WritePacer::GetMaxDelay() const {
  return std::min((mean_latency_ - kMaxUnqueuedLatency) / 2, kMaxDelay);
}

void WritePacer::ForgetOldEnds() {
  if (loop_.Now() - last_end_time_ >= GetMaxDelay()) expected_count_ = 0;
}

void WritePacer::StartWritesAfter(Duration delay) {
  timer_.StartAfter(delay, [this] {
    expected_count_ = 0;
    started_.NotifyAll();
  });
}

}  // namespace stripeflow::client
