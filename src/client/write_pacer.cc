#include "client/write_pacer.h"

#include <algorithm>

namespace stripeflow::client {
namespace {

constexpr std::size_t kMinFlowCount = 8;
constexpr std::uint64_t kMaxFlowSize = 128 * kKiB;
// Round trips and commits can take this long, and a wait would then leave the disks idle.
constexpr Duration kUnqueuedDuration = 20ms;
constexpr int kDelayDivisor = 8;
constexpr Duration kMaxDelay = 250ms;

}  // namespace

WritePacer::Entry::Entry(WritePacer& pacer) : pacer_(pacer), batch_number_(pacer.batch_count_) {
  ++pacer_.waiting_count_;
  pacer_.StartBatchIfDue();
}

WritePacer::Entry::~Entry() {
  --(is_waiting() ? pacer_.waiting_count_ : pacer_.running_count_);
  const TimePoint now = pacer_.loop_.Now();
  if (start_time_ <= now) pacer_.last_duration_ = now - start_time_;
  pacer_.StartBatchIfDue();
}

Task<> WritePacer::Entry::WaitForBatch() {
  while (is_waiting()) co_await pacer_.batch_started_.Wait();
  start_time_ = pacer_.loop_.Now();
}

bool WritePacer::IsPaced(std::size_t flow_count, std::uint64_t size) {
  return flow_count >= kMinFlowCount && size <= flow_count * kMaxFlowSize;
}

void WritePacer::StartBatchIfDue() {
  if (waiting_count_ == 0) return timer_.Cancel();
  const Duration delay = std::min((last_duration_ - kUnqueuedDuration) / kDelayDivisor, kMaxDelay);
  if (delay <= 0s || waiting_count_ >= std::min(running_count_, kMaxBatchSize)) return StartBatch();
  if (!timer_.is_pending()) timer_.StartAfter(delay, [this] { StartBatch(); });
}

void WritePacer::StartBatch() {
  timer_.Cancel();
  running_count_ += std::exchange(waiting_count_, 0);
  ++batch_count_;
  batch_started_.NotifyAll();
}

}  // namespace stripeflow::client
