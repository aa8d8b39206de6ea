#include "server/health_monitor.h"

namespace stripeflow {
namespace {

constexpr int kSampleCountPerTimeout = 20;

}  // namespace

HealthMonitor::HealthMonitor(EventLoop& loop, Store& store, Duration timeout, Callback on_sample)
    : loop_(loop),
      store_(store),
      interval_(timeout / kSampleCountPerTimeout),
      on_sample_(std::move(on_sample)) {
  tasks_.Spawn(Run());
}

Health HealthMonitor::GetHealth() const {
  const bool is_hung = std::max(write_stall_count_, read_stall_count_) >= kSampleCountPerTimeout;
  return is_hung ? Health::kDiskHung : Health::kGood;
}

Task<> HealthMonitor::Run() {
  while (true) {
    co_await SleepFor(loop_, interval_);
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
