#include "server/health_monitor.h"

namespace stripeflow {
namespace {

constexpr int kSampleCountPerTimeout = 20;

}  // namespace

HealthMonitor::HealthMonitor(EventLoop& loop, Store& store, Duration timeout, PaceCheck sets_pace,
                             Callback on_sample)
    : loop_(loop),
      store_(store),
      interval_(timeout / kSampleCountPerTimeout),
      sets_pace_(std::move(sets_pace)),
      on_sample_(std::move(on_sample)) {
  tasks_.Spawn(Run());
}

Health HealthMonitor::GetHealth() const {
  const bool is_hung = std::max(write_stall_count_, read_stall_count_) >= kSampleCountPerTimeout;
  if (is_hung) return Health::kDiskHung;
  return crawl_time_ >= kSampleCountPerTimeout * interval_ ? Health::kCrawling : Health::kGood;
}

Task<> HealthMonitor::Run() {
  while (true) {
    const TimePoint due_time = loop_.Now() + interval_;
    co_await SleepUntil(loop_, due_time);
    const Duration lateness = loop_.Now() - due_time;
    // A starved process takes few samples, but one pause must not be enough.
    const Duration weight = interval_ + std::min(lateness, 4 * interval_);
    crawl_time_ = std::clamp(crawl_time_ + (sets_pace_(lateness) ? weight : -weight),
                             Duration::zero(), kSampleCountPerTimeout * interval_);
    SampleDisk();
    on_sample_();
  }
}

void HealthMonitor::SampleDisk() {
  const StoreStatistics earlier = std::exchange(statistics_, store_.GetStatistics());
  const bool has_written = std::exchange(position_, store_.GetPosition()) != store_.GetPosition() ||
                           statistics_.written_bytes != earlier.written_bytes;
  write_stall_count_ = pending_appends_.size() != 0 && !has_written ? write_stall_count_ + 1 : 0;
  if (pending_appends_.size() == 0) pending_appends_.Spawn(store_.WaitForPendingAppends());
  const bool is_read_stalled = statistics_.read_busy_time != earlier.read_busy_time &&
                               statistics_.read_bytes == earlier.read_bytes;
  read_stall_count_ = is_read_stalled ? read_stall_count_ + 1 : 0;
}

}  // namespace stripeflow
